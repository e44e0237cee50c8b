//! Tells the block engine which roots it may request from a relay.

use std::sync::Arc;

use gannet_sync::blocks::Engine;

use super::{SiteService, wait::WaitRecorder};
use crate::blocks::UplinkGate;

/// Runs until the block service is dropped.
pub(super) async fn share_roots(service: Arc<SiteService>, mut gate: UplinkGate) {
    let mut timeout = None;
    let mut waits = WaitRecorder::new(&service, true);
    loop {
        let mut events = Vec::new();
        tokio::select! {
            count = gate.events.recv_many(&mut events, usize::MAX) => if count == 0 { return },
            () = service.wait_with_timeout(service.root_wakeup.notified(), timeout) => {}
        }
        let (plan, is_waiting) = service.update(|site| {
            for (repository, root, event) in events {
                site.handle_root_event(repository, root, event);
            }
            (site.poll_roots(), site.has_waiting_roots())
        });
        waits.record_decision(!plan.grants.is_empty(), is_waiting, plan.timeout);
        gate.update_roots(plan.revocations, Engine::revoke_uplink);
        gate.update_roots(plan.grants, Engine::grant_uplink);
        timeout = plan.timeout;
    }
}
