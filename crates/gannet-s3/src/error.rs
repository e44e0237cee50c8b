//! Classifies the errors of `object_store`.

use std::error::Error as _;

use gannet_pack::PackError;
use object_store::Error;

/// The error codes of S3 that only a change of the settings ends, with the setting to check.
const SETTING_HINTS: [(&str, &str); 10] = [
    ("NoSuchBucket", "Create the bucket, or correct its name"),
    ("InvalidBucketName", "Correct the bucket's name"),
    ("InvalidAccessKeyId", "Check AWS_ACCESS_KEY_ID"),
    ("SignatureDoesNotMatch", "Check AWS_SECRET_ACCESS_KEY"),
    ("ExpiredToken", "Renew AWS_SESSION_TOKEN"),
    ("InvalidToken", "Check AWS_SESSION_TOKEN"),
    ("AuthorizationHeaderMalformed", "Check AWS_REGION"),
    ("RequestTimeTooSkewed", "Set this machine's clock"),
    ("NotImplemented", "The service lacks a required feature"),
    ("AccessDenied", PERMISSION_HINT),
];
const PERMISSION_HINT: &str = "Check that the credentials may get, put, list and delete objects";

/// Converts the error of a request for the object `key` in `storage`.
pub(crate) fn convert_error(storage: &str, key: &str, error: Error) -> PackError {
    let message = format_error(&error);
    // `object_store` exposes the response's body only in its message.
    let code = find_element(&message, "Code");
    let detail = code.map_or(message.replace('\n', " "), |code| {
        let text = find_element(&message, "Message").unwrap_or_default();
        format!("{code}: {}", text.trim_end_matches('.'))
    });
    let hint = (SETTING_HINTS.iter()).find(|(name, _)| Some(*name) == code);
    let hint = match (hint, error) {
        (Some((_, hint)), _) => hint,
        (_, Error::NotFound { .. }) => return PackError::NotFound { key: key.into() },
        (_, Error::AlreadyExists { .. } | Error::Precondition { .. }) => {
            return PackError::Conflict { key: key.into() };
        }
        (_, Error::PermissionDenied { .. } | Error::Unauthenticated { .. }) => PERMISSION_HINT,
        _ if code == Some("InvalidRange") => {
            let (key, reason) = (key.into(), "it is truncated".into());
            return PackError::Corrupt { key, reason };
        }
        _ => return PackError::Unavailable(format!("a request to {storage} failed: {detail}")),
    };
    PackError::Rejected(format!("{storage} refused a request: {detail}. {hint}"))
}

/// Adds the innermost error, which has the cause of a failed connection.
pub(crate) fn format_error(error: &Error) -> String {
    let mut message = error.to_string();
    let cause = std::iter::successors(error.source(), |error| (*error).source()).last();
    if let Some(cause) = cause.map(ToString::to_string)
        && !message.contains(&cause)
    {
        message = format!("{message}: {cause}");
    }
    message
}

fn find_element<'a>(text: &'a str, name: &str) -> Option<&'a str> {
    let (_, rest) = text.split_once(&format!("<{name}>"))?;
    Some(rest.split_once('<')?.0)
}
