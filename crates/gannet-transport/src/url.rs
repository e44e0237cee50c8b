//! Remote and repository URLs: `gannet://HOST:PORT[/REPOSITORY_ID]?pin=PIN[&https=PORT][&token=TOKEN]`.

use std::{
    fmt,
    net::{IpAddr, Ipv6Addr, SocketAddr},
    str::FromStr,
};

use gannet_core::{PeerKey, RepositoryId};

/// The longest URL that is parsed, in bytes.
pub const MAX_URL_BYTES: usize = 1024;
/// The longest token, in bytes.
pub const MAX_TOKEN_BYTES: usize = 256;
const MAX_HOST_BYTES: usize = 253;
const SCHEME: &str = "gannet://";

/// The address and identity of a relay or a peer, and optionally one of its repositories.
///
/// `Display` and `Debug` omit the token; only [`RemoteUrl::to_string_with_token`] prints it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RemoteUrl {
    /// A lowercase host name, or an IP address without brackets.
    pub host: String,
    /// The TCP and UDP port.
    pub port: u16,
    /// A port for HTTPS, which is tried besides 443.
    pub https_port: Option<u16>,
    /// The key of the socket's owner.
    pub pin: PeerKey,
    /// The secret that permits creating repositories on a relay.
    pub token: Option<Token>,
    /// The repository that a repository URL names.
    pub repository: Option<RepositoryId>,
}

/// A relay's token: letters, digits and `-._~`. It has no `Display`, and `Debug` hides its value.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Token(String);

impl Drop for Token {
    fn drop(&mut self) {
        zeroize::Zeroize::zeroize(&mut self.0);
    }
}

/// Why a URL was rejected. No variant holds query text, because a mistyped query can put the token anywhere in it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UrlError {
    /// The URL exceeds [`MAX_URL_BYTES`].
    #[error("the URL has {byte_count} bytes; the limit is {MAX_URL_BYTES}")]
    TooLong {
        /// The URL's length.
        byte_count: usize,
    },
    /// The URL has another scheme, or none.
    #[error("the URL does not start with {SCHEME}; expected {SCHEME}HOST:PORT?pin=PIN")]
    InvalidScheme,
    /// The host is neither a name nor an IP address.
    #[error(
        "the URL's host {host:?} is invalid; expected a host name, an IPv4 address, or an IPv6 address in brackets"
    )]
    InvalidHost {
        /// The rejected host.
        host: String,
    },
    /// The URL has no port.
    #[error("the URL has no port after host {host:?}; expected {SCHEME}HOST:PORT?pin=PIN")]
    MissingPort {
        /// The URL's host.
        host: String,
    },
    /// The port is not a number from 1 to 65535.
    #[error("the URL's port {port:?} is invalid; expected a number from 1 to 65535")]
    InvalidPort {
        /// The rejected port.
        port: String,
    },
    /// The path is not a repository id.
    #[error(
        "the URL's path {path:?} is not a repository id; expected 64 hexadecimal digits, followed by ?pin=PIN"
    )]
    InvalidRepository {
        /// The rejected path.
        path: String,
    },
    /// The query has no `pin`.
    #[error(
        "the URL has no pin; use the whole URL that the relay or peer printed, in quotes, including ?pin=PIN"
    )]
    MissingPin,
    /// The pin is not a public key.
    #[error(
        "the URL's pin ({character_count} characters) is invalid; expected 64 hexadecimal digits"
    )]
    InvalidPin {
        /// The rejected pin's length.
        character_count: usize,
    },
    /// The token is empty, too long, or has a character that needs escaping.
    #[error(
        "the token is invalid; expected 1 to {MAX_TOKEN_BYTES} letters, digits or characters from -._~"
    )]
    InvalidToken,
    /// The `https` parameter is not a port.
    #[error("the URL's https parameter is invalid; expected a port from 1 to 65535")]
    InvalidHttpsPort,
    /// A query parameter appears twice.
    #[error("the URL has more than one {name} parameter")]
    DuplicateParameter {
        /// The parameter's name.
        name: &'static str,
    },
}

impl RemoteUrl {
    /// Returns the URL, without a token or a repository, of the server with key `pin` at `address`.
    pub fn new(address: SocketAddr, pin: PeerKey) -> Self {
        let host = match address {
            SocketAddr::V6(address) if address.scope_id() != 0 => {
                format!("{}%{}", address.ip(), address.scope_id())
            }
            _ => address.ip().to_string(),
        };
        Self {
            host,
            port: address.port(),
            https_port: None,
            pin,
            token: None,
            repository: None,
        }
    }

    /// Returns this URL with `token`.
    pub fn with_token(self, token: Token) -> Self {
        Self {
            token: Some(token),
            ..self
        }
    }

    /// Returns the shareable URL of `repository` on this remote. It has no token.
    pub fn to_repository_url(&self, repository: RepositoryId) -> Self {
        Self {
            token: None,
            repository: Some(repository),
            ..self.clone()
        }
    }

    /// Returns this URL without its repository. The token is kept.
    pub fn to_remote_url(&self) -> Self {
        Self {
            repository: None,
            ..self.clone()
        }
    }

    /// Formats the URL including its token, for storage and for a relay's first line of output.
    pub fn to_string_with_token(&self) -> String {
        match &self.token {
            Some(token) => format!("{self}&token={}", token.0),
            None => self.to_string(),
        }
    }

    /// Returns whether the host is `0.0.0.0` or `::`.
    pub fn has_unspecified_host(&self) -> bool {
        (self.host.parse::<IpAddr>()).is_ok_and(|address| address.is_unspecified())
    }

    /// Returns `HOST:PORT`, with an IPv6 address in brackets.
    pub fn format_authority(&self) -> String {
        if self.host.contains(':') {
            format!("[{}]:{}", self.host, self.port)
        } else {
            format!("{}:{}", self.host, self.port)
        }
    }
}

impl fmt::Display for RemoteUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let authority = self.format_authority().replace('%', "%25");
        write!(formatter, "{SCHEME}{authority}")?;
        if let Some(repository) = &self.repository {
            write!(formatter, "/{repository}")?;
        }
        write!(formatter, "?pin={}", self.pin)?;
        self.https_port
            .iter()
            .try_for_each(|port| write!(formatter, "&https={port}"))
    }
}

impl FromStr for RemoteUrl {
    type Err = UrlError;

    fn from_str(text: &str) -> Result<Self, UrlError> {
        let text = text.trim_start_matches('\u{feff}').trim();
        if text.len() > MAX_URL_BYTES {
            return Err(UrlError::TooLong {
                byte_count: text.len(),
            });
        }
        let remainder = text
            .split_at_checked(SCHEME.len())
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case(SCHEME))
            .ok_or(UrlError::InvalidScheme)?
            .1;
        let (location, query) = remainder.split_once(['?', '&']).unwrap_or((remainder, ""));
        let (authority, path) = location.split_once('/').unwrap_or((location, ""));
        let (host, port) = parse_authority(authority)?;
        let repository = match path.trim_end_matches('/') {
            "" => None,
            path => Some(path.parse().map_err(|_| UrlError::InvalidRepository {
                path: redact_secrets(path),
            })?),
        };
        let (pin, token, https_port) = parse_query(query)?;
        Ok(Self {
            host,
            port,
            https_port,
            pin,
            token,
            repository,
        })
    }
}

impl Token {
    /// Returns the secret text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Token(redacted)")
    }
}

impl FromStr for Token {
    type Err = UrlError;

    fn from_str(text: &str) -> Result<Self, UrlError> {
        let is_unreserved = |byte: u8| byte.is_ascii_alphanumeric() || b"-._~".contains(&byte);
        if (1..=MAX_TOKEN_BYTES).contains(&text.len()) && text.bytes().all(is_unreserved) {
            Ok(Self(text.to_owned()))
        } else {
            Err(UrlError::InvalidToken)
        }
    }
}

fn parse_authority(authority: &str) -> Result<(String, u16), UrlError> {
    let (host_text, port) = match authority.rsplit_once(':') {
        Some((host, port)) if !authority.ends_with(']') => (host, Some(port)),
        _ => (authority, None),
    };
    let host = parse_host(host_text).ok_or_else(|| UrlError::InvalidHost {
        host: redact_secrets(host_text),
    })?;
    let Some(port) = port else {
        return Err(UrlError::MissingPort { host });
    };
    match parse_port(port) {
        Some(number) => Ok((host, number)),
        None => Err(UrlError::InvalidPort {
            port: redact_secrets(port),
        }),
    }
}

fn parse_port(text: &str) -> Option<u16> {
    text.parse()
        .ok()
        .filter(|&number| number != 0 && !text.starts_with('+'))
}

fn parse_host(text: &str) -> Option<String> {
    let is_label = |label: &str| {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        !label.is_empty() && label.bytes().all(is_allowed)
    };
    if let Some(bracketed) = text.strip_prefix('[') {
        let literal = bracketed.strip_suffix(']')?;
        return match literal.split_once('%') {
            None => Some(literal.parse::<Ipv6Addr>().ok()?.to_string()),
            Some((address, zone)) => {
                // RFC 6874 escapes the zone separator as %25. A bare % is accepted too.
                let unescaped_zone = zone.strip_prefix("25").filter(|zone| !zone.is_empty());
                let zone = unescaped_zone.unwrap_or(zone);
                let address = address.parse::<Ipv6Addr>().ok()?;
                zone.split('.')
                    .all(is_label)
                    .then(|| format!("{address}%{zone}"))
            }
        };
    }
    let name = text.strip_suffix('.').unwrap_or(text);
    // A resolver reads "10.1" or "010.0.0.1" as some other address, so only a dotted quad may be numeric.
    let is_numeric = name.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'.'));
    let is_valid = if is_numeric {
        text.parse::<IpAddr>().is_ok()
    } else {
        name.len() <= MAX_HOST_BYTES && name.split('.').all(is_label)
    };
    is_valid.then(|| text.to_ascii_lowercase())
}

fn parse_query(query: &str) -> Result<(PeerKey, Option<Token>, Option<u16>), UrlError> {
    let (mut pin, mut token, mut https_port) = (None, None, None);
    for parameter in query.split('&') {
        match parameter.split_once('=') {
            Some(("pin", value)) => {
                let key = value.parse().map_err(|_| UrlError::InvalidPin {
                    character_count: value.chars().count(),
                })?;
                if pin.replace(key).is_some() {
                    return Err(UrlError::DuplicateParameter { name: "pin" });
                }
            }
            Some(("token", value)) => {
                let previous_token = token.replace(value.parse()?);
                if previous_token.is_some() {
                    return Err(UrlError::DuplicateParameter { name: "token" });
                }
            }
            Some(("https", value)) => {
                let port = parse_port(value).ok_or(UrlError::InvalidHttpsPort)?;
                if https_port.replace(port).is_some() {
                    return Err(UrlError::DuplicateParameter { name: "https" });
                }
            }
            // A newer relay may print parameters that this build does not need.
            _ => {}
        }
    }
    Ok((pin.ok_or(UrlError::MissingPin)?, token, https_port))
}

/// Removes credentials before an `@`, and any value after `=` or an escape, from text for an error.
fn redact_secrets(text: &str) -> String {
    let text = match text.rsplit_once('@') {
        Some((_, host)) => format!("...@{host}"),
        None => text.to_owned(),
    };
    match text.split_once(['=', '%']) {
        Some((prefix, _)) => format!("{prefix}..."),
        None => text,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PIN: PeerKey = PeerKey([0xab; 32]);
    const REPOSITORY: RepositoryId = RepositoryId([0xcd; 32]);

    #[test]
    fn canonical_urls_round_trip() {
        for text in [
            format!("gannet://relay.example.org:7700?pin={PIN}"),
            format!("gannet://127.0.0.1:1/{REPOSITORY}?pin={PIN}"),
            format!("gannet://[::1]:65535?pin={PIN}&token=a-B_9"),
            format!("gannet://relay:1?pin={PIN}&https=8443&token=t"),
            format!("gannet://[fe80::1%25eth0]:7700?pin={PIN}"),
        ] {
            let url: RemoteUrl = text.parse().unwrap();
            assert_eq!(url.to_string_with_token(), text);
        }
    }

    #[test]
    fn letter_case_whitespace_byte_order_mark_and_parameter_order_are_ignored() {
        let expected = format!("gannet://relay:1?pin={PIN}&token=t").parse::<RemoteUrl>();
        let text = format!("\u{feff} GANNET://Relay:1/?token=t&pin={PIN}\r\n");
        assert!(expected.is_ok());
        assert_eq!(text.parse(), expected);
    }

    #[test]
    fn unknown_parameters_are_ignored() {
        let expected = format!("gannet://relay:1?pin={PIN}&token=t");
        let text = format!("gannet://relay:1?later=%20&pin={PIN}&flag&&token=t&later=2");
        assert_eq!(
            text.parse::<RemoteUrl>().unwrap().to_string_with_token(),
            expected
        );
    }

    #[test]
    fn each_malformed_part_has_its_own_error() {
        let invalid_host = |host: &str| UrlError::InvalidHost { host: host.into() };
        let invalid_port = |port: &str| UrlError::InvalidPort { port: port.into() };
        let missing_port = |host: &str| UrlError::MissingPort { host: host.into() };
        for (text, expected) in [
            ("https://a:1".into(), UrlError::InvalidScheme),
            ("gannet:/é".into(), UrlError::InvalidScheme),
            ("gannet://:1".into(), invalid_host("")),
            ("gannet://::1:1".into(), invalid_host("::1")),
            ("gannet://10.1:1".into(), invalid_host("10.1")),
            ("gannet://a".into(), missing_port("a")),
            ("gannet://[::1]".into(), missing_port("::1")),
            ("gannet://a:0".into(), invalid_port("0")),
            ("gannet://a:65536".into(), invalid_port("65536")),
            ("gannet://a:1".into(), UrlError::MissingPin),
            (
                "gannet://a:1/x".into(),
                UrlError::InvalidRepository { path: "x".into() },
            ),
            (
                "gannet://a:1?pin=abc".into(),
                UrlError::InvalidPin { character_count: 3 },
            ),
            (
                format!("gannet://a:1?pin={PIN}&token="),
                UrlError::InvalidToken,
            ),
            (
                format!("gannet://a:1?pin={PIN}&pin={PIN}"),
                UrlError::DuplicateParameter { name: "pin" },
            ),
            (
                format!("gannet://a:1?pin={PIN}&https=0"),
                UrlError::InvalidHttpsPort,
            ),
            ("x".repeat(1025), UrlError::TooLong { byte_count: 1025 }),
        ] {
            assert_eq!(text.parse::<RemoteUrl>(), Err(expected), "{text}");
        }
    }

    #[test]
    fn token_is_absent_from_display_debug_and_errors() {
        for text in [
            format!("gannet://a:1?pin={PIN}&token=secret"),
            format!("gannet://a:1?pin={PIN}?token=secret"),
            format!("gannet://a:1?pin={PIN}&tokensecret"),
            format!("gannet://a:1?pin={PIN}&token=secret!"),
            format!("gannet://secret@a:1?pin={PIN}"),
            "gannet://a:1;token=secret".into(),
            "gannet://a:1%3Ftoken%3Dsecret".into(),
            "gannet://a:1/token=secret".into(),
        ] {
            let output = match text.parse::<RemoteUrl>() {
                Ok(url) => format!("{url} {url:?}"),
                Err(error) => format!("{error} {error:?}"),
            };
            assert!(!output.contains("secret"), "{output}");
        }
    }
}
