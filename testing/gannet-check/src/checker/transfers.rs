//! The checks of holds, previews and purges.

use super::{Check, Checker};
use crate::{
    content::strip_conflict_suffix,
    photograph::has_colour,
    record::{Content, OBSERVER, Version},
};

impl Checker {
    pub(super) fn check_hold(&mut self, node: &str, versions: &[Version]) {
        self.add_count("checked file on hold", versions.len());
        if !self.get_device(node).reports_not_held {
            let description = format!("{node} reports files on hold as held");
            self.report_violation(Check::Hold, description);
        }
        let files = self.get_device(OBSERVER).files.clone();
        let sent = (versions.iter())
            .filter(|version| files.get(&version.0) == Some(&Content::Valid((*version).clone())));
        self.report_items(Check::Hold, &format!("{node} sent files on hold"), sent);
    }

    pub(super) fn check_preview(&mut self, node: &str, path: &str, colour: Option<[u8; 3]>) {
        self.add_count("checked preview", 1);
        let path = strip_conflict_suffix(path);
        let mut versions = self.written.iter().filter(|version| version.0 == path);
        if !colour.is_some_and(|colour| versions.any(|version| has_colour(version, colour))) {
            let description =
                format!("{node} shows a preview of {path} with the colour {colour:?}");
            self.report_violation(Check::ValidContent, description);
        }
    }

    pub(super) fn add_purge(&mut self, path: &str) {
        self.add_count("purge", 1);
        let versions = self.written.iter().filter(|version| version.0 == path);
        self.replaced.extend(versions.cloned());
        self.purged_paths.insert(path.to_owned());
    }
}
