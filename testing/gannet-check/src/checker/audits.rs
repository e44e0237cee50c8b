//! The checks that compare several nodes: what a relay supplies, and convergence.

use std::collections::BTreeSet;

use super::{Check, Checker};
use crate::{
    content::strip_conflict_suffix,
    record::{Content, Exit, OBSERVER, Route, Version},
};

impl Checker {
    pub(super) fn check_held(&mut self) {
        let observer = self.devices.remove(OBSERVER).unwrap_or_default();
        let held = std::mem::take(&mut self.held);
        self.add_count("checked held operation", held.operations.len());
        if observer.log.len() < held.operation_count {
            self.report_violation(
                Check::Held,
                format!(
                    "the relay serves {} operations, but {} were held",
                    observer.log.len(),
                    held.operation_count
                ),
            );
        }
        let operations = held
            .operations
            .iter()
            .filter(|id| !observer.log.contains_key(*id));
        self.report_items(Check::Held, "the relay lacks held operations", operations);
        let served: BTreeSet<_> = observer.log.values().flatten().collect();
        let versions = held
            .versions
            .iter()
            .filter(|version| !served.contains(version));
        self.report_items(Check::Held, "the relay lacks held versions", versions);
        let contents = observer.listing.iter().filter(|(Version(path, size), _)| {
            let version = Version(strip_conflict_suffix(path), *size);
            held.contents.contains(&version)
                && observer.files.get(path) != Some(&Content::Valid(version))
        });
        self.report_items(Check::Held, "the relay lacks held content", contents);
        self.held = held;
    }

    pub(super) fn check_supply(&mut self, node: &str, is_mirrored: bool) {
        let (check, kind) = match is_mirrored {
            true => (Check::Mirror, "checked mirrored file"),
            false => (Check::Custody, "checked refilled file"),
        };
        let files = self.get_device(OBSERVER).files.clone();
        let listing = self.get_device(node).listing.clone();
        self.add_count(kind, listing.len());
        // Which concurrent version has the plain name differs between devices.
        let missing = listing.iter().filter(|(Version(path, size), _)| {
            let path = strip_conflict_suffix(path);
            let expected = Content::Valid(Version(path.clone(), *size));
            !(files.iter())
                .any(|(name, content)| *content == expected && strip_conflict_suffix(name) == path)
        });
        self.report_items(
            check,
            &format!("a new member does not get files that {node} lists"),
            missing,
        );
    }

    pub(super) fn check_convergence(
        &mut self,
        nodes: &[String],
        route: Route,
        last_exits: &[Exit],
    ) {
        let (check, kind) = match route {
            Route::Relay => (Check::RelayConvergence, "relay convergence"),
            Route::Direct => (Check::DirectConvergence, "direct convergence"),
            Route::Bundle => (Check::BundleConvergence, "bundle convergence"),
            Route::Daemon => (Check::DaemonConvergence, "daemon convergence"),
        };
        self.add_count(kind, 1);
        let failures = last_exits.iter().filter(|exit| **exit != Exit::Status(0));
        self.report_items(check, "syncs of the second pass did not complete", failures);
        let devices: Vec<_> = nodes
            .iter()
            .map(|node| self.get_device(node).clone())
            .collect();
        let Some(first) = devices.first() else { return };
        for (node, device) in nodes.iter().zip(&devices) {
            if device.history_hash.is_none() || device.history_hash != first.history_hash {
                self.report_violation(
                    check,
                    format!("the histories of {node} and {} differ", nodes[0]),
                );
            }
            if matches!(route, Route::Relay | Route::Daemon) && device.reports_not_held {
                self.report_violation(check, format!("{node} still has work that is not held"));
            }
            // Which concurrent version has the plain name differs between devices.
            let [actual, expected] = [device, first].map(|device| {
                let files = device.files.iter();
                Vec::from_iter(files.map(|(path, content)| (strip_conflict_suffix(path), content)))
            });
            let paths = (actual.iter().chain(&expected)).filter(|file| {
                let count_equal = |files: &[_]| files.iter().filter(|other| other == file).count();
                count_equal(&actual) != count_equal(&expected)
            });
            self.report_items(
                check,
                &format!("the directories of {node} and {} differ", nodes[0]),
                paths,
            );
            // A plain name exists on every device or on none, and a conflict name has one content.
            let names = (device.files.keys().chain(first.files.keys())).filter(|path| {
                let [actual, expected] = [device, first].map(|device| device.files.get(*path));
                match path.contains(".conflict-") {
                    true => actual.is_some() && expected.is_some() && actual != expected,
                    false => actual.is_some() != expected.is_some(),
                }
            });
            self.report_items(
                check,
                &format!("the file names of {node} and {} differ", nodes[0]),
                names,
            );
            let absent = device.listing.iter().filter(|(Version(path, size), is_complete)| {
                !is_complete || !matches!(device.files.get(path), Some(Content::Valid(version)) if version.1 == *size)
            });
            self.report_items(
                check,
                &format!("{node} lists files that its directory lacks"),
                absent,
            );
            self.get_device(node).history_hash = None;
        }
        let saved = devices.iter().flat_map(|device| &device.saved);
        let uncommitted = devices
            .iter()
            .flat_map(|device| device.uncommitted.values());
        let lost: BTreeSet<_> = (first.log.values().flatten().chain(saved).chain(uncommitted))
            .map(|Version(path, size)| Version(strip_conflict_suffix(path), *size))
            .filter(|version| !self.replaced.contains(version) && !self.is_excluded(version))
            .filter(|version| {
                !first
                    .files
                    .values()
                    .any(|content| matches!(content, Content::Valid(shown) if shown == version))
            })
            .collect();
        self.report_items(
            Check::NoLostEdit,
            "versions that no edit replaced are not in the directory",
            lost,
        );
        let copies = first
            .files
            .keys()
            .filter(|path| path.contains(".conflict-"));
        self.add_count("checked conflict copy", copies.count());
    }
}
