//! `open`: shows the daemon's page in a browser.

use std::{
    env, fs,
    path::Path,
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result, bail};
use gannet::Device;
use gannet_daemon as daemon;
use serde_json::json;

use crate::{context::Context, error::CommandError};

const LOG_FILE_NAME: &str = "daemon.log";
/// How long a daemon that another process started may take to serve its page.
const START_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub fn open_page(context: &mut Context, listen: Option<std::net::SocketAddr>) -> Result<()> {
    let daemon_options = Vec::from_iter(listen.map(|address| format!("--listen={address}")));
    let url = ensure_page(&context.device, &daemon_options)?;
    context
        .ui
        .print_result(json!({"url": url}), |ui| ui.print_line(&url))?;
    let default_program = gannet_platform::URL_OPENER;
    let start_browser =
        |program: &str| detach_command(&mut Command::new(program)).arg(&url).spawn();
    let configured = env::var("BROWSER")
        .ok()
        .and_then(|program| start_browser(&program).ok());
    if let Err(error) = configured.map_or_else(|| start_browser(default_program), Ok) {
        context.ui.print_warning(format_args!(
            "cannot start {default_program}: {error}; open the URL in a browser"
        ));
    }
    Ok(())
}

/// Returns the page's URL, after starting a daemon with `daemon_options` if none runs.
pub fn ensure_page(device: &Device, daemon_options: &[String]) -> Result<String> {
    let (log_path, start_time) = (device.get_home().join(LOG_FILE_NAME), Instant::now());
    let mut child = (!daemon::is_running(device)?)
        .then(|| start_daemon(device, daemon_options, &log_path))
        .transpose()?;
    loop {
        if let Some(url) = daemon::read_page_url(device)? {
            return Ok(url);
        }
        let is_starting = child
            .as_mut()
            .is_some_and(|child| matches!(child.try_wait(), Ok(None)));
        if !is_starting && !daemon::is_running(device)? {
            let log = fs::read_to_string(&log_path).unwrap_or_default();
            bail!("the daemon stopped: {}", log.trim());
        }
        if !is_starting && start_time.elapsed() > START_TIMEOUT {
            bail!(CommandError::new(
                "the running daemon serves no page",
                "restart it without --no-status-page"
            ));
        }
        thread::sleep(POLL_INTERVAL);
    }
}

fn start_daemon(
    device: &Device,
    options: &[String],
    log_path: &Path,
) -> Result<std::process::Child> {
    device.create_home()?;
    let log = fs::File::create(log_path)
        .with_context(|| format!("cannot create {}", log_path.display()))?;
    let mut command = Command::new(env::current_exe()?);
    command
        .arg("--home")
        .arg(device.get_home())
        .arg("daemon")
        .args(options)
        .current_dir(device.get_home());
    detach_command(&mut command)
        .stderr(log)
        .spawn()
        .context("cannot start the daemon")
}

/// Lets the process outlive this command and its terminal.
fn detach_command(command: &mut Command) -> &mut Command {
    gannet_platform::detach_from_terminal(command);
    command
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(Stdio::null())
}
