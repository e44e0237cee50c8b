//! File names and relative paths.

use std::path::{MAIN_SEPARATOR, Path};

/// Returns the relative `path` with `/` as its separator, or `None` if it is not valid Unicode.
pub fn format_relative_path(path: &Path) -> Option<String> {
    Some(path.to_str()?.replace(MAIN_SEPARATOR, "/"))
}

/// Returns whether Windows reads `name` as one directory entry with exactly that name, and not as a
/// path, a drive, a stream, a pattern or a device.
pub fn is_valid_windows_name(name: &str) -> bool {
    let stem = name.split('.').next().unwrap_or_default();
    let stem = stem.trim_end_matches(' ').to_ascii_uppercase();
    let port = stem.strip_prefix("COM").or(stem.strip_prefix("LPT"));
    let is_device = matches!(&*stem, "CON" | "PRN" | "AUX" | "NUL" | "CONIN$" | "CONOUT$")
        || matches!(port.map(str::parse), Some(Ok('0'..='9' | '¹' | '²' | '³')));
    !is_device
        && !name.is_empty()
        && !name.ends_with(['.', ' '])
        && !name.contains(|character| character < ' ' || r#"<>:"/\|?*"#.contains(character))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn windows_names_exclude_paths_streams_patterns_and_devices() {
        let invalid = ",.,..,..\\x,a/b,C:,C:x,a:stream,a::$DATA,a.,a ,a?,*,a\tb,nul,NUL.tar.gz,con .txt,COM1,lpt²,CONIN$";
        for name in invalid.split(',') {
            assert!(!is_valid_windows_name(name), "{name:?}");
        }
        for name in [".nul", "null", "COM", "COM10", "a~1.txt", " a", "é.csv"] {
            assert!(is_valid_windows_name(name), "{name:?}");
        }
    }
}
