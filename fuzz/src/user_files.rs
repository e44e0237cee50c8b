//! Targets for what reads users' files: the search for a save's base, deltas and imports.

use std::{fs, io::Write, sync::LazyLock};

use gannet_core::codec::Reader;
use gannet_model::TreePath;
use gannet_workdir_rules::{
    Difference, EarlierBases, SaveEvidence, UpdateChanges, find_origin, read_slice_range,
};

/// A database with interior, leaf, overflow and free pages, an index and a table without row ids.
static DATABASE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let file = tempfile::NamedTempFile::new().unwrap();
    let statements = "PRAGMA page_size = 512;
        CREATE TABLE birds(id INTEGER PRIMARY KEY, name TEXT UNIQUE, photo BLOB);
        CREATE TABLE sites(name TEXT PRIMARY KEY, count) WITHOUT ROWID;
        WITH RECURSIVE ids(id) AS (VALUES (1) UNION ALL SELECT id + 1 FROM ids WHERE id < 40)
        INSERT INTO birds SELECT id, 'bird ' || id, zeroblob(iif(id % 20, 9, 1200)) FROM ids;
        INSERT INTO sites VALUES ('north', 1), ('south', 2.5);
        DELETE FROM birds WHERE id = 20;";
    let connection = rusqlite::Connection::open(file.path()).unwrap();
    connection.execute_batch(statements).unwrap();
    fs::read(file.path()).unwrap()
});

/// A PNG image, a baseline JPEG image and a progressive one.
static IMAGES: LazyLock<[Vec<u8>; 3]> = LazyLock::new(|| {
    let samples = Vec::from_iter((0..20 * 18 * 3).map(|index| (index / 7) as u8));
    [None, Some(false), Some(true)].map(|is_progressive| {
        let mut bytes = Vec::new();
        if let Some(is_progressive) = is_progressive {
            let mut encoder = jpeg_encoder::Encoder::new(&mut bytes, 50);
            encoder.set_progressive(is_progressive);
            (encoder.encode(&samples, 20, 18, jpeg_encoder::ColorType::Rgb)).unwrap();
        } else {
            let mut encoder = png::Encoder::new(&mut bytes, 20, 18);
            encoder.set_color(png::ColorType::Rgb);
            (encoder.write_header().unwrap().write_image_data(&samples)).unwrap();
        }
        bytes
    })
});

/// The path and the XML of one member of each kind of document.
const DOCUMENT_MEMBERS: [(&str, &str); 4] = [
    (
        "map.qgs",
        r#"<!DOCTYPE qgis><qgis a="1"><mapcanvas><x>1</x></mapcanvas><layer b="2" a="1">nests &amp; eggs</layer></qgis>"#,
    ),
    (
        "doc.kml",
        "<kml><Placemark><name>a</name></Placemark></kml>",
    ),
    (
        "xl/worksheets/sheet1.xml",
        r#"<row><c r="A1" t="n"><v>0</v></c><c r="C1"><f>COUNT(A:A)</f><v>1</v></c></row>"#,
    ),
    (
        "content.xml",
        r#"<table:table-row><table:table-cell table:number-columns-repeated="2"><text:p>a b c d e</text:p></table:table-cell></table:table-row>"#,
    ),
];

/// Returns `original` with one byte replaced for each (offset, value) in `script`.
pub fn damage_bytes(original: &[u8], script: &[u8]) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for [high, low, value] in script.as_chunks().0 {
        bytes[usize::from(u16::from_be_bytes([*high, *low])) % original.len()] = *value;
    }
    bytes
}

pub fn fuzz_saved_database(input: &[u8]) {
    check_both_origins(&DATABASE, &damage_bytes(&DATABASE, input));
}

pub fn fuzz_saved_image(input: &[u8]) {
    if let [selector, script @ ..] = input {
        let image = &IMAGES[usize::from(*selector) % IMAGES.len()];
        let damaged_image = damage_bytes(image, script);
        check_both_origins(image, &damaged_image);
        if let Some(preview) = gannet_content::create_preview(&damaged_image) {
            assert!(preview.len() as u64 <= gannet_core::block::MAX_PREVIEW_BLOCK_BYTES);
        }
    }
}

/// Damages a document's XML, and then its ZIP container.
pub fn fuzz_saved_document(input: &[u8]) {
    if let [selector, script @ ..] = input {
        let (path, xml) = DOCUMENT_MEMBERS[usize::from(*selector) % DOCUMENT_MEMBERS.len()];
        let archive = build_archive(path, xml.as_bytes());
        let damaged_xml = damage_bytes(xml.as_bytes(), script);
        check_both_origins(&archive, &build_archive(path, &damaged_xml));
        check_both_origins(&archive, &damage_bytes(&archive, script));
    }
}

/// Stores versions of a compressed worksheet. Each 4 bytes of `input` are a compression level, a cell,
/// its new shared string, which renumbers the later ones, and the choice of a malformed prefix for each index.
pub fn fuzz_workbook_edits(input: &[u8]) {
    let mut indexes = Vec::from_iter((0..600).map(|cell| cell % (cell % 3 * 400 + 7)));
    let build_version = |&[level, cell, new_index, prefix]: &[u8; 4]| {
        (indexes.iter_mut()).for_each(|index| *index += u32::from(*index >= u32::from(new_index)));
        indexes.insert(cell.into(), new_index.into());
        let level = flate2::Compression::new(u32::from(level % 10));
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), level);
        let prefix = ["0", "+", "-", "x"]
            .get(usize::from(!prefix))
            .unwrap_or(&"");
        let cells = (indexes.iter()).map(|index| format!(r#"<c t="s"><v>{prefix}{index}</v></c>"#));
        encoder
            .write_all(String::from_iter(cells).as_bytes())
            .unwrap();
        encoder.finish().unwrap()
    };
    gannet_content::fuzzing::check_versions(input.as_chunks().0.iter().take(70).map(build_version));
}

pub fn fuzz_saved_text(input: &[u8]) {
    let mut parts = input.splitn(3, |byte| *byte == 0xff);
    let [saved, new, old] = [(); 3].map(|()| parts.next().unwrap_or_default());
    check_origin(&Versions([saved, new, old]));
}

pub fn fuzz_spreadsheet(input: &[u8]) {
    let _ = gannet::organization::parse_rows(input);
}

/// A saved file, the checked-out base and an older base.
struct Versions<'a>([&'a [u8]; 3]);

impl SaveEvidence for Versions<'_> {
    fn list_base_sizes(&self) -> Vec<u64> {
        Vec::from_iter(self.0[1..].iter().map(|base| base.len() as u64))
    }

    fn starts_with_base(&self, index: usize) -> bool {
        self.0[0].starts_with(self.0[index + 1])
    }

    fn read_saved(&self) -> Option<Vec<u8>> {
        Some(self.0[0].to_vec())
    }

    fn read_base(&self, index: usize) -> Option<Vec<u8>> {
        Some(self.0[index + 1].to_vec())
    }

    fn is_update_unread(&self) -> bool {
        false
    }
}

fn build_archive(path: &str, content: &[u8]) -> Vec<u8> {
    let mut archive = rawzip::ZipArchiveWriter::new(Vec::new());
    let (mut entry, config) = archive.new_file(path).start().unwrap();
    let mut writer = config.wrap(&mut entry);
    writer.write_all(content).unwrap();
    let (_, descriptor) = writer.finish().unwrap();
    entry.finish(descriptor).unwrap();
    archive.finish().unwrap()
}

/// Saves `damaged` over `original`, and over itself with `original` as the older base.
fn check_both_origins(original: &[u8], damaged: &[u8]) {
    check_origin(&Versions([damaged, original, damaged]));
    check_origin(&Versions([damaged, damaged, original]));
}

/// Records the update from the older to the checked-out base, and compares the save with it.
fn check_recorded_changes(Versions([saved, new, old]): &Versions) {
    let [read_saved, read_new, read_old] = [saved, new, old]
        .map(|content| move |offset, buffer: &mut [u8]| read_slice_range(content, offset, buffer));
    let difference = (Difference::from_texts(*old, *new).unwrap())
        .or_else(|| Difference::from_databases(&read_old, &read_new, &|_| true));
    let Some(difference) = difference else {
        return;
    };
    let bases = EarlierBases::default().with_replaced(&[], false);
    let changes = UpdateChanges::add_update(None, &bases, (&[], &[0; 32]), difference);
    let mut bytes = Vec::new();
    changes.encode(&mut bytes);
    assert_eq!(
        UpdateChanges::decode(&mut Reader::new(bytes)).unwrap(),
        changes
    );
    let path = TreePath::new_unchecked("file");
    if let Some(save) = changes.compare_save((&path, &bases), &read_saved, saved.len() as u64) {
        save.is_edit_of_current(false);
    }
    let _ = UpdateChanges::decode(&mut Reader::new(saved.to_vec()));
}

fn check_origin(versions: &Versions) {
    check_recorded_changes(versions);
    let origin = find_origin(versions).into_stale_save();
    if versions.0[0] == versions.0[1] {
        assert_eq!(origin, None, "an unchanged file is a stale save");
    }
}
