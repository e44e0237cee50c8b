//! The names under which concurrent versions of a path appear.

use gannet_core::OperationId;
use gannet_model::{MAX_NAME_BYTES, MAX_PATH_BYTES, TreePath};

/// The text that every conflict name contains, followed by the leading digits of the version's id.
pub const CONFLICT_MARKER: &str = ".conflict-";

const ID_DIGIT_COUNT: usize = 12;
const MAX_EXTENSION_BYTES: usize = 16;

/// Returns the conflict name of the version of `path` that `operation` wrote.
///
/// `attempt` is 0 for the preferred name, and counts up while the result is taken. The name goes to the
/// top level if the directory's own path leaves no room for it.
pub fn format_conflict_path(path: &TreePath, operation: &OperationId, attempt: u64) -> TreePath {
    let name = path.get_name();
    let (stem, extension) = match name.rfind('.') {
        Some(index) if index > 0 && name.len() - index <= MAX_EXTENSION_BYTES => {
            name.split_at(index)
        }
        _ => (name, ""),
    };
    let counter = match attempt {
        0 => String::new(),
        _ => format!("-{attempt}"),
    };
    let suffix = format!("{CONFLICT_MARKER}{operation:.ID_DIGIT_COUNT$}{counter}{extension}");
    let directory = match &path[..path.len() - name.len()] {
        directory if directory.len() + suffix.len() > MAX_PATH_BYTES => "",
        directory => directory,
    };
    let stem_limit = MAX_NAME_BYTES.min(MAX_PATH_BYTES - directory.len()) - suffix.len();
    let stem = &stem[..stem.floor_char_boundary(stem_limit)];
    TreePath::new_unchecked([directory, stem, &suffix].concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format_path(path: &str, attempt: u64) -> String {
        let path = TreePath::new(path).unwrap();
        format_conflict_path(&path, &OperationId([0xab; 32]), attempt).to_string()
    }

    #[test]
    fn conflict_name_keeps_the_directory_and_the_extension() {
        assert_eq!(format_path("d/a.csv", 0), "d/a.conflict-abababababab.csv");
        assert_eq!(format_path("d.x/a", 2), "d.x/a.conflict-abababababab-2");
        assert_eq!(format_path(".env", 0), ".env.conflict-abababababab");
    }

    #[test]
    fn conflict_name_of_a_maximal_path_is_valid() {
        let directory = vec!["d".repeat(254); 16].join("/");
        for path in [
            format!("{}.txt", "é".repeat(125)),
            format!("{directory}/a.txt"),
            format!("{}/{}.txt", &directory[100..], "a".repeat(112)),
        ] {
            let conflict_path = format_path(&path, u64::MAX);
            assert!(conflict_path.ends_with(".txt"));
            TreePath::new(conflict_path).unwrap();
        }
    }
}
