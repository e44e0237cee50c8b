//! A daemon that cannot finish its work stays at its idle traffic and under 1% of a core.

use std::{os::unix::fs::PermissionsExt, thread::sleep};

use super::*;
use crate::refusals::{find_problem, start_refusing_proxy};

/// The time for the first attempts, whose delays are still short.
const SETTLING_TIME: Duration = Duration::from_secs(35);
const WINDOW: Duration = Duration::from_secs(30);
/// Keepalives, or the probes for an unreachable relay: 3 MB a day.
const MAX_WIRE_BYTES: u64 = 1040;
/// 1% of [`WINDOW`], in the 10 ms ticks of `/proc`.
const MAX_CPU_TICKS: u64 = 30;

/// Each check mostly sleeps, so they run in parallel, whatever the number of test threads.
fn run_checks(checks: &[(&str, fn())]) {
    std::thread::scope(|scope| {
        for (name, check) in checks {
            let builder = std::thread::Builder::new().name((*name).into());
            builder.spawn_scoped(scope, check).unwrap();
        }
    });
}

#[test]
fn daemon_is_idle_after_a_fault() {
    run_checks(&[
        ("no fault", check_daemon_without_work),
        (
            "unreadable",
            check_daemon_with_an_unreadable_file_and_directory,
        ),
        ("blocked update", check_daemon_with_a_blocked_update),
        ("unread update", check_daemon_with_an_unread_update),
    ]);
}

#[test]
fn daemon_is_idle_after_a_failed_connection_or_exchange() {
    run_checks(&[
        ("full disk", check_daemon_with_a_full_disk),
        ("dropped", check_daemon_whose_repository_was_dropped),
        ("quota", check_daemon_over_its_quota),
        ("proxy", check_daemon_behind_a_proxy_that_refuses_it),
    ]);
}

fn start_site() -> Option<(Site, Device)> {
    let site = Site::start(create_link(20, [50_000; 2]), &["--repository-quota", "4MB"])?;
    // `MAX_WIRE_BYTES` is the limit of UDP, and TCP wins a handshake if the relay answers UDP 50 ms late.
    // `assert_idle` deletes this table before it measures, so that it hides no traffic.
    run_tool(
        "nft",
        &format!(
            "add table inet settling; add chain inet settling output {{ type filter hook output priority 0; }}; \
             add rule inet settling output ip daddr {} tcp dport {RELAY_PORT} drop",
            site.relay_ip
        ),
    );
    let alice = site.create_device("alice", site.relay_ip);
    Some((site, alice))
}

/// Returns a second writer, which reaches the relay without crossing the link.
pub(super) fn add_colleague(site: &Site, alice: &Device) -> Device {
    let bob = site.environment.create_device("bob");
    alice.add_member(&bob, "writer");
    alice.run_ok(&["sync"]);
    let remotes = alice.run_json(&["remote", "list"]);
    let url = remotes["remotes"][0]["url"].as_str().unwrap();
    bob.run_ok(&[
        "clone",
        &url.replace(&site.relay_ip.to_string(), "127.0.0.1"),
        ".",
    ]);
    bob
}

#[track_caller]
fn assert_idle(site: &Site, daemon: &mut Process) {
    let measure = || {
        let stat = fs::read_to_string(format!("/proc/{}/stat", daemon.get_id())).unwrap();
        let times = stat
            .rsplit_once(") ")
            .unwrap()
            .1
            .split(' ')
            .skip(11)
            .take(2);
        let ticks: u64 = times.map(|field| field.parse::<u64>().unwrap()).sum();
        (site.get_counters().sum_wire_bytes(), ticks)
    };
    sleep(SETTLING_TIME);
    run_tool("nft", "delete table inet settling");
    let before = measure();
    sleep(WINDOW);
    let after = measure();
    let (wire_bytes, cpu_ticks) = (after.0 - before.0, after.1 - before.1);
    println!("{wire_bytes} bytes, {cpu_ticks} ticks");
    assert!(daemon.is_running());
    assert!(wire_bytes <= MAX_WIRE_BYTES, "{wire_bytes} bytes");
    assert!(cpu_ticks <= MAX_CPU_TICKS, "{cpu_ticks} ticks");
}

fn check_daemon_without_work() {
    let Some((site, alice)) = start_site() else {
        return;
    };
    assert_idle(&site, &mut alice.start_daemon(&[]));
}

fn check_daemon_with_an_unreadable_file_and_directory() {
    let Some((site, alice)) = start_site() else {
        return;
    };
    let without_privileges = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"];
    if check_prerequisite(&[&without_privileges[..], &["true"]].concat()).is_none() {
        return;
    }
    for path in ["readable.txt", "locked.txt", "locked/notes.txt"] {
        alice.write_file(path, "text");
    }
    let set_mode = |mode| {
        for path in ["locked.txt", "locked"] {
            fs::set_permissions(alice.directory.join(path), fs::Permissions::from_mode(mode))
                .unwrap();
        }
    };
    set_mode(0);
    let mut command = Command::new(without_privileges[0]);
    command.args([without_privileges[1], EXECUTABLE, "daemon"]);
    let mut daemon = Process::spawn(
        command
            .env("GANNET_HOME", &alice.home)
            .envs(alice.variables.clone()),
    );
    daemon.wait_for_log("locked");

    assert_idle(&site, &mut daemon);

    assert_eq!(
        alice.get_status()["uncommitted"].as_array().unwrap().len(),
        2
    );
    set_mode(0o700);
    wait_until("the daemon has pushed", || is_everything_held(&alice));
}

fn check_daemon_with_an_unread_update() {
    let Some((site, alice)) = start_site() else {
        return;
    };
    let bob = add_colleague(&site, &alice);
    let [base, update, saved] = [1, 2, 3].map(|seed| generate_bytes(seed, 10_000));
    alice.write_file("photo.png", base);
    sync_all(&[&alice, &bob]);
    let mut daemon = alice.start_daemon(&[]);
    bob.write_file("photo.png", &update);
    bob.run_ok(&["sync"]);
    wait_until("the daemon has linked the update", || {
        fs::read_dir(alice.directory.join(".gannet/unread")).is_ok_and(|links| links.count() == 1)
    });

    assert_idle(&site, &mut daemon);

    alice.write_file("new", &saved);
    fs::rename(
        alice.directory.join("new"),
        alice.directory.join("photo.png"),
    )
    .unwrap();
    wait_until("the update is a conflict copy", || {
        alice.get_status()["conflicts"].as_array().unwrap().len() == 1
    });
    sync_all(&[&alice, &bob]);
    let contents = Vec::from_iter(bob.read_files().into_values());
    assert!(contents.contains(&update) && contents.contains(&saved));
}

fn check_daemon_with_a_full_disk() {
    let Some((site, alice)) = start_site() else {
        return;
    };
    let bob = add_colleague(&site, &alice);
    let path = site.environment.get_path("disk");
    let Some(_mount) = Mount::create_tmpfs("size=8m", &path) else {
        return;
    };
    let mut alice = alice;
    copy_directory(&alice.home, &path.join("home"));
    alice.home = path.join("home");
    let mut daemon = alice.start_daemon(&["--events"]);
    daemon.wait_for_log("complete");
    fs::write(path.join("filler"), vec![1; 8 << 20]).unwrap_err();
    alice.write_file("own.bin", generate_bytes(1, 100_000));
    bob.write_file("large.bin", generate_bytes(2, 2_000_000));
    for index in 0..20 {
        bob.write_file(&format!("note-{index}"), generate_bytes(index, 4000));
    }
    bob.run_ok(&["sync"]);

    assert_idle(&site, &mut daemon);

    assert_eq!(alice.read_file("large.bin"), None);
}

fn check_daemon_whose_repository_was_dropped() {
    let Some((site, alice)) = start_site() else {
        return;
    };
    let (id, data) = (
        alice.get_status()["repository_id"].take(),
        site.environment.get_path("relay"),
    );
    alice.run_ok(&[
        "relay",
        "drop",
        id.as_str().unwrap(),
        "--data",
        data.to_str().unwrap(),
    ]);
    alice.write_file("notes", generate_bytes(1, 4000));
    assert_idle(&site, &mut alice.start_daemon(&[]));
    assert!(find_problem(&alice, "remote_refused").is_some());
}

fn check_daemon_over_its_quota() {
    let Some((site, alice)) = start_site() else {
        return;
    };
    alice.commit_inline_files(
        (0..1500).map(|index| (format!("note-{index}"), generate_bytes(index, 4000))),
    );
    alice.write_file("large.bin", generate_bytes(1, 5_000_000));
    alice.run(&["sync"]).assert_status(3);
    assert_idle(&site, &mut alice.start_daemon(&[]));
    assert!(find_problem(&alice, "remote_refused").is_some());
}

fn check_daemon_with_a_blocked_update() {
    let Some((site, alice)) = start_site() else {
        return;
    };
    let bob = add_colleague(&site, &alice);
    bob.write_file("data/notes.bin", generate_bytes(1, 100_000));
    bob.run_ok(&["sync"]);
    std::os::unix::fs::symlink("elsewhere", alice.directory.join("data")).unwrap();
    assert_idle(&site, &mut alice.start_daemon(&[]));
    assert!(find_problem(&alice, "not_updated").is_some());
}

fn check_daemon_behind_a_proxy_that_refuses_it() {
    let Some((site, mut alice)) = start_site() else {
        return;
    };
    let proxy_port = start_refusing_proxy("0.0.0.0");
    // The proxy is behind the link, so that its traffic is counted.
    let proxy = site
        .emulator
        .add_route(site.link, site.relay_link, proxy_port)
        .unwrap();
    site.add_firewall_rule(&format!("th dport != {proxy_port} drop"));
    alice
        .variables
        .push(("HTTPS_PROXY", format!("http://{proxy}").into()));
    alice.write_file("notes", generate_bytes(1, 4000));
    assert_idle(&site, &mut alice.start_daemon(&[]));
    assert!(find_problem(&alice, "cannot_connect").is_some());
}
