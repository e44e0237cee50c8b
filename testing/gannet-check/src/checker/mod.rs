//! Checks a record against the promises. The result depends on the events alone.

mod audits;
mod gateway;
mod removal;
mod transfers;

use std::collections::{BTreeMap, BTreeSet};

use self::{
    gateway::{Exchange, GatewayState},
    removal::Removal,
};
use crate::{
    content::strip_conflict_suffix,
    record::{Answer, Content, Event, Exit, MIRROR, OBSERVER, RELAY, Version},
};

/// The property that a violation breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Check {
    /// P1: a saved operation or version stays in the device's history and is readable.
    Saved,
    /// P2: what was reported as held is served by the relay alone.
    Held,
    /// P3: a shown operation was written by a member and has its predecessors.
    ValidHistory,
    /// P4: histories and directories are identical after two passes through the relay.
    RelayConvergence,
    /// P5: the same without a relay.
    DirectConvergence,
    /// The same through bundles alone.
    BundleConvergence,
    /// The same through daemons, with no command.
    DaemonConvergence,
    /// P7: after `evict`, `compact` and a wipe of every relay, the devices supply every current file.
    Custody,
    /// A mirror supplies every file of its relay, and refills that relay after a wipe.
    Mirror,
    /// A removed device keeps its own work, reads nothing later, and is never reported as safe.
    Removal,
    /// A file on hold is not offered, and its device is not reported as safe.
    Hold,
    /// An approved purge erases the blocks everywhere, and they never return.
    Purge,
    /// A gateway accepts each edit, changes nothing for an unedited upload, and gives only the documented statuses.
    Gateway,
    /// P6: shown content is complete and belongs to its path.
    ValidContent,
    /// P7: a version leaves the directory only through an edit that saw it.
    NoLostEdit,
    /// P8: the relay's disk has no name or content in cleartext.
    NoCleartext,
    /// No command fails, crashes or hangs because of a fault.
    NoManualStep,
}

/// A broken promise.
#[derive(Debug)]
pub struct Violation {
    /// The property that is broken.
    pub check: Check,
    /// The line of the record that shows it, from 1.
    pub line_number: usize,
    /// The node and the values.
    pub description: String,
}

/// What one device has promised and shown.
#[derive(Clone, Default)]
pub(crate) struct DeviceState {
    /// Operations that `commit` returned or `log` showed.
    operations: BTreeSet<String>,
    /// Operations that the next commit must descend from, apart from their own ancestors.
    frontier: Vec<String>,
    /// Edits that no command has confirmed yet.
    uncommitted: BTreeMap<String, Version>,
    /// Edits that no `commit` or `sync` has flushed, which a power loss may truncate.
    pub(crate) unflushed: BTreeMap<String, Version>,
    applying: Option<Version>,
    /// Confirmed versions, oldest first.
    pub(crate) saved: Vec<Version>,
    /// The relay generation of the last completed sync. An older status is allowed to be stale.
    relay_generation: usize,
    is_damaged: bool,
    has_disk_error: bool,
    /// Stays set, since a response can be recorded after the power loss that ends the error.
    has_had_disk_error: bool,
    /// Whether the last `status` reported work that is not held.
    reports_not_held: bool,
    has_compacted: bool,
    /// The versions that this device's own edits removed from its directory.
    overwritten: BTreeSet<Version>,
    log: BTreeMap<String, Vec<Version>>,
    listing: Vec<(Version, bool)>,
    files: BTreeMap<String, Content>,
    history_hash: Option<String>,
}

/// What devices have reported as held since the relay last lost data.
#[derive(Default)]
struct HeldState {
    operation_count: usize,
    operations: BTreeSet<String>,
    versions: BTreeSet<Version>,
    contents: BTreeSet<Version>,
}

/// The model of the promises.
#[derive(Default)]
pub struct Checker {
    /// Every violation so far.
    pub violations: Vec<Violation>,
    /// The number of commands, faults and checked items, by kind.
    pub counts: BTreeMap<String, usize>,
    pub(crate) repository_url: Option<String>,
    pub(crate) devices: BTreeMap<String, DeviceState>,
    pub(crate) written: BTreeSet<Version>,
    /// Versions that the load has chosen and may not have recorded yet. No check reads it.
    pub(crate) reserved: BTreeSet<Version>,
    pub(crate) line_number: usize,
    replaced: BTreeSet<Version>,
    /// For each copied device, the node whose key it has.
    key_owners: BTreeMap<String, String>,
    /// By key owner, the versions that were written with its key.
    authored: BTreeMap<String, BTreeSet<Version>>,
    removals: BTreeMap<String, Removal>,
    purged_paths: BTreeSet<String>,
    predecessors: BTreeMap<String, Vec<String>>,
    held: HeldState,
    gateway: GatewayState,
    relay_generation: usize,
}

impl Checker {
    /// Checks all of `events` in order.
    pub fn replay(events: &[Event]) -> Self {
        let mut checker = Self::default();
        events.iter().for_each(|event| checker.check_event(event));
        checker
    }

    /// Returns the number of processes that an injected SIGKILL ended.
    pub fn get_kill_count(&self) -> usize {
        let kills = self
            .counts
            .iter()
            .filter(|(kind, _)| kind.starts_with("kill "));
        kills.map(|(_, count)| count).sum()
    }

    /// Updates the model with `event` and appends its violations.
    pub fn check_event(&mut self, event: &Event) {
        self.line_number += 1;
        match event {
            Event::Ready { repository_url } => self.repository_url = Some(repository_url.clone()),
            Event::PowerLoss => {
                self.add_count("power loss", 1);
                self.devices.values_mut().for_each(DeviceState::lose_power);
            }
            Event::NodePowerLoss { node } => {
                let is_relay = matches!(node.as_str(), RELAY | MIRROR);
                self.add_count(
                    if is_relay {
                        "relay power loss"
                    } else {
                        "device power loss"
                    },
                    1,
                );
                self.get_device(node).lose_power();
            }
            Event::DiskError { node } => {
                self.add_count("disk error", 1);
                let device = self.get_device(node);
                (device.has_disk_error, device.has_had_disk_error) = (true, true);
            }
            Event::HoldAudited { node, versions } => self.check_hold(node, versions),
            Event::Purge { path } => self.add_purge(path),
            Event::PurgeScanned { node, matches } => {
                self.add_count("checked erasure", 1);
                self.report_items(
                    Check::Purge,
                    &format!("files of {node} have purged blocks"),
                    matches,
                );
            }
            Event::Edit {
                node,
                path,
                version,
                replaced,
            } => {
                if let Some(content) = replaced {
                    self.check_content(node, path, content);
                }
                if let Some(Content::Valid(replaced)) = replaced {
                    self.replaced.insert(replaced.clone());
                    self.get_device(node).overwritten.insert(replaced.clone());
                }
                self.written.extend(version.clone());
                self.get_authored(node).extend(version.clone());
                let device = self.get_device(node);
                device.uncommitted.remove(path);
                if let Some(version) = version {
                    device.uncommitted.insert(path.clone(), version.clone());
                    device.unflushed.insert(path.clone(), version.clone());
                }
            }
            Event::Apply { node, version } => {
                self.get_authored(node).insert(version.clone());
                let earlier = self.written.iter().filter(|other| other.0 == version.0);
                self.replaced.extend(earlier.cloned());
                self.written.insert(version.clone());
                self.get_device(node).applying = Some(version.clone());
            }
            Event::ClientChange {
                node,
                payload,
                replaced,
            } => self.add_client_change(node, payload.as_ref(), replaced),
            Event::ClientResponse {
                client,
                node,
                path,
                request,
                status,
                outcome,
                error,
            } => {
                let exchange = Exchange {
                    client,
                    node,
                    path,
                    request,
                    status: *status,
                    outcome: outcome.as_deref(),
                };
                self.check_exchange(&exchange, error.as_deref());
            }
            Event::ClientsFinished => self.check_pending_uploads(),
            Event::RowAdded { path, name } => self.add_saved_rows(path, std::slice::from_ref(name)),
            Event::TablesAudited { node, tables } => self.check_tables(node, tables),
            Event::Command {
                node,
                arguments,
                exit,
                answer,
                stderr,
            } => {
                self.check_exit(node, arguments, *exit, stderr);
                self.check_answer(node, arguments, *exit, answer);
            }
            Event::ServerExit {
                node,
                exit: Exit::Killed,
                ..
            } => {
                let kind = match node.as_str() {
                    RELAY => "kill relay",
                    MIRROR => "kill mirror",
                    _ => "kill serve or daemon",
                };
                self.add_count(kind, 1);
            }
            Event::ServerExit {
                node,
                exit: Exit::Status(1),
                ..
            } if self.get_device(node).has_disk_error => {}
            Event::ServerExit { node, exit, stderr } => {
                self.report_violation(
                    Check::NoManualStep,
                    format!("the server of {node} ended with {exit:?}: {stderr}"),
                );
            }
            Event::Pause { .. } => self.add_count("pause", 1),
            Event::Directory { node, files } => {
                for (path, content) in files {
                    self.check_content(node, path, content);
                }
                self.check_excluded_files(node, files);
                self.get_device(node).files = files.clone();
            }
            Event::ReadBack {
                node,
                version,
                content,
            } => {
                self.add_count("checked saved version", 1);
                let is_purged = self.purged_paths.contains(&version.0);
                let device = self.get_device(node);
                let is_released = content.is_none()
                    && (is_purged || device.has_compacted && device.overwritten.contains(version));
                if !is_released && *content != Some(Content::Valid(version.clone())) {
                    self.report_violation(
                        Check::Saved,
                        format!("{node} reads saved {version:?} as {content:?}"),
                    );
                }
            }
            Event::RelayAuditStarted => *self.get_device(OBSERVER) = DeviceState::default(),
            Event::RelayAudited => self.check_held(),
            Event::SupplyAudited { node, is_mirrored } => self.check_supply(node, *is_mirrored),
            Event::Removed { node, admin } => self.add_removal(node, admin),
            Event::Readmitted { node } => drop(self.removals.remove(node)),
            Event::RelayScanned { matches } => {
                self.report_items(
                    Check::NoCleartext,
                    "relay files or bundles have cleartext",
                    matches.iter(),
                );
            }
            Event::RelayReset { is_wiped } => {
                self.add_count(
                    if *is_wiped {
                        "relay wipe"
                    } else {
                        "relay rollback"
                    },
                    1,
                );
                self.withdraw_held();
            }
            Event::RelayLies { is_lying } => {
                self.add_count("period with a lying relay", usize::from(*is_lying))
            }
            Event::MachineLost { is_flushed: true } => {
                self.add_count("lost machine after a flush", 1)
            }
            Event::MachineLost { is_flushed: false } => {
                self.add_count("lost machine", 1);
                self.withdraw_held();
            }
            Event::Upgraded { .. } => self.add_count("upgrade", 1),
            Event::BucketRecovered { fault_count } => {
                self.counts.insert("bucket fault".into(), *fault_count);
            }
            Event::Copy {
                source,
                target,
                is_home_only,
            } => {
                self.add_count("device backup, restore or clone", 1);
                let mut device = self.get_device(source).clone();
                if *is_home_only {
                    device.uncommitted.clear();
                }
                *self.get_device(target) = device;
                self.key_owners
                    .insert(target.clone(), self.get_key_owner(source));
            }
            Event::BitFlip { node, .. } => {
                self.add_count("bit flip", 1);
                if node == RELAY {
                    self.withdraw_held();
                } else {
                    *self.get_device(node) = DeviceState {
                        is_damaged: true,
                        ..DeviceState::default()
                    };
                }
            }
            Event::Repaired { node } => self.get_device(node).is_damaged = false,
            Event::Converged {
                nodes,
                route,
                last_exits,
            } => self.check_convergence(nodes, *route, last_exits),
        }
    }

    fn check_exit(&mut self, node: &str, arguments: &[String], exit: Exit, stderr: &str) {
        let name = arguments.first().map_or("", String::as_str);
        self.add_count("command", 1);
        if name == "priority" && arguments.last().is_some_and(|mark| mark == "hold") {
            self.add_count("hold", 1);
        }
        let is_expected = match exit {
            Exit::Status(0) => true,
            Exit::Killed => {
                self.add_count(&format!("kill {name}"), 1);
                true
            }
            Exit::Status(1 | 3) if self.get_device(node).has_disk_error => true,
            Exit::Status(3) => {
                matches!(
                    name,
                    "sync" | "clone" | "cat" | "bundle" | "get" | "preview"
                ) || self.get_device(node).is_damaged
            }
            // A peer can delete a path before a command reads it, a purge may have preceded its repetition, custody can forbid `evict`, and a reset relay may lack the observer's grant.
            Exit::Status(1) => {
                let is_repair = arguments.iter().any(|argument| argument == "--repair");
                matches!(name, "cat" | "evict" | "get" | "preview" | "purge")
                    || (self.removals.contains_key(node) && matches!(name, "sync" | "bundle"))
                    || (node == OBSERVER && self.relay_generation > 0)
                    || (self.get_device(node).is_damaged && !is_repair)
            }
            _ => false,
        };
        if !is_expected {
            self.report_violation(
                Check::NoManualStep,
                format!("{node}: {arguments:?} ended with {exit:?}: {stderr}"),
            );
        }
    }

    fn check_answer(&mut self, node: &str, arguments: &[String], exit: Exit, answer: &Answer) {
        let name = arguments.first().map_or("", String::as_str);
        let relay_generation = self.relay_generation;
        if let Answer::Status {
            operations_not_held,
            blocks_not_held,
            is_clean,
            is_safe: true,
            ..
        } = answer
        {
            if self.removals.contains_key(node) {
                self.report_violation(
                    Check::Removal,
                    format!("{node} is removed and reported as safe"),
                );
            } else if operations_not_held + blocks_not_held > 0 || !is_clean {
                self.report_violation(
                    Check::Held,
                    format!("{node} has unshared work and is reported as safe"),
                );
            }
        }
        let device = self.get_device(node);
        device.has_compacted |= name == "compact";
        if exit == Exit::Status(0) {
            match name {
                "apply" => device.saved.extend(device.applying.take()),
                "commit" | "sync" => device.unflushed.clear(),
                _ => {}
            }
            if name == "sync" && !arguments.iter().any(|argument| argument.contains("://")) {
                device.relay_generation = relay_generation;
            }
        }
        match answer {
            Answer::None => {}
            Answer::Commit {
                operation_ids,
                skipped_count,
            } => {
                if *skipped_count == 0 {
                    device.confirm_edits();
                }
                device.operations.extend(operation_ids.iter().cloned());
                if !operation_ids.is_empty() {
                    let frontier = std::mem::replace(&mut device.frontier, operation_ids.clone());
                    for id in operation_ids {
                        self.predecessors.insert(id.clone(), frontier.clone());
                    }
                }
            }
            Answer::Status {
                operation_count,
                operations_not_held,
                blocks_not_held,
                is_clean,
                ..
            } => {
                device.reports_not_held = operations_not_held + blocks_not_held > 0;
                if *is_clean {
                    device.confirm_edits();
                }
                let (device, held) = (&self.devices[node], &mut self.held);
                if device.relay_generation == relay_generation && !device.is_damaged {
                    let held_count = operation_count.saturating_sub(*operations_not_held);
                    held.operation_count = held.operation_count.max(held_count);
                    if *operations_not_held == 0 {
                        held.operations.extend(device.operations.iter().cloned());
                        held.versions.extend(device.saved.iter().cloned());
                        if *blocks_not_held == 0 {
                            held.contents.extend(device.saved.iter().cloned());
                        }
                    }
                }
            }
            Answer::Log(log) => self.check_log(node, log),
            Answer::Listing(listing) => {
                device.listing = listing.clone();
                self.check_written(node, listing.iter().map(|(version, _)| version));
            }
            Answer::Content(content) => {
                // A killed `cat` may have written a prefix, and its caller knows that it failed.
                if exit != Exit::Killed {
                    self.check_content(node, arguments.get(1).map_or("", String::as_str), content);
                }
            }
            Answer::Preview(colour) => {
                self.check_preview(node, arguments.get(1).map_or("", String::as_str), *colour)
            }
            Answer::History(hash) => device.history_hash = Some(hash.clone()),
        }
    }

    fn check_log(&mut self, node: &str, log: &BTreeMap<String, Vec<Version>>) {
        self.check_written(node, log.values().flatten());
        let predecessors = log
            .keys()
            .filter_map(|id| self.predecessors.get(id))
            .flatten();
        let missing: Vec<_> = predecessors
            .filter(|id| !log.contains_key(*id))
            .cloned()
            .collect();
        self.report_items(
            Check::ValidHistory,
            &format!("{node} shows operations without predecessors"),
            missing,
        );

        let device = self.get_device(node);
        let versions: BTreeSet<_> = log.values().flatten().collect();
        let lost_operations: Vec<_> = device
            .operations
            .iter()
            .filter(|id| !log.contains_key(*id))
            .cloned()
            .collect();
        let lost_versions: Vec<_> = device
            .saved
            .iter()
            .filter(|version| !versions.contains(version))
            .cloned()
            .collect();
        for id in log.keys() {
            if !device.is_damaged && device.operations.insert(id.clone()) {
                device.frontier.push(id.clone());
            }
        }
        device.log = log.clone();
        self.report_items(
            Check::Saved,
            &format!("{node} lost operations"),
            lost_operations,
        );
        self.report_items(
            Check::Saved,
            &format!("{node} lost versions"),
            lost_versions,
        );
    }

    fn check_written<'a>(&mut self, node: &str, versions: impl Iterator<Item = &'a Version>) {
        let mut unknown = Vec::new();
        for Version(path, size) in versions {
            let version = Version(strip_conflict_suffix(path), *size);
            self.check_access(node, &version);
            if !self.written.contains(&version) {
                unknown.push(version);
            }
        }
        self.report_items(
            Check::ValidHistory,
            &format!("{node} lists versions that were never written"),
            unknown,
        );
    }

    fn check_content(&mut self, node: &str, path: &str, content: &Content) {
        self.add_count("checked content", 1);
        if let Content::Valid(version) = content {
            self.check_access(node, version);
        }
        if !matches!(content, Content::Valid(version) if version.0 == strip_conflict_suffix(path) && self.written.contains(version))
        {
            self.report_violation(
                Check::ValidContent,
                format!("{node} shows {path} as {content:?}"),
            );
        }
    }

    fn get_key_owner(&self, node: &str) -> String {
        self.key_owners
            .get(node)
            .map_or(node, String::as_str)
            .to_owned()
    }

    fn get_authored(&mut self, node: &str) -> &mut BTreeSet<Version> {
        self.authored.entry(self.get_key_owner(node)).or_default()
    }

    fn withdraw_held(&mut self) {
        self.held = HeldState::default();
        self.relay_generation += 1;
    }

    fn get_device(&mut self, node: &str) -> &mut DeviceState {
        self.devices.entry(node.to_owned()).or_default()
    }

    fn add_count(&mut self, kind: &str, count: usize) {
        *self.counts.entry(kind.to_owned()).or_default() += count;
    }

    /// Reports one violation if `items` is not empty.
    fn report_items(
        &mut self,
        check: Check,
        description: &str,
        items: impl IntoIterator<Item = impl std::fmt::Debug>,
    ) {
        let items: Vec<_> = items.into_iter().collect();
        if !items.is_empty() {
            let examples = &items[..items.len().min(3)];
            self.report_violation(
                check,
                format!("{description}: {}, such as {examples:?}", items.len()),
            );
        }
    }

    fn report_violation(&mut self, check: Check, description: String) {
        self.violations.push(Violation {
            check,
            line_number: self.line_number,
            description,
        });
    }
}

impl DeviceState {
    fn lose_power(&mut self) {
        self.uncommitted.clear();
        self.unflushed.clear();
        self.has_disk_error = false;
    }

    fn confirm_edits(&mut self) {
        self.saved
            .extend(std::mem::take(&mut self.uncommitted).into_values());
    }
}
