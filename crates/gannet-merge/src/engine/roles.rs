//! Ends a contradiction between the answers of concurrent merges about columns of keys.

use std::collections::{BTreeMap, BTreeSet};

use super::{Graph, MergeOptions, conflicts::ConflictLog};
use crate::{Alternative, ConflictKind, Provenance, Result, VersionId, lineage::ColumnRole};

impl<'a> Graph<'a> {
    /// Returns, for each column and target, what the latest ancestors of `heads` record about it.
    pub fn list_latest_roles(&self, heads: &[usize]) -> Vec<Vec<&'a ColumnRole>> {
        let (history, mut records) = (self.history, BTreeMap::<_, BTreeMap<VersionId, _>>::new());
        for id in history.collect_ancestors(heads.iter().map(|head| self.nodes[*head].id), None) {
            if let Provenance::Recorded(lineage) = &history.0[&id].provenance {
                for role in &lineage.column_roles {
                    (records.entry(role.get_subject()).or_default()).insert(id, role);
                }
            }
        }
        let latest = records.values().map(|roles| {
            let ids = history.select_latest(roles.keys().copied().collect());
            ids.iter().map(|id| roles[id]).collect()
        });
        latest.collect()
    }

    /// Requires a choice if the heads have contradicting roles, and returns the head whose roles hold.
    /// It must be the primary: no lineage names the cells that an answer decided.
    pub fn choose_roles(&mut self, options: MergeOptions) -> Result<Option<usize>> {
        let mut latest = self.list_latest_roles(&self.heads);
        latest.retain(|roles| find_agreed_role(roles).is_none());
        let subjects = BTreeSet::from_iter(latest.iter().map(|roles| roles[0].get_subject()));
        if subjects.is_empty() {
            return Ok(None);
        }
        let mut answers = Vec::<(usize, Vec<&ColumnRole>)>::new();
        for head in &self.heads {
            let latest = self.list_latest_roles(&[*head]);
            let mut roles =
                Vec::from_iter(latest.iter().filter_map(|roles| find_agreed_role(roles)));
            roles.retain(|role| subjects.contains(&role.get_subject()));
            if !roles.is_empty() && answers.iter().all(|(_, other)| *other != roles) {
                answers.push((*head, roles));
            }
        }
        if answers.len() < 2 {
            return Ok(None);
        }
        let alternatives = answers.iter().map(|(head, roles)| {
            let texts = roles.iter().map(|role| {
                let quantifier = if role.is_reference { "" } else { "no " };
                format!(
                    "column {:?} of table {:?} holds {quantifier}keys of table {:?}",
                    role.column, role.table, role.target
                )
            });
            Alternative::new(
                &self.get_version(*head).author,
                Vec::from_iter(texts).join(", "),
            )
        });
        let cause = "earlier merges had contradicting answers about a column".to_owned();
        let mut log = ConflictLog::new(self, options);
        let index = log.choose(
            ConflictKind::Ambiguous,
            ("", (0, cause), None),
            alternatives.collect(),
        )?;
        log.check()?;
        let (head, roles) = answers.swap_remove(index);
        self.chosen_roles = roles.into_iter().cloned().collect();
        Ok(Some(head))
    }
}

/// Returns the role that all `roles` state.
pub(super) fn find_agreed_role<'a>(roles: &[&'a ColumnRole]) -> Option<&'a ColumnRole> {
    let first = *roles.first()?;
    roles.iter().all(|role| *role == first).then_some(first)
}
