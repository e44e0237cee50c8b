//! The checks of a gateway's answers, and of the rows of merged tables.

use std::collections::{BTreeMap, BTreeSet};

use super::{Check, Checker};
use crate::{
    content::strip_conflict_suffix,
    record::{Content, Payload, Request, Version},
};

/// What the clients and the office have written.
#[derive(Default)]
pub(super) struct GatewayState {
    written_rows: BTreeSet<String>,
    /// By table, the rows that a gateway has acknowledged or that were added to a working file.
    saved_rows: BTreeMap<String, BTreeSet<String>>,
    /// The clients and paths whose last upload was an edit that got no acknowledgement.
    pending_uploads: BTreeSet<(String, String)>,
}

/// One request of a client, with its answer.
pub(super) struct Exchange<'a> {
    pub client: &'a str,
    pub node: &'a str,
    pub path: &'a str,
    pub request: &'a Request,
    pub status: Option<u16>,
    pub outcome: Option<&'a str>,
}

impl Checker {
    pub(super) fn add_client_change(
        &mut self,
        node: &str,
        payload: Option<&Payload>,
        replaced: &[Version],
    ) {
        self.replaced.extend(replaced.iter().cloned());
        (self.get_device(node).overwritten).extend(replaced.iter().cloned());
        match payload {
            Some(Payload::File(Content::Valid(version))) => {
                self.written.insert(version.clone());
            }
            Some(Payload::Table(Some(rows))) => self.gateway.written_rows.extend(rows.clone()),
            _ => {}
        }
    }

    pub(super) fn add_saved_rows(&mut self, path: &str, rows: &[String]) {
        let saved_rows = self.gateway.saved_rows.entry(path.to_owned()).or_default();
        saved_rows.extend(rows.iter().cloned());
    }

    pub(super) fn check_exchange(&mut self, exchange: &Exchange, error: Option<&str>) {
        let Exchange {
            client,
            node,
            path,
            request,
            status,
            outcome,
        } = *exchange;
        let is_purged = self.purged_paths.contains(path);
        let is_expected = match (request, status) {
            (_, None) => {
                self.add_count("unanswered request", 1);
                true
            }
            (_, Some(500 | 503 | 507)) if self.get_device(node).has_had_disk_error => true,
            (Request::Download(_), Some(200 | 404 | 503))
            | (Request::Deletion, Some(204 | 404 | 409)) => true,
            (Request::Upload { .. }, Some(409)) => is_purged,
            (Request::Upload { is_edited, .. }, Some(200 | 201 | 204)) => {
                outcome == Some("unchanged")
                    || (*is_edited && matches!(outcome, Some("committed" | "renamed")))
            }
            _ => false,
        };
        if !is_expected {
            self.report_violation(
                Check::Gateway,
                format!("{node} answers {client} for {path} with {status:?} {outcome:?} {error:?}"),
            );
        }
        match request {
            Request::Download(Some(Payload::File(content))) => {
                self.check_content(node, path, content)
            }
            Request::Download(Some(Payload::Table(rows))) => {
                self.check_rows(node, path, rows.as_deref())
            }
            Request::Upload {
                payload,
                is_edited: true,
            } => self.add_upload(exchange, payload),
            Request::Upload { .. } if status.is_some() => self.add_count("checked stale upload", 1),
            _ => {}
        }
    }

    fn add_upload(&mut self, exchange: &Exchange, payload: &Payload) {
        let key = (exchange.client.to_owned(), exchange.path.to_owned());
        if exchange.status.is_none_or(|status| status >= 300) {
            self.gateway.pending_uploads.insert(key);
            return;
        }
        self.gateway.pending_uploads.remove(&key);
        self.add_count("acknowledged upload", 1);
        let is_renamed = exchange.outcome == Some("renamed");
        self.add_count("renamed upload", usize::from(is_renamed));
        match payload {
            Payload::File(Content::Valid(version)) => {
                self.get_device(exchange.node).saved.push(version.clone())
            }
            Payload::Table(Some(rows)) => self.add_saved_rows(exchange.path, rows),
            _ => {}
        }
    }

    pub(super) fn check_pending_uploads(&mut self) {
        let uploads = std::mem::take(&mut self.gateway.pending_uploads);
        self.report_items(Check::Gateway, "uploads failed with no fault", uploads);
    }

    fn check_rows(&mut self, node: &str, path: &str, rows: Option<&[String]>) {
        let Some(rows) = rows else {
            let description = format!("{node} shows {path} damaged");
            return self.report_violation(Check::ValidContent, description);
        };
        let mut seen_rows = BTreeSet::new();
        let wrong_rows =
            Vec::from_iter((rows.iter()).filter(|row| {
                !seen_rows.insert(*row) || !self.gateway.written_rows.contains(*row)
            }));
        let description = format!("{node} shows {path} with repeated or unwritten rows");
        self.report_items(Check::ValidContent, &description, wrong_rows);
    }

    pub(super) fn check_tables(
        &mut self,
        node: &str,
        tables: &BTreeMap<String, Option<Vec<String>>>,
    ) {
        let mut missing_rows = self.gateway.saved_rows.clone();
        for (path, rows) in tables {
            self.check_rows(node, path, rows.as_deref());
            let original_path = strip_conflict_suffix(path);
            let kind = match *path == original_path {
                true => "checked table",
                false => "checked copy of a table",
            };
            self.add_count(kind, 1);
            if let Some(missing_rows) = missing_rows.get_mut(&original_path) {
                missing_rows.retain(|row| !rows.iter().flatten().any(|other| other == row));
            }
        }
        for (path, rows) in missing_rows {
            let description = format!("{node} has saved rows neither in {path} nor in a copy");
            self.report_items(Check::NoLostEdit, &description, rows);
        }
    }
}
