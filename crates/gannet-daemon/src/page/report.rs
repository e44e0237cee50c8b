//! The document that the page polls: each repository's [`Status`], and what only the daemon knows.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Instant,
};

use gannet::{
    Configs, HomeListener, ModelError, RepositoryId, Result, Role,
    network::{LiveRemote, SyncPhase, TransferEstimate},
    status::{Problem, ProblemKind, Status, to_sort_key},
    workdir::WorkdirError,
};
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::{Value, json, value::RawValue};

use super::status_cache::{CachedStatus, StatusCache, StatusInputs};
use crate::{Services, schedule::Activity};

pub(super) struct Reporter {
    services: Arc<Services>,
    cache: Arc<StatusCache>,
    state: Mutex<State>,
    has_home_changed: Arc<AtomicBool>,
    _listener: HomeListener,
}

/// A repository, the digest of its status with whether that is outdated, and its jobs.
type ReportSource = (RepositoryId, Option<(blake3::Hash, bool)>, Activity);

/// What the previous document was built from.
#[derive(Default)]
struct State {
    configs: Arc<Configs>,
    positions: HashMap<RepositoryId, u64>,
    /// The bytes received from remotes, and when that count was first seen.
    traffic: Option<(u64, Instant)>,
    upload_start_time: Option<Instant>,
    /// Whether an exchange is receiving, and nothing is being sent.
    is_pulling: bool,
    uploaded_bytes: u64,
    /// The rate when the upload last advanced. The rate falls during an outage, which says nothing about the next connection.
    last_upload_rate: u64,
    remotes: Vec<LiveRemote>,
    sources: Vec<ReportSource>,
    repositories: Option<Box<RawValue>>,
    version: String,
}

#[derive(Serialize)]
struct Document<'a> {
    #[serde(flatten)]
    device: Value,
    /// Changes whenever `repositories` does.
    version: &'a str,
    /// The most severe verdict first. It is null if the page has this version.
    repositories: Option<&'a RawValue>,
}

#[derive(Serialize)]
struct RepositoryReport {
    #[serde(flatten)]
    status: Status,
    /// Changes whenever the repository's screens may have.
    revision: String,
    connections: Vec<Value>,
}

impl Reporter {
    pub fn new(services: Arc<Services>) -> Self {
        let has_home_changed = Arc::new(AtomicBool::new(false));
        let flag = has_home_changed.clone();
        Self {
            _listener: services
                .device
                .add_listener(move |_| flag.store(true, Ordering::SeqCst)),
            services,
            cache: Arc::default(),
            state: Mutex::default(),
            has_home_changed,
        }
    }

    pub fn invalidate_status(&self, id: &RepositoryId) {
        self.cache.invalidate_status(id);
    }

    /// Returns the serialized document for a page that has the repositories of `known_version`.
    pub fn build_document(&self, known_version: &str) -> Result<Vec<u8>> {
        let (device, state) = (&self.services.device, &mut *self.state.lock());
        let (configs, mut live) = (
            device.get_registry().load()?,
            self.services.network.get_status(),
        );
        let progress = &live.progress;
        // Read before the statuses, so a commit that ends between the two is in one of them.
        let activities = Vec::from_iter(
            configs
                .keys()
                .map(|id| self.services.schedule.get_activity(id)),
        );
        let jobs = Vec::from_iter(configs.iter().filter_map(|(id, config)| {
            let progress = self.services.network.get_file_progress(id)?;
            let label = if progress.phase == SyncPhase::Commit { "Committing" } else { "Writing files" };
            Some(json!({"label": format!("{label}: {}", config.name), "done_bytes": progress.content_bytes_done, "total_bytes": progress.content_bytes_total}))
        }));
        let mut is_exchanging = false;
        for remote in &mut live.remotes {
            is_exchanging |= std::mem::take(&mut remote.is_syncing);
        }
        self.note_connections(state, &live.remotes, progress.upload.remaining_bytes > 0);
        state
            .traffic
            .take_if(|(byte_count, _)| *byte_count != progress.bytes_received);
        let traffic_time = state
            .traffic
            .get_or_insert((progress.bytes_received, Instant::now()))
            .1;
        let inputs = self.list_inputs(state, &configs, &activities)?;
        let statuses = self.cache.get_statuses(device, &inputs, traffic_time);
        if statuses.iter().flatten().any(|cached| cached.is_outdated) {
            // This document lacks a change, so the page must request another one.
            self.services.schedule.announce_change();
        }
        let sources = (configs.keys().zip(&statuses).zip(activities))
            .map(|((id, cached), activity)| {
                (
                    *id,
                    cached
                        .as_ref()
                        .map(|cached| (cached.digest, cached.is_outdated)),
                    activity,
                )
            })
            .collect();
        let is_pulling = is_exchanging
            && progress.download.remaining_bytes > 0
            && progress.upload.remaining_bytes == 0;
        if std::mem::replace(&mut state.is_pulling, is_pulling) != is_pulling
            || state.repositories.is_none()
            || state.sources != sources
            || state.remotes != live.remotes
            || state.configs != configs
        {
            state.configs = configs.clone();
            (state.sources, state.remotes) = (sources, live.remotes);
            self.serialize_repositories(state, &configs, statuses);
        }
        let previous_bytes =
            std::mem::replace(&mut state.uploaded_bytes, progress.upload.done_bytes);
        if progress.upload.bytes_per_second > 0 && state.uploaded_bytes > previous_bytes {
            state.last_upload_rate = progress.upload.bytes_per_second;
        }
        let document = Document {
            device: json!({
                "device_key": device.get_key()?.to_string(),
                "upload": describe_transfer(&progress.upload),
                "download": describe_transfer(&progress.download),
                "last_upload_rate": state.last_upload_rate,
                "is_exchanging": is_exchanging,
                "jobs": jobs,
                "bytes_today": device.sum_traffic_today(),
                "traffic": self.list_traffic(&configs),
            }),
            version: &state.version,
            repositories: state
                .repositories
                .as_deref()
                .filter(|_| state.version != known_version),
        };
        Ok(serde_json::to_vec(&document).expect("every key is a string"))
    }

    /// A relay that has lost data is found out on a connection, and is then sent it again.
    fn note_connections(&self, state: &mut State, remotes: &[LiveRemote], is_uploading: bool) {
        let has_upload_started = is_uploading && state.upload_start_time.is_none();
        if has_upload_started {
            state.upload_start_time = Some(Instant::now());
        } else if let Some(start_time) = state.upload_start_time.take_if(|_| !is_uploading) {
            self.cache.record_upload(start_time..Instant::now());
        }
        for remote in remotes
            .iter()
            .filter(|remote| remote.is_relay && remote.is_connected)
        {
            if has_upload_started
                || !state
                    .remotes
                    .iter()
                    .any(|old| old.is_connected && old.url == remote.url)
            {
                remote
                    .repositories
                    .iter()
                    .for_each(|id| self.cache.invalidate_status(id));
            }
        }
    }

    fn list_inputs(
        &self,
        state: &mut State,
        configs: &Configs,
        activities: &[Activity],
    ) -> Result<Vec<(RepositoryId, StatusInputs)>> {
        if self.has_home_changed.swap(false, Ordering::SeqCst)
            || state.positions.len() != configs.len()
        {
            // A history that cannot be read has that failure as its status.
            state.positions = (self.services.device.list_repositories()?.iter())
                .map(|repository| {
                    (
                        repository.get_id(),
                        repository.get_history_position().unwrap_or(0),
                    )
                })
                .collect();
        }
        let inputs = configs
            .iter()
            .zip(activities)
            .map(|((id, config), activity)| {
                let position = state.positions.get(id).copied().unwrap_or(0);
                (
                    *id,
                    StatusInputs {
                        config: config.clone(),
                        position,
                        finished_job_count: activity.finished_job_count,
                        has_file_events: activity.has_uncommitted_changes,
                    },
                )
            });
        Ok(inputs.collect())
    }

    fn serialize_repositories(
        &self,
        state: &mut State,
        configs: &Configs,
        statuses: Vec<Option<CachedStatus>>,
    ) {
        let mut reports = Vec::new();
        for ((id, _, activity), cached) in state.sources.iter().zip(statuses) {
            let mut status = cached.as_ref().map_or_else(
                || Status::new(*id, configs[id].clone()),
                |cached| Status::clone(&cached.status),
            );
            if cached.as_ref().is_none_or(|cached| cached.is_outdated) {
                status.add_problem(Problem::new(ProblemKind::Unchecked));
            }
            if state.is_pulling {
                // What a relay sends counts as held only when its exchange ends.
                status.mark_unchecked(ProblemKind::CarriedNotHeld);
            }
            add_activity(&mut status, activity);
            reports.push(RepositoryReport {
                connections: self.describe_connections(&mut status, &configs[id], &state.remotes),
                revision: cached.map_or_else(String::new, |cached| {
                    cached.digest.to_hex()[..16].to_owned()
                }),
                status,
            });
        }
        // A repository keeps its position while it is only being checked.
        reports.sort_by_cached_key(|report| {
            let problem = report
                .status
                .get_problems()
                .first()
                .filter(|problem| problem.kind != ProblemKind::Unchecked);
            (
                Reverse(problem.map(|problem| problem.verdict)),
                to_sort_key(&report.status.name),
            )
        });
        let json = serde_json::value::to_raw_value(&reports).expect("every key is a string");
        state.version = blake3::hash(json.get().as_bytes()).to_string();
        state.repositories = Some(json);
    }

    /// Returns the connections that carry the repository of `status`, and adds their refusals to it.
    fn describe_connections(
        &self,
        status: &mut Status,
        config: &gannet::RepositoryConfig,
        remotes: &[LiveRemote],
    ) -> Vec<Value> {
        let (id, mut connections) = (status.repository_id, Vec::new());
        let is_held = status.operations_not_held + status.blocks_not_held == 0;
        for remote in remotes
            .iter()
            .filter(|remote| remote.repositories.contains(&id))
        {
            let configured = status
                .remotes
                .iter()
                .find(|other| other.key == remote.url.pin);
            let find_member_name = || {
                let repository = self.services.device.get_repository(&id).ok()??;
                repository
                    .manage_members()
                    .create_author_index()
                    .ok()?
                    .get_member_name(&remote.url.pin)
                    .ok()
            };
            let name = (configured
                .map(|other| other.name.clone())
                .or_else(find_member_name))
            .unwrap_or_else(|| remote.url.format_authority());
            let content_refusal = remote
                .content_refusal
                .as_ref()
                .filter(|_| configured.is_some_and(|other| other.blocks_not_held > 0));
            let refusal = remote.repository_errors.get(&id).or(content_refusal);
            connections.push(json!({
                "name": name,
                "key": remote.url.pin.to_string(),
                "is_operations_only": config.remotes.iter().any(|other| other.operations_only && other.has_address(&remote.url)),
                "is_relay": remote.is_relay,
                "is_connected": remote.is_connected,
                "error": remote.error,
                "refusal": refusal,
                "synced_at": configured.and_then(|other| other.synced_at),
            }));
            // A full relay is no problem once another holds the work.
            let is_full = !remote.repository_errors.contains_key(&id)
                || configured.is_some_and(|other| other.is_over_quota);
            if is_full && is_held {
                continue;
            }
            // The status has the refusals that it has recorded.
            let is_new = status.find_problem(ProblemKind::RemoteRefused).is_none();
            if let Some(refusal) = refusal
                .filter(|_| is_new && configured.is_some_and(|other| !other.has_reported_removal))
            {
                status.add_problem(
                    Problem::new(ProblemKind::RemoteRefused)
                        .with_detail(format_args!("{name}: {refusal}")),
                );
            }
        }
        connections
    }

    /// Returns today's traffic with each configured remote. Of several budgets, the lowest applies.
    fn list_traffic(&self, configs: &Configs) -> Vec<Value> {
        let mut remotes = BTreeMap::new();
        for remote in configs.values().flat_map(|config| &config.remotes) {
            let budget = remotes.entry(remote.url.pin).or_insert(remote.daily_budget);
            *budget = budget.iter().copied().chain(remote.daily_budget).min();
        }
        let traffic = remotes.into_iter().map(|(key, budget)| {
            let traffic = self.services.device.read_traffic(&key, budget);
            json!({
                "key": key.to_string(),
                "bytes_today": traffic.bytes_today,
                "is_over_budget": traffic.is_over_budget,
                "is_in_reserve": traffic.is_in_reserve,
                "remaining_bytes": budget.map(|budget| budget.saturating_sub(traffic.bytes_today)),
                "reserve_bytes": budget.map_or(0, gannet::compute_budget_reserve),
            })
        });
        traffic.collect()
    }
}

fn describe_transfer(estimate: &TransferEstimate) -> Value {
    json!({
        "done_bytes": estimate.done_bytes,
        "remaining_bytes": estimate.remaining_bytes,
        "bytes_per_second": estimate.bytes_per_second,
        "remaining_seconds": estimate.get_remaining_time().map(|time| time.as_secs_f64()),
    })
}

fn add_activity(status: &mut Status, activity: &Activity) {
    // A job on a missing directory fails for that reason alone.
    if status
        .find_problem(ProblemKind::WorkingDirectoryMissing)
        .is_some()
    {
        return;
    }
    // A checkout's own writes are events too, so only the status tells whether there are changes.
    if activity.has_uncommitted_changes {
        status.add_problem(Problem::new(ProblemKind::Unchecked));
    }
    let count = activity.held_deletion_count;
    // The status has these problems itself, with their remedies.
    let (required, actual) = (Role::Writer, Role::Reader);
    let known_causes = [
        WorkdirError::MassDeletion { count }.into(),
        ModelError::InsufficientRole { required, actual }.into(),
    ]
    .map(|error| super::describe_error(&error));
    let is_new = |cause: &&String| {
        !known_causes.contains(cause) && *cause != super::errors::NOT_MEMBER_MESSAGE
    };
    for cause in activity.problems.iter().filter(is_new) {
        status.add_problem(Problem::new(ProblemKind::Failed).with_detail(cause));
    }
}
