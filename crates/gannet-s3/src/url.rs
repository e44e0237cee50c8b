//! The location of a relay's objects.

use std::{fmt, str::FromStr};

use object_store::path::Path;

/// `s3://BUCKET/PREFIX`, where the prefix may be empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BucketUrl {
    pub(crate) bucket: String,
    pub(crate) prefix: Path,
}

impl FromStr for BucketUrl {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let location = match text.trim().split_once("://") {
            Some((scheme, location)) if scheme.eq_ignore_ascii_case("s3") => location,
            _ => return Err("expected s3://BUCKET/PREFIX. Set AWS_ENDPOINT to the address of a service other than Amazon S3".into()),
        };
        let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
        let is_valid = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        if !bucket.starts_with(char::is_alphanumeric) || !bucket.bytes().all(is_valid) {
            return Err("expected a bucket name of letters, digits, hyphens and dots after s3://. The address belongs in AWS_ENDPOINT, and the credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY".into());
        }
        Ok(Self {
            bucket: bucket.to_owned(),
            prefix: Path::parse(prefix).map_err(|error| format!("invalid prefix: {error}"))?,
        })
    }
}

impl fmt::Display for BucketUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "s3://{}/{}", self.bucket, self.prefix)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn url_is_normalized_or_refused() {
        for (text, expected) in [
            ("s3://bucket", Some("s3://bucket/")),
            ("S3://bucket/a b/c/\r", Some("s3://bucket/a b/c")),
            ("s3://bucket/a/../b", None),
            ("s3://key:secret@bucket/a", None),
            ("s3://localhost:9000/bucket", None),
            ("s3:///prefix", None),
            ("https://bucket.example/a", None),
            ("/srv/packs", None),
        ] {
            let actual = text.parse::<BucketUrl>().map(|url| url.to_string());
            assert_eq!(actual.ok().as_deref(), expected, "{text}");
        }
    }
}
