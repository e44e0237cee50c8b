//! Each check fails on a record in which one answer is altered.

use gannet_check::{
    checker::{Check, Checker},
    record::Event,
};
use serde_json::{Value, json};

const COPY_PATH: &str = "f.conflict-1.bin";

fn build_command(node: &str, arguments: &[&str], answer: Value) -> Value {
    json!({"command": {"node": node, "arguments": arguments, "exit": {"status": 0}, "answer": answer, "stderr": ""}})
}

fn build_commit(node: &str, size: usize, id: &str, replaced: Value) -> [Value; 2] {
    [
        json!({"edit": {"node": node, "path": "f.bin", "version": ["f.bin", size], "replaced": replaced}}),
        build_command(
            node,
            &["commit"],
            json!({"commit": {"operation_ids": [id], "skipped_count": 0}}),
        ),
    ]
}

fn build_state(node: &str) -> [Value; 4] {
    let files = json!({"f.bin": {"valid": ["f.bin", 2]}, COPY_PATH: {"valid": ["f.bin", 3]}});
    let log = json!({"a1": [["f.bin", 1]], "a2": [["f.bin", 2]], "b1": [["f.bin", 3]]});
    [
        json!({"directory": {"node": node, "files": files}}),
        build_command(
            node,
            &["ls"],
            json!({"listing": [[["f.bin", 2], true], [[COPY_PATH, 3], true]]}),
        ),
        build_command(node, &["log"], json!({"log": log})),
        build_command(node, &["export-history"], json!({"history": "hash"})),
    ]
}

/// Alice writes twice, Bob writes concurrently, they converge, and the relay is audited.
fn build_record() -> Vec<Value> {
    let mut record = Vec::new();
    record.extend(build_commit("alice", 1, "a1", Value::Null));
    record.extend(build_commit(
        "alice",
        2,
        "a2",
        json!({"valid": ["f.bin", 1]}),
    ));
    record.extend(build_commit("bob", 3, "b1", Value::Null));
    record.extend(build_state("alice"));
    record.extend(build_state("bob"));
    record.extend([
        json!({"converged": {"nodes": ["alice", "bob"], "route": "relay", "last_exits": [{"status": 0}]}}),
        build_command("alice", &["status"], json!({"status": {"operation_count": 3, "operations_not_held": 0, "blocks_not_held": 0, "is_clean": true}})),
        build_command("alice", &["cat", "f.bin"], json!({"content": {"valid": ["f.bin", 2]}})),
        json!({"read_back": {"node": "alice", "version": ["f.bin", 1], "content": {"valid": ["f.bin", 1]}}}),
        json!({"server_exit": {"node": "relay", "exit": "killed", "stderr": ""}}),
        json!({"relay_scanned": {"matches": []}}),
        json!("relay_audit_started"),
    ]);
    record.extend(build_state("observer"));
    record.push(json!("relay_audited"));
    record
}

/// Returns the value at `pointer` in the first event that has one, among those of `node` or of no node.
fn find_value<'a>(record: &'a mut [Value], node: &str, pointer: &str) -> &'a mut Value {
    let events = record.iter_mut().filter(|event| {
        let fields = event.as_object().and_then(|event| event.values().next());
        fields.is_some_and(|fields| fields["node"].as_str().unwrap_or("") == node)
    });
    events
        .filter_map(|event| event.pointer_mut(pointer))
        .next()
        .unwrap()
}

fn remove_key(record: &mut [Value], node: &str, pointer: &str, key: &str) {
    find_value(record, node, pointer)
        .as_object_mut()
        .unwrap()
        .remove(key)
        .unwrap();
}

fn list_failed_checks(record: Vec<Value>) -> Vec<Check> {
    let events: Vec<Event> = serde_json::from_value(record.into()).unwrap();
    let violations = Checker::replay(&events).violations;
    let mut checks: Vec<_> = violations.iter().map(|violation| violation.check).collect();
    checks.dedup();
    checks
}

#[test]
fn unaltered_record_passes() {
    assert_eq!(list_failed_checks(build_record()), []);
}

#[test]
fn altered_answer_fails_its_check() {
    let cases = [
        (
            Check::Saved,
            "bob",
            "/command/answer/commit/operation_ids",
            json!(["b1", "b2"]),
        ),
        (Check::Saved, "alice", "/read_back/content", Value::Null),
        (Check::Saved, "bob", "/command/answer/log/b1", json!([])),
        (
            Check::Held,
            "alice",
            "/command/answer/status/operation_count",
            json!(4),
        ),
        (Check::Held, "observer", "/command/answer/log/a1", json!([])),
        (Check::Held, "observer", "/directory/files", json!({})),
        (
            Check::ValidHistory,
            "observer",
            "/command/answer/log/b1",
            json!([["forged.bin", 3]]),
        ),
        (
            Check::RelayConvergence,
            "bob",
            "/command/answer/history",
            json!("other"),
        ),
        (
            Check::RelayConvergence,
            "bob",
            "/directory/files",
            json!({}),
        ),
        (
            Check::RelayConvergence,
            "bob",
            "/command/answer/listing/0/1",
            json!(false),
        ),
        (
            Check::RelayConvergence,
            "",
            "/converged/last_exits",
            json!([{"status": 3}]),
        ),
        (
            Check::ValidContent,
            "alice",
            "/command/answer/content",
            json!({"invalid": {"size": 1}}),
        ),
        (
            Check::ValidContent,
            "observer",
            "/directory/files/f.conflict-1.bin",
            json!({"invalid": {"size": 0}}),
        ),
        (
            Check::NoCleartext,
            "",
            "/relay_scanned/matches",
            json!(["history.log"]),
        ),
        (
            Check::NoManualStep,
            "bob",
            "/command/exit",
            json!({"status": 1}),
        ),
        (
            Check::NoManualStep,
            "bob",
            "/command/exit",
            json!("timed_out"),
        ),
        (
            Check::NoManualStep,
            "relay",
            "/server_exit/exit",
            json!("crashed"),
        ),
    ];
    for (expected, node, pointer, value) in cases {
        let mut record = build_record();
        *find_value(&mut record, node, pointer) = value;
        let checks = list_failed_checks(record);
        assert!(checks.contains(&expected), "{node} {pointer}: {checks:?}");
    }
}

#[test]
fn operation_without_its_predecessor_is_invalid() {
    let mut record = build_record();
    remove_key(&mut record, "bob", "/command/answer/log", "a1");
    assert_eq!(list_failed_checks(record), [Check::ValidHistory]);
}

#[test]
fn different_histories_fail_the_convergence_of_each_route() {
    for (route, expected) in [
        ("direct", Check::DirectConvergence),
        ("bundle", Check::BundleConvergence),
        ("daemon", Check::DaemonConvergence),
    ] {
        let mut record = build_record();
        *find_value(&mut record, "", "/converged/route") = json!(route);
        assert_eq!(list_failed_checks(record.clone()), []);
        *find_value(&mut record, "bob", "/command/answer/history") = json!("other");
        assert_eq!(list_failed_checks(record), [expected]);
    }
}

#[test]
fn concurrent_edit_that_all_devices_drop_is_lost() {
    let mut record = build_record();
    for node in ["alice", "bob"] {
        remove_key(&mut record, node, "/directory/files", COPY_PATH);
        *find_value(&mut record, node, "/command/answer/listing") = json!([[["f.bin", 2], true]]);
    }
    assert_eq!(list_failed_checks(record), [Check::NoLostEdit]);
}

#[test]
fn only_the_choice_of_the_plain_name_may_differ_between_devices() {
    for (paths, expected) in [
        (["f.conflict-2.bin", "f.bin"], &[][..]),
        (["f.conflict-2.bin", COPY_PATH], &[Check::RelayConvergence]),
        ([COPY_PATH, "f.bin"], &[Check::RelayConvergence]),
    ] {
        let mut record = build_record();
        *find_value(&mut record, "bob", "/directory/files") =
            json!({paths[0]: {"valid": ["f.bin", 2]}, paths[1]: {"valid": ["f.bin", 3]}});
        *find_value(&mut record, "bob", "/command/answer/listing") =
            json!([[[paths[0], 2], true], [[paths[1], 3], true]]);
        assert_eq!(list_failed_checks(record), expected, "{paths:?}");
    }
}

#[test]
fn file_that_a_new_member_does_not_get_fails_custody_or_the_mirror() {
    for (is_mirrored, expected) in [(false, Check::Custody), (true, Check::Mirror)] {
        let mut record = build_record();
        *record.last_mut().unwrap() =
            json!({"supply_audited": {"node": "alice", "is_mirrored": is_mirrored}});
        assert_eq!(list_failed_checks(record.clone()), []);
        remove_key(&mut record, "observer", "/directory/files", COPY_PATH);
        assert_eq!(list_failed_checks(record), [expected]);
    }
}

#[test]
fn saved_version_may_be_unreadable_only_after_compaction_and_an_own_edit() {
    for (size, expected) in [(1, vec![]), (2, vec![Check::Saved])] {
        let mut record = build_record();
        record.extend([
            build_command("alice", &["compact"], json!("none")),
            json!({"read_back": {"node": "alice", "version": ["f.bin", size], "content": null}}),
        ]);
        assert_eq!(list_failed_checks(record), expected);
    }
}

fn build_safe_status(node: &str, blocks_not_held: usize) -> Value {
    let status = json!({"operation_count": 3, "operations_not_held": 0, "blocks_not_held": blocks_not_held, "is_clean": true, "is_safe": true});
    build_command(node, &["status"], json!({"status": status}))
}

#[test]
fn safe_verdict_with_unshared_content_fails() {
    assert_eq!(list_failed_checks(vec![build_safe_status("bob", 0)]), []);
    assert_eq!(
        list_failed_checks(vec![build_safe_status("bob", 1)]),
        [Check::Held]
    );
}

/// Alice removes Bob without having his version 3, and then writes version 4.
fn build_removal_record() -> Vec<Value> {
    let directory =
        json!({"directory": {"node": "bob", "files": {"f.bin": {"valid": ["f.bin", 3]}}}});
    let mut record = build_commit("bob", 3, "b1", Value::Null).to_vec();
    record.extend([
        directory.clone(),
        json!({"removed": {"node": "bob", "admin": "alice"}}),
    ]);
    record.extend(build_commit("alice", 4, "a1", Value::Null));
    record.push(directory);
    record
}

#[test]
fn removed_device_must_keep_its_work_read_nothing_later_and_not_be_safe() {
    assert_eq!(list_failed_checks(build_removal_record()), []);
    for event in [
        json!({"directory": {"node": "bob", "files": {}}}),
        build_command("bob", &["ls"], json!({"listing": [[["f.bin", 4], false]]})),
        build_command(
            "bob",
            &["cat", "f.bin"],
            json!({"content": {"valid": ["f.bin", 4]}}),
        ),
        build_safe_status("bob", 0),
    ] {
        let mut record = build_removal_record();
        record.push(event.clone());
        assert_eq!(
            list_failed_checks(record.clone()),
            [Check::Removal],
            "{event}"
        );
        record.insert(record.len() - 1, json!({"readmitted": {"node": "bob"}}));
        assert_eq!(list_failed_checks(record), [], "{event}");
    }
}

#[test]
fn held_operation_may_be_absent_only_after_a_relay_reset() {
    let mut record = build_record();
    remove_key(&mut record, "observer", "/command/answer/log", "b1");
    assert_eq!(list_failed_checks(record.clone()), [Check::Held]);
    record.insert(
        record.len() - 1,
        json!({"relay_reset": {"is_wiped": false}}),
    );
    assert_eq!(list_failed_checks(record), []);
}

#[test]
fn file_on_hold_must_be_neither_sent_nor_reported_as_held() {
    for (size, blocks_not_held, expected) in [
        (9, 1, &[][..]),
        (2, 1, &[Check::Hold]),
        (9, 0, &[Check::Hold]),
    ] {
        let mut record = build_record();
        *find_value(
            &mut record,
            "alice",
            "/command/answer/status/blocks_not_held",
        ) = json!(blocks_not_held);
        *record.last_mut().unwrap() =
            json!({"hold_audited": {"node": "alice", "versions": [["f.bin", size]]}});
        assert_eq!(list_failed_checks(record), expected);
    }
}

#[test]
fn preview_must_show_a_version_of_its_path() {
    let colour = json!(blake3::hash(b"f.bin 2").as_bytes()[..3]);
    for (path, colour, expected) in [
        ("f.bin", &colour, &[][..]),
        ("g.bin", &colour, &[Check::ValidContent]),
        ("f.bin", &json!([0, 0, 0]), &[Check::ValidContent]),
        ("f.bin", &Value::Null, &[Check::ValidContent]),
    ] {
        let mut record = build_record();
        record.push(build_command(
            "bob",
            &["preview", path],
            json!({"preview": colour}),
        ));
        assert_eq!(list_failed_checks(record), expected);
    }
}

#[test]
fn purged_blocks_on_a_disk_fail_the_purge() {
    let build_scan =
        |matches| vec![json!({"purge_scanned": {"node": "relay", "matches": matches}})];
    assert_eq!(list_failed_checks(build_scan(json!([]))), []);
    assert_eq!(
        list_failed_checks(build_scan(json!(["1.pack"]))),
        [Check::Purge]
    );
}

#[test]
fn command_may_fail_only_between_a_disk_error_and_the_next_power_loss() {
    let mut failure = build_command("bob", &["commit"], json!("none"));
    failure["command"]["exit"] = json!({"status": 1});
    let mut record = vec![json!({"disk_error": {"node": "bob"}}), failure.clone()];
    assert_eq!(list_failed_checks(record.clone()), []);
    record.extend([json!({"node_power_loss": {"node": "bob"}}), failure]);
    assert_eq!(list_failed_checks(record), [Check::NoManualStep]);
}

/// A tablet uploads a table with two rows twice and downloads it. Then the table is audited.
fn build_gateway_record() -> Vec<Value> {
    let payload = json!({"table": ["first", "second"]});
    let build_response = |node: &str, request: Value, status: u16, outcome: Value| json!({"client_response": {"client": "tablet", "node": node, "path": "t.csv", "request": request, "status": status, "outcome": outcome}});
    let build_upload = |is_edited| json!({"upload": {"payload": payload, "is_edited": is_edited}});
    vec![
        json!({"client_change": {"node": "alice", "payload": payload, "replaced": []}}),
        build_response("alice", build_upload(true), 204, json!("committed")),
        build_response("bob", build_upload(false), 204, json!("unchanged")),
        build_response("carol", json!({"download": payload}), 200, Value::Null),
        json!("clients_finished"),
        json!({"tables_audited": {"node": "alice", "tables": {"t.csv": ["first"], "t.from-tablet.csv": ["first", "second"]}}}),
    ]
}

#[test]
fn altered_answer_of_a_gateway_fails_its_check() {
    assert_eq!(list_failed_checks(build_gateway_record()), []);
    let (status, rows) = ("/client_response/status", "/tables_audited/tables/t.csv");
    let cases = [
        (Check::Gateway, "alice", status, Value::Null),
        (Check::Gateway, "alice", status, json!(409)),
        (Check::Gateway, "carol", status, json!(500)),
        (
            Check::Gateway,
            "bob",
            "/client_response/outcome",
            json!("committed"),
        ),
        (
            Check::ValidContent,
            "carol",
            "/client_response/request/download/table",
            Value::Null,
        ),
        (
            Check::ValidContent,
            "alice",
            rows,
            json!(["first", "first"]),
        ),
        (Check::ValidContent, "alice", rows, json!(["unwritten"])),
        (
            Check::NoLostEdit,
            "alice",
            "/tables_audited/tables",
            json!({"t.csv": ["first"], "other.csv": ["second"]}),
        ),
    ];
    for (expected, node, pointer, value) in cases {
        let mut record = build_gateway_record();
        *find_value(&mut record, node, pointer) = value;
        assert_eq!(list_failed_checks(record), [expected], "{node} {pointer}");
    }
}

#[test]
fn acknowledged_upload_must_stay_in_the_history() {
    for (status, expected) in [(Value::Null, vec![]), (json!(201), vec![Check::Saved])] {
        let request =
            json!({"upload": {"payload": {"file": {"valid": ["f.bin", 1]}}, "is_edited": true}});
        let record = vec![
            json!({"client_response": {"client": "tablet", "node": "bob", "path": "f.bin", "request": request, "status": status, "outcome": "committed"}}),
            build_command("bob", &["log"], json!({"log": {}})),
        ];
        assert_eq!(list_failed_checks(record), expected);
    }
}
