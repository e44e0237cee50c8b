//! The page for a tablet that has only a browser. It is a WebDAV client, whose files are in the crate's `web` directory.

use dav_server::body::Body;
use headers::{Authorization, Cookie, HeaderMapExt, authorization::Basic};
use hyper::{
    HeaderMap, Method, Response, StatusCode,
    header::{self, HeaderValue},
    http::request::Parts,
};

use crate::failure::{Failure, build_response, build_text_response};

const DOCUMENT: &str = include_str!("../web/index.html");
const HTML_TYPE: &str = "text/html; charset=utf-8";
const COOKIE_NAME: &str = "gannet-gateway";
/// Trusted types make the browser refuse every conversion of text to markup or script.
const PAGE_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src data:; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

/// Returns the file that `head` asks for, if it is one that needs no credentials.
pub(crate) fn find_asset(head: &Parts) -> Option<Response<Body>> {
    let (content_type, text) = match (&head.method, head.uri.path()) {
        (&Method::GET, "/") => (HTML_TYPE, DOCUMENT),
        (&Method::GET, "/page.js") => (
            "text/javascript; charset=utf-8",
            include_str!("../web/page.js"),
        ),
        (&Method::GET, "/page.css") => ("text/css; charset=utf-8", include_str!("../web/page.css")),
        _ => return None,
    };
    Some(build_asset(content_type, text))
}

/// Returns the page of the directory that `head` asks for.
pub(crate) fn build_page(head: &Parts) -> Response<Body> {
    if head.uri.path().ends_with('/') {
        return build_asset(HTML_TYPE, DOCUMENT);
    }
    let mut response = build_text_response(StatusCode::FOUND, "This is a directory.");
    // Two leading separators would name another host.
    let url = HeaderValue::try_from(format!("/{}/", head.uri.path().trim_start_matches('/')));
    (response.headers_mut()).extend(url.ok().map(|url| (header::LOCATION, url)));
    response
}

/// Answers the request with which the page stores the credentials of a pairing link.
pub(crate) fn start_session(
    head: &Parts,
    is_authenticated: bool,
    uses_tls: bool,
) -> Result<Response<Body>, Failure> {
    // With 401 the browser would ask for a password.
    let refuse = || Failure::new(StatusCode::FORBIDDEN, "The link is not valid.");
    let basic = (head.headers.typed_get::<Authorization<Basic>>())
        .filter(|_| is_authenticated)
        .ok_or_else(refuse)?;
    let cookie = format!(
        "{COOKIE_NAME}={}:{}; Path=/dav; Max-Age=34560000; HttpOnly; SameSite=Strict{}",
        basic.username(),
        basic.password(),
        if uses_tls { "; Secure" } else { "" }
    );
    let mut response = build_text_response(StatusCode::OK, "Signed in.");
    (response.headers_mut()).insert(
        header::SET_COOKIE,
        HeaderValue::try_from(cookie).map_err(|_| refuse())?,
    );
    Ok(response)
}

/// Returns the user name and the password that [`start_session`] stored.
pub(crate) fn read_cookie(headers: &HeaderMap) -> Option<(String, String)> {
    let cookies = headers.typed_get::<Cookie>()?;
    let (user, password) = cookies.get(COOKIE_NAME)?.split_once(':')?;
    Some((user.to_owned(), password.to_owned()))
}

fn build_asset(content_type: &'static str, text: &str) -> Response<Body> {
    let mut response = build_response(StatusCode::OK, content_type, text.to_owned());
    let policy = HeaderValue::from_static(PAGE_SECURITY_POLICY);
    (response.headers_mut()).insert(header::CONTENT_SECURITY_POLICY, policy);
    response
}
