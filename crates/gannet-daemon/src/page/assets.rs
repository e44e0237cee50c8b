//! The page's static files. Their directory is named after their content, so a browser may cache them.

use std::sync::LazyLock;

macro_rules! include_assets {
    ($($name:literal),*) => { &[$(($name, include_str!(concat!("../../web/", $name)))),*] };
}
const ASSETS: &[(&str, &str)] = include_assets![
    "page.css",
    "icon.svg",
    "vendor/preact.js",
    "vendor/hooks.js",
    "actions.js",
    "api.js",
    "app.js",
    "clock.js",
    "conflicts.js",
    "contents.js",
    "controls.js",
    "files.js",
    "format.js",
    "history.js",
    "leave.js",
    "members.js",
    "overview.js",
    "previews.js",
    "problems.js",
    "remedies.js",
    "rows.js",
    "settings.js",
    "setup.js",
    "states.js",
    "tablets.js",
    "transfers.js",
    "verdict.js"
];

static DIRECTORY: LazyLock<String> = LazyLock::new(|| {
    let content = String::from_iter(ASSETS.iter().map(|(_, text)| *text));
    format!(
        "{:.16}/",
        blake3::hash(content.as_bytes()).to_hex().as_str()
    )
});

/// Returns the HTML document. It names every module, so that they load at once.
pub(super) fn build_document() -> String {
    let modules = ASSETS.iter().filter(|(name, _)| name.ends_with(".js"));
    let links = String::from_iter(
        modules.map(|(name, _)| format!(r#"<link rel="modulepreload" href="./{name}" />"#)),
    );
    include_str!("../../web/index.html")
        .replace("</head>", &(links + "</head>"))
        .replace("./", &DIRECTORY)
}

/// Returns the content type and the text of the file at `resource`.
pub(super) fn find_asset(resource: &str) -> Option<(&'static str, &'static str)> {
    let path = resource.strip_prefix(&*DIRECTORY)?;
    let (name, text) = ASSETS.iter().find(|(name, _)| *name == path)?;
    let content_type = match name.rsplit('.').next() {
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    };
    Some((content_type, text))
}
