//! Reports when a live sync has finished its work, which is the classes 0 to 2, although media may remain.

use std::{collections::BTreeSet, sync::Arc};

use gannet_node::{
    blocks::LinkHandle,
    driver::{ConnectionState, PartyKind, SyncDelegate},
};

use super::{LiveEvent, engine::Engine};
use crate::status::ProblemKind;

impl Engine {
    /// Emits [`LiveEvent::WorkComplete`] once after each [`LiveEvent::Synced`]. It never returns.
    pub async fn report_finished_work<T>(&self) -> T {
        loop {
            self.work_changed.notified().await;
            while self.outstanding_work.lock().is_work_event_due {
                // Each side hands work to the other, so the result counts only if no pass overlapped it.
                let pass_count = self.finish_local_work().await;
                let has_transferred_work = tokio::select! {
                    has_transferred_work = self.wait_for_transferred_work() => has_transferred_work,
                    () = self.work_changed.notified() => continue,
                };
                if !has_transferred_work {
                    break;
                }
                if self.finish_local_work().await != pass_count {
                    continue;
                }
                if !self.has_unfinished_local_work() {
                    self.emit_work_event();
                }
                break;
            }
        }
    }

    /// Emits [`LiveEvent::WorkComplete`] unless it has followed the last sync already.
    pub(super) fn emit_work_event(&self) {
        if std::mem::take(&mut self.outstanding_work.lock().is_work_event_due) {
            self.report_stage(LiveEvent::WorkComplete);
        }
    }

    /// Waits until a relay of each repository has transferred its work. Returns false if one has no such relay now.
    async fn wait_for_transferred_work(&self) -> bool {
        let Some(links) = self.list_content_links() else {
            return false;
        };
        for link in links {
            if !link.wait_for_transferred_work().await {
                return false;
            }
        }
        self.list_content_links().is_some()
    }

    /// Returns the link to a synced relay of each repository, if each has one that transfers its content.
    fn list_content_links(&self) -> Option<Vec<Arc<LinkHandle>>> {
        let (mut links, mut covered, mut expected) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        self.remotes.map_remotes(|remote| {
            let (plan, status) = (remote.get_plan(), remote.get_status());
            if plan.is_member_only || status.kind == Some(PartyKind::Device) {
                return;
            }
            expected.extend(plan.repositories.iter().copied());
            if status.state == ConnectionState::Connected
                && !status.is_over_budget
                && !status.has_awaited_exchange()
            {
                let count = covered.len();
                let ids = plan.repositories.difference(&plan.operations_only);
                covered.extend(ids.filter(|id| status.has_synced(id)).copied());
                links.extend(status.link.clone().filter(|_| covered.len() > count));
            }
        });
        (covered == expected && !links.is_empty()).then_some(links)
    }

    /// Returns whether a commit or a checkout has left something other than files that wait for content.
    fn has_unfinished_local_work(&self) -> bool {
        let mut problems = self.workers.list_problems().into_iter();
        problems.any(|(_, kind)| kind != ProblemKind::WaitingForContent)
            || !self.observer.list_deferred_repositories().is_empty()
    }
}
