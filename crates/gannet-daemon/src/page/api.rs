//! The calls of the page's scripts. Parameters are form-encoded, and only a POST changes the repository.

use std::{collections::HashMap, fmt::Display, str::FromStr, sync::Arc};

use gannet::{
    Device, Error, Repository,
    workdir::{CheckoutReport, WorkdirError},
};
use hyper::{Method, StatusCode};
use serde_json::Value;

use super::{
    conflicts, errors::describe_error, files, gateway, history, members, purges, report::Reporter,
    settings, setup, states, transfers,
};
use crate::Services;

pub(super) type ApiResult<T = Value> = Result<T, ApiError>;

/// Why a call failed. The page shows the message.
#[derive(Debug, thiserror::Error)]
pub(super) enum ApiError {
    #[error("No such resource.")]
    UnknownResource,
    #[error("{0}")]
    Refused(String),
    /// The call is repeated with the parameter `flag` if the user chooses `label`.
    #[error("{}", serde_json::json!({"text": text, "label": label, "flag": flag}))]
    Question {
        text: String,
        label: &'static str,
        flag: String,
    },
    #[error("{}", describe_error(.0))]
    Device(#[from] Error),
}

pub(super) struct Reply {
    pub status: StatusCode,
    pub content_type: &'static str,
    pub body: Vec<u8>,
}

pub(super) struct Api {
    services: Arc<Services>,
    reporter: Reporter,
}

/// One call's device and parameters.
pub(super) struct Call<'a> {
    pub device: &'a Device,
    parameters: HashMap<String, String>,
}

impl Api {
    pub fn new(services: Arc<Services>) -> Self {
        Self {
            reporter: Reporter::new(services.clone()),
            services,
        }
    }

    /// Returns the daemon's count of changes once it differs from `known_count`.
    pub async fn wait_for_change(&self, known_count: Option<u64>) -> u64 {
        let mut receiver = self.services.schedule.subscribe_to_changes();
        let count = receiver.wait_for(|count| Some(*count) != known_count).await;
        count.map_or(0, |count| *count)
    }

    /// Blocks until the call is complete.
    pub fn handle_call(
        &self,
        method: &Method,
        resource: &str,
        parameters: &[u8],
    ) -> ApiResult<Reply> {
        let call = &Call {
            device: &self.services.device,
            parameters: form_urlencoded::parse(parameters).into_owned().collect(),
        };
        let (mut status, mut content_type) = (StatusCode::OK, "application/json");
        let body = match (method, resource) {
            (&Method::GET, "status.json") => {
                self.reporter.build_document(call.get_text("version"))?
            }
            (&Method::GET, "image") => {
                let bytes;
                (content_type, bytes) = conflicts::read_image(call)?;
                bytes
            }
            (&Method::GET, "preview") => {
                content_type = "image/jpeg";
                files::read_preview(call)?
            }
            (&Method::GET, "transferred") => {
                let start_time = self.services.schedule.get_connection_time();
                transfers::list_transferred_files(call, start_time)?
                    .to_string()
                    .into()
            }
            (&Method::GET, _) => run_query(resource, call)?.to_string().into(),
            (&Method::POST, "sync") => {
                self.services.request_sync();
                status = StatusCode::ACCEPTED;
                "null".into()
            }
            (&Method::POST, "set-gateway") => gateway::set_gateway(call, &self.services)?
                .to_string()
                .into(),
            (&Method::POST, _) => {
                let result = run_action(resource, call);
                // A failed action may have asked for content.
                if let Ok(id) = call.parse("repository") {
                    self.reporter.invalidate_status(&id);
                    self.services.network.notify_changed(id);
                }
                result?.to_string().into()
            }
            _ => return Err(ApiError::UnknownResource),
        };
        Ok(Reply {
            status,
            content_type,
            body,
        })
    }
}

fn run_query(resource: &str, call: &Call) -> ApiResult {
    match resource {
        "changed-rows" => history::list_changed_rows(call),
        "conflict" => conflicts::compare_versions(call),
        "conflicts" => conflicts::list_conflicts(call),
        "contents" => files::list_contents(call),
        "deleted" => files::list_deleted_files(call),
        "departure" => settings::describe_departure(call),
        "directories" => setup::list_local_directories(call),
        "files" => files::list_files(call),
        "gateway" => gateway::describe_gateway(call),
        "history" => history::list_history(call),
        "members" => members::list_members(call),
        "remotes" => settings::list_remotes(call),
        "setup" => setup::get_defaults(call),
        "tags" => states::list_tags(call),
        "transfers" => transfers::list_transfers(call),
        _ => Err(ApiError::UnknownResource),
    }
}

fn run_action(resource: &str, call: &Call) -> ApiResult {
    match resource {
        "acknowledge-members" => members::acknowledge_members(call),
        "add-remote" => settings::add_remote(call),
        "approve-purges" => purges::approve_purges(call),
        "choose-content" => files::choose_content(call),
        "confirm-deletion" => files::confirm_deletion(call),
        "create" => setup::create_repository(call),
        "dismiss-excluded-work" => members::dismiss_excluded_work(call),
        "dismiss-notices" => files::dismiss_notices(call),
        "evict" => files::evict_files(call),
        "export" => states::export_state(call),
        "fetch" => transfers::fetch_file(call),
        "fetch-previews" => transfers::fetch_previews(call),
        "invite" => members::create_invitation(call),
        "join" => setup::join_repositories(call),
        "keep-excluded-work" => members::keep_excluded_work(call),
        "leave" => settings::leave_repository(call),
        "pair-client" => gateway::pair_client(call),
        "pause" => settings::set_paused(call),
        "pin" => files::pin_files(call),
        "recover" => setup::recover_repositories(call),
        "recreate-directory" => settings::recreate_directory(call),
        "relocate" => settings::relocate_directory(call),
        "remove-client" => gateway::remove_client(call),
        "remove-member" => members::remove_member(call),
        "remove-remote" => settings::remove_remote(call),
        "resolve" => conflicts::resolve_conflict(call),
        "restore" => history::restore_files(call),
        "revoke-invitation" => members::revoke_invitation(call),
        "set-limits" => settings::set_limits(call),
        "set-priority" => transfers::set_priority(call),
        "set-role" => members::set_role(call),
        "tag" => states::create_tag(call),
        _ => Err(ApiError::UnknownResource),
    }
}

impl Call<'_> {
    /// Returns the parameter `name`, which is empty if it is absent.
    pub fn get_text(&self, name: &str) -> &str {
        self.parameters.get(name).map_or("", String::as_str)
    }

    pub fn has_parameter(&self, name: &str) -> bool {
        self.parameters.contains_key(name)
    }

    pub fn has_flag(&self, name: &str) -> bool {
        self.get_text(name) == "true"
    }

    pub fn parse<T: FromStr<Err: Display>>(&self, name: &str) -> ApiResult<T> {
        let result = self.get_text(name).parse();
        result.map_err(|error| {
            ApiError::Refused(format!("Invalid {}: {error}", name.replace('_', " ")))
        })
    }

    pub fn parse_optional<T: FromStr<Err: Display>>(&self, name: &str) -> ApiResult<Option<T>> {
        (!self.get_text(name).is_empty())
            .then(|| self.parse(name))
            .transpose()
    }

    pub fn get_repository(&self) -> ApiResult<Repository> {
        let id = self.parse("repository")?;
        let repository = self.device.get_repository(&id)?;
        repository
            .ok_or_else(|| ApiError::Refused(format!("This device has no repository {id:.12}.")))
    }
}

impl ApiError {
    pub fn get_status(&self) -> StatusCode {
        match self {
            Self::Question { .. } => StatusCode::CONFLICT,
            Self::UnknownResource => StatusCode::NOT_FOUND,
            Self::Device(Error::Workdir(WorkdirError::ContentPending { .. })) => {
                StatusCode::SERVICE_UNAVAILABLE
            }
            _ => StatusCode::UNPROCESSABLE_ENTITY,
        }
    }
}

impl From<gannet::LocalError> for ApiError {
    fn from(error: gannet::LocalError) -> Self {
        Self::Device(error.into())
    }
}

impl From<WorkdirError> for ApiError {
    fn from(error: WorkdirError) -> Self {
        Self::Device(error.into())
    }
}

/// Fails if the checkout after an action ran out of disk space.
pub(super) fn check_checkout(report: &CheckoutReport) -> ApiResult {
    report.check()?;
    Ok(Value::Null)
}
