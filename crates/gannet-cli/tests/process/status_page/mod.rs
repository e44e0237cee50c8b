//! The daemon's page, over plain HTTP and in a browser that is operated by keyboard.
//! With `GANNET_TEST_SCREENSHOTS=DIRECTORY`, each checked screen is saved there.

#[cfg(target_os = "linux")]
mod access;
mod conflicts;
mod controls;
#[cfg(target_os = "linux")]
mod estimate_accuracy;
#[cfg(target_os = "linux")]
mod estimates;
mod files;
#[cfg(unix)]
mod history_states;
mod members;
#[cfg(unix)]
mod problems;
mod scale;
mod setup;
mod transfers;
#[cfg(unix)]
mod verdicts;

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    path::Path,
    time::{Duration, Instant},
};

use serde_json::{Value, json};

use crate::harness::*;

const SAFE_TITLE: &str = "You can disconnect";

fn get_page_url(device: &Device) -> String {
    device.run_json(&["status-page"])["url"]
        .as_str()
        .unwrap()
        .to_owned()
}

/// Starts a daemon for `device` and a browser on its page, unless there is no browser.
fn open_page(device: &Device) -> Option<(Browser, Process)> {
    let mut browser = Browser::start(&device.home.with_file_name("browser"))?;
    let daemon = device.start_daemon(&[]);
    browser.set_screen_size(1100, 800);
    browser.call("Page.navigate", json!({"url": get_page_url(device)}));
    Some((browser, daemon))
}

#[track_caller]
fn wait_for_title(browser: &mut Browser, expected: &str) {
    browser.wait_for_script(&format!("document.title.startsWith({})", json!(expected)));
}

/// Checks that the screen fits a phone and a laptop, and that a screen reader has a name for each control.
#[track_caller]
fn check_screen(browser: &mut Browser, name: &str) {
    browser.wait_for_script("!document.querySelector('[aria-busy]')");
    let text = browser.get_text();
    for library_text in ["os error", "`gannet", " remote"] {
        assert!(!text.contains(library_text), "{text}");
    }
    for (width, scheme) in [(360, "dark"), (1100, "light")] {
        browser.set_screen_size(width, 800);
        browser.call(
            "Emulation.setEmulatedMedia",
            json!({"features": [{"name": "prefers-color-scheme", "value": scheme}]}),
        );
        assert_eq!(
            browser.evaluate("document.documentElement.scrollWidth"),
            width
        );
        if let Some(directory) = std::env::var_os("GANNET_TEST_SCREENSHOTS") {
            browser.save_screenshot(&Path::new(&directory).join(format!("{name}-{width}.png")));
        }
    }
    for node in browser.call("Accessibility.getFullAXTree", json!({}))["nodes"]
        .as_array()
        .unwrap()
    {
        let roles = [
            "button",
            "checkbox",
            "combobox",
            "dialog",
            "image",
            "link",
            "progressbar",
            "searchbox",
            "spinbutton",
            "textbox",
        ];
        let needs_name =
            roles.iter().any(|role| node["role"]["value"] == *role) && node["ignored"] == false;
        assert!(!needs_name || node["name"]["value"] != "", "{node}");
    }
}

/// Waits for `expected`, and checks that nothing on the page is green then.
#[track_caller]
fn wait_for_problem(browser: &mut Browser, expected: &str) {
    browser.wait_for_text(expected);
    assert_eq!(
        browser.evaluate("document.querySelectorAll('.safe').length"),
        0
    );
    assert!(
        !browser
            .evaluate("document.title")
            .to_string()
            .contains(SAFE_TITLE)
    );
}

/// Returns the address and the token in the page's `url`.
fn split_url(url: &str) -> (&str, &str) {
    url.trim_start_matches("http://")
        .trim_end_matches('/')
        .split_once('/')
        .unwrap()
}

/// Sends `request`, which is a method and a resource, and returns the response's status and body.
fn send_request(url: &str, request: &str, headers: &str, body: &str) -> (u16, String) {
    let ((address, token), (method, resource)) = (split_url(url), request.split_once(' ').unwrap());
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    let length = body.len();
    let request = format!(
        "{method} /{token}/{resource} HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\nContent-Length: {length}\r\n{headers}\r\n{body}"
    );
    stream.write_all(request.as_bytes()).unwrap();
    stream.read_to_string(&mut response).unwrap();
    (
        response[9..12].parse().unwrap(),
        response.split_once("\r\n\r\n").unwrap().1.to_owned(),
    )
}

fn read_status(url: &str) -> Value {
    serde_json::from_str(&send_request(url, "GET status.json", "", "").1).unwrap()
}
