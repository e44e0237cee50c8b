//! The status and the text of each refusal.

use std::{error::Error as StdError, io};

use dav_server::body::Body;
use gannet::{
    Error, LocalError, ModelError, PathError, PathViolation, StoreError, content::ContentError,
    editor::EditorError, format_causes, workdir::WorkdirError,
};
use hyper::{
    Response, StatusCode,
    header::{self, HeaderValue},
};

use crate::GatewayError;

/// A request that changed nothing.
#[derive(Clone, Debug)]
pub(crate) struct Failure {
    pub status: StatusCode,
    pub message: String,
}

impl Failure {
    pub fn new(status: StatusCode, message: impl Into<String>) -> Self {
        let message = message.into();
        Self { status, message }
    }

    pub fn into_response(self) -> Response<Body> {
        let mut response = build_text_response(self.status, &self.message);
        let (name, value) = match self.status {
            StatusCode::UNAUTHORIZED => (header::WWW_AUTHENTICATE, r#"Basic realm="Gannet""#),
            StatusCode::SERVICE_UNAVAILABLE => (header::RETRY_AFTER, "10"),
            _ => return response,
        };
        (response.headers_mut()).insert(name, HeaderValue::from_static(value));
        response
    }
}

pub(crate) fn build_text_response(status: StatusCode, text: &str) -> Response<Body> {
    build_response(status, "text/plain; charset=utf-8", format!("{text}\n"))
}

pub(crate) fn build_response(
    status: StatusCode,
    content_type: &'static str,
    body: String,
) -> Response<Body> {
    Response::builder()
        .status(status)
        .header(header::CONTENT_TYPE, content_type)
        .header(header::CONTENT_LENGTH, body.len())
        .body(body.into())
        .expect("the headers are valid")
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let status = match &error {
            _ if is_out_of_space(&error) => {
                let message = "The disk of the gateway's device is full.";
                return Self::new(StatusCode::INSUFFICIENT_STORAGE, message);
            }
            _ if error.is_retryable() => StatusCode::SERVICE_UNAVAILABLE,
            Error::Path(error) => return error.clone().into(),
            Error::Model(
                ModelError::NotMember { .. }
                | ModelError::Revoked { .. }
                | ModelError::InsufficientRole { .. },
            ) => StatusCode::FORBIDDEN,
            Error::Workdir(WorkdirError::NoSuchFile { .. }) => StatusCode::NOT_FOUND,
            Error::Workdir(WorkdirError::VersionReleased { .. }) => StatusCode::GONE,
            _ => {
                // The causes name paths on this device, which are not the client's concern.
                tracing::warn!(error = %format_causes(&error), "a gateway request failed");
                let message = "The request failed. The daemon's log has the cause.";
                return Self::new(StatusCode::INTERNAL_SERVER_ERROR, message);
            }
        };
        Self::new(status, error.to_string())
    }
}

impl From<PathError> for Failure {
    fn from(error: PathError) -> Self {
        let status = match error.reason {
            PathViolation::ReservedName | PathViolation::DotComponent => StatusCode::FORBIDDEN,
            PathViolation::PathTooLong | PathViolation::NameTooLong | PathViolation::TooDeep => {
                StatusCode::URI_TOO_LONG
            }
            _ => StatusCode::BAD_REQUEST,
        };
        Self::new(status, error.to_string())
    }
}

impl From<EditorError> for Failure {
    fn from(error: EditorError) -> Self {
        match error {
            EditorError::Workdir(error) => error.into(),
            EditorError::ReservedName { .. }
            | EditorError::MassDeletion
            | EditorError::Secret { .. } => Self::new(StatusCode::FORBIDDEN, error.to_string()),
            error => Self::new(StatusCode::CONFLICT, error.to_string()),
        }
    }
}

impl From<WorkdirError> for Failure {
    fn from(error: WorkdirError) -> Self {
        Error::from(error).into()
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Error::Content(ContentError::Output(error)).into()
    }
}

impl From<GatewayError> for Failure {
    fn from(error: GatewayError) -> Self {
        match error {
            GatewayError::Device(error) => error.into(),
            error => Self::new(StatusCode::INTERNAL_SERVER_ERROR, error.to_string()),
        }
    }
}

fn is_out_of_space(error: &Error) -> bool {
    let is_full = |error: &io::Error| {
        matches!(
            error.kind(),
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
        )
    };
    match error {
        Error::Store(error) | Error::Content(ContentError::Storage(error)) => {
            StoreError::is_out_of_space(error)
                || (error.source().and_then(|source| source.downcast_ref())).is_some_and(is_full)
        }
        Error::Local(LocalError::Io { source, .. })
        | Error::Content(ContentError::Input(source) | ContentError::Output(source)) => {
            is_full(source)
        }
        _ => false,
    }
}
