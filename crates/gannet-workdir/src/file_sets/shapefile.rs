//! Recognizes a shapefile whose parts come from different saves, or are partly written.

use std::io::Read;

use gannet_platform::vfs::File;

pub const FILE_CODE: u32 = 9994;
const HEADER_BYTES: u64 = 100;
const INDEX_ENTRY_BYTES: u64 = 8;

/// The start and the size of one part.
struct Part {
    words: [[u8; 4]; 7],
    size: u64,
}

/// Returns whether the headers of the parts, which `open_part` opens by extension, contradict each
/// other or the sizes. Files that only have the extensions of a shapefile never do.
pub fn is_inconsistent(open_part: impl Fn(&str) -> Option<File>) -> bool {
    let [shapes, index, table] = ["shp", "shx", "dbf"].map(|extension| {
        let file = open_part(extension)?;
        let mut words = [[0; 4]; 7];
        // A part that is shorter keeps zeros, which contradict any other part.
        let _ = (&file).read_exact(words.as_flattened_mut());
        let size = file.metadata().ok()?.len();
        Some(Part { words, size })
    });
    let list_geometry_parts = || shapes.iter().chain(&index);
    if !list_geometry_parts().any(|part| u32::from_be_bytes(part.words[0]) == FILE_CODE) {
        return false;
    }
    let has_wrong_length = |part: &Part| {
        u64::from(u32::from_be_bytes(part.words[6])) * 2 != part.size.max(HEADER_BYTES)
    };
    let has_wrong_row_count = |table: &Part| {
        let row_count = u64::from(u32::from_le_bytes(table.words[1]));
        let lengths = u64::from(u32::from_le_bytes(table.words[2]));
        let (header_bytes, row_bytes) = (lengths & 0xffff, lengths >> 16);
        table.size < header_bytes + row_count * row_bytes
            || (index.iter())
                .any(|index| index.size != HEADER_BYTES + row_count * INDEX_ENTRY_BYTES)
    };
    list_geometry_parts().any(has_wrong_length) || table.iter().any(has_wrong_row_count)
}
