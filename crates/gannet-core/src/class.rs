//! The order in which content is transferred. `docs/specification/blocks.md` describes the classes.

use std::ops::RangeInclusive;

/// The most missing bytes of a version in [`TransferClass::Edit`].
pub const MAX_EDIT_BYTES: u64 = 1 << 20;
/// The most missing bytes of a version in [`TransferClass::Document`].
pub const MAX_DOCUMENT_BYTES: u64 = 64 << 20;

/// The sizes of the JPEG files that get a preview.
pub const PREVIEWED_BYTES: RangeInclusive<u64> = (256 << 10) + 1..=64 << 20;

/// The extensions of images, raw photographs, audio and video.
const MEDIA_EXTENSIONS: &str = "\
    avif bmp ecw gif heic heif insp jfif jp2 jpe jpeg jpg jxl mpo png sid tif tiff webp \
    3fr arw cr2 cr3 crw dng erf gpr iiq nef nrw orf pef raf rw2 rwl sr2 srw x3f \
    aac aif aifc aiff amr caf flac m4a mp3 oga ogg opus w4v w64 wac wav wma \
    3g2 3gp asf avi flv insv lrv m2ts m4v mkv mov mp4 mpeg mpg mts mxf ogv webm wmv";

/// The rank of a root among all transfers. A lesser value is transferred sooner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TransferClass {
    /// Class 0: a current version that is not media and lacks at most [`MAX_EDIT_BYTES`].
    Edit,
    /// Class 1: a file that this device's user has marked `first` or asked for.
    First,
    /// Class 1: a file that another member has requested. It cannot spend a budget's reserve.
    Requested,
    /// Class 2: another current file that is not media, up to [`MAX_DOCUMENT_BYTES`].
    #[default]
    Document,
    /// Class 3: a photograph until its preview has arrived. The rest of it is [`Self::Media`].
    Preview,
    /// Class 4: media, and larger files.
    Media,
    /// Class 5: a file that is marked `last`.
    Last,
    /// The end of class 5: a superseded or deleted version.
    Superseded,
}

/// What a user has decided about the transfer of a file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TransferMark {
    /// Before documents and media.
    First,
    /// By its type and size.
    #[default]
    Normal,
    /// After all other current files.
    Last,
    /// It is offered to no remote. A download treats it as `Last`.
    Hold,
}

impl TransferClass {
    /// Every class, in order.
    pub const ALL: [Self; 8] = [
        Self::Edit,
        Self::First,
        Self::Requested,
        Self::Document,
        Self::Preview,
        Self::Media,
        Self::Last,
        Self::Superseded,
    ];

    /// Returns the class of the current version of `path`, which has `size` bytes. [`Self::refine`]
    /// completes it once the missing bytes are known.
    pub fn classify_file(path: &str, size: u64, mark: TransferMark, is_requested: bool) -> Self {
        let is_media = is_media_path(path);
        let is_small_document = !is_media && size <= MAX_EDIT_BYTES;
        match mark {
            TransferMark::Last | TransferMark::Hold => Self::Last,
            TransferMark::First if is_small_document => Self::Edit,
            TransferMark::First => Self::First,
            TransferMark::Normal if is_requested && !is_small_document => Self::Requested,
            TransferMark::Normal if may_have_preview(path, size) => Self::Preview,
            TransferMark::Normal if is_media => Self::Media,
            TransferMark::Normal => Self::Document,
        }
    }

    /// Returns the class of a root of this class while its receiver lacks `missing_bytes` of it.
    pub fn refine(self, missing_bytes: u64) -> Self {
        match self {
            Self::Edit | Self::Document if missing_bytes <= MAX_EDIT_BYTES => Self::Edit,
            Self::Edit | Self::Document if missing_bytes <= MAX_DOCUMENT_BYTES => Self::Document,
            Self::Edit | Self::Document => Self::Media,
            class => class,
        }
    }

    /// Returns the class of the bytes of a file that are not its preview.
    pub fn without_preview(self) -> Self {
        match self {
            Self::Preview => Self::Media,
            class => class,
        }
    }

    /// Returns the number of the class, from 0 to 5.
    pub fn get_number(self) -> u8 {
        match self {
            Self::Edit => 0,
            Self::First | Self::Requested => 1,
            Self::Document => 2,
            Self::Preview => 3,
            Self::Media => 4,
            Self::Last | Self::Superseded => 5,
        }
    }

    /// Returns whether this is one of the classes 0 to 2.
    pub fn is_work(self) -> bool {
        self <= Self::Document
    }

    /// Returns whether the class may use the last fifth of a daily budget.
    pub fn can_spend_reserve(self) -> bool {
        self.is_work() && self != Self::Requested
    }
}

/// Returns the last part of `daily_budget`, which only some classes [can spend](TransferClass::can_spend_reserve).
pub fn compute_budget_reserve(daily_budget: u64) -> u64 {
    daily_budget / 5
}

/// Returns whether the name and the `size` of the file `path` are those of a photograph that gets a preview.
pub fn may_have_preview(path: &str, size: u64) -> bool {
    PREVIEWED_BYTES.contains(&size) && has_extension(path, "jpg jpeg jpe jfif")
}

/// Returns whether the extension of `path` is that of an image, a recording or a video.
pub fn is_media_path(path: &str) -> bool {
    has_extension(path, MEDIA_EXTENSIONS)
}

fn has_extension(path: &str, extensions: &str) -> bool {
    path.rsplit_once('.').is_some_and(|(_, extension)| {
        let mut known = extensions.as_bytes().split(|byte| *byte == b' ');
        known.any(|known| known.eq_ignore_ascii_case(extension.as_bytes()))
    })
}

#[cfg(test)]
mod tests {
    use super::{TransferMark::*, *};

    #[test]
    fn class_follows_the_type_the_mark_and_the_missing_bytes() {
        const MB: u64 = 1_000_000;
        for (path, size, missing_bytes, mark, is_requested, expected_number) in [
            ("a/notes.csv", MB, MB, Normal, false, 0),
            ("a/notes.csv", MB, MB, First, false, 0),
            ("a/notes.csv", MB, MB, Normal, true, 0),
            ("log.csv", 500 * MB, 3000, Normal, false, 0),
            ("a.jpg/README", 9000, 9000, Normal, false, 0),
            ("IMG_1.JPG", 9000, 9000, First, false, 1),
            ("IMG_1.JPG", 3 * MB, 3 * MB, Normal, true, 1),
            ("report.pdf", 5 * MB, 5 * MB, Normal, false, 2),
            ("IMG_1.JPG", 3 * MB, 3 * MB, Normal, false, 3),
            ("IMG_1.JPG", 9000, 9000, Normal, false, 4),
            ("scan.las", 68 * MB, 68 * MB, Normal, false, 4),
            ("notes.csv", 9000, 9000, Last, true, 5),
        ] {
            let class = TransferClass::classify_file(path, size, mark, is_requested);
            let number = class.refine(missing_bytes).get_number();
            assert_eq!(number, expected_number, "{path}, {mark:?}");
        }
    }
}
