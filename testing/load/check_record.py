"""Usage: python3 check_record.py RECORD.jsonl... [--self-test]

Checks records of cluster_load.py against the promises, and exits 1 after a violation.
--self-test corrupts the first record once per rule, and exits 1 unless that rule then reports more violations.
"""

import collections
import json
import re
import sys

RELAY_LOSSES = ("relay_wipe", "relay_restore", "volume")
ERROR_CODES = {"usage", "incomplete", "not_found", "not_permitted", "invalid_input", "damaged", "storage", "failed"}


def list_versions(files):
    return {(re.sub(r"\.conflict-[^./]*", "", path), digest) for path, digest in files.items() if not path.endswith((".csv", ".db"))}


def collect_tokens(state):
    return {token for tokens in state["tokens"].values() for token in tokens}


def check_record(events):
    violations, counts, by_kind = collections.defaultdict(list), collections.Counter(), collections.defaultdict(list)
    for event in events:
        by_kind[event["kind"]].append(event)
    features = set(by_kind["start"][0]["options"]["features"].split(","))

    def require(rule, condition, detail):
        counts[rule] += 1
        if not condition:
            violations[rule].append(detail)

    def has_fault(names, begin, end, node=None):
        return any(
            fault["fault"] in names and fault["begin"] <= end and fault["end"] >= begin and node in (None, fault["node"])
            for fault in by_kind["fault"]
        )

    require("harness", by_kind["end"] and not by_kind["harness_error"], by_kind["harness_error"][:1])
    require("DA-1 RE-1 no crash or hang", not by_kind["crash"] + by_kind["hang"], by_kind["crash"] + by_kind["hang"])
    written_digests = {event["digest"] for event in by_kind["content"] + by_kind["edit"]}
    for request in by_kind["request"]:
        command, code, output = request["arguments"][0], request["code"], request["output"] or {}
        label = f"{request['node']} {' '.join(request['arguments'])[:50]} at {request['begin']}: exit {code} {str(output.get('error') or request['stderr'])[:260]}"
        if code in (-9, 127) and request["fault"]:
            continue
        require("ST-5 exit status is 0, 1 or 3", code in (0, 1, 3), label)
        if command == "cat":
            require(
                "ST-7 BR-7 DL-1 DL-3 cat",
                output["length"] == 0 if code else output["digest"] in written_digests or request["arguments"][1].endswith(".db"),
                label,
            )
        elif command != "export-history":
            require("ST-6 JSON", request["output"] is not None and (code == 0 or output.get("error", {}).get("code") in ERROR_CODES), label)
            require("HI-7 no honest ban", not output.get("banned_peers"), label)
        if request.get("is_cut"):
            require(
                "NE-3 ST-10 cut sync exits 3",
                (code == 3 or "roles" in features) and code != 0 and request["end"] - request["begin"] < 15,
                label,
            )
        if command in ("sync", "commit", "status", "verify", "ls", "log") and not request["fault"] and request["node"][0] == "d":
            is_refused = re.search("not a member|role|reader|does not have|not hold this", label) and (
                "roles" in features or features & {*RELAY_LOSSES, "leave"}
            )
            require("BR-4 HI-1 DA-2 LI-4 no error without a fault", code != 1 or is_refused, label)
    for read in by_kind["read"] + by_kind["final"] + by_kind["audit"]:
        unknown = [path for path, digest in read["files"].items() if digest not in written_digests and not path.endswith((".csv", ".db"))]
        require("BR-7 WD-2 WD-7 whole files", not unknown, f"{read.get('node')} at {read['end']}: {unknown}")

    # Overwriting a compacted file, also after uncommitted appends, leaves its previous version only on the relay.
    overwritten, committed = {edit["overwrites"] for edit in by_kind["edit"]}, {version["digest"] for version in by_kind["version"]}
    for edit in reversed(by_kind["edit"]):
        if edit["digest"] in overwritten and edit["digest"] not in committed:
            overwritten.add(edit.get("extends"))

    def is_exempt(version, audit):
        return (
            any(
                release["path"] in (None, version["path"]) or "purge" in features
                for release in by_kind["release"]
                if release["end"] < audit["end"]
            )
            or has_fault(["home_restore"], version["begin"], audit["end"], version["node"])
            or (version["digest"] in overwritten and has_fault(RELAY_LOSSES, version["begin"], audit["end"]))
        )

    for audit in by_kind["audit"]:
        for version in by_kind["version"]:
            key = version["operation"] + version["path"]
            label = f"{audit['phase']} audit at {audit['begin']}: {version['node']} {version['path']} {version['operation'][:8]} of {version['end']}"
            if key not in audit["digests"] or has_fault(["home_restore"], version["begin"], audit["end"], version["node"]):
                continue
            if audit["phase"] == "load":
                claims = [
                    claim
                    for claim in by_kind["claim"]
                    if claim["node"] == version["node"] and version["end"] < claim["begin"] and claim["end"] < audit["begin"]
                ]
                if not claims or has_fault(RELAY_LOSSES, claims[-1]["begin"], audit["end"]) or audit["code"]:
                    continue
            rule = {
                "load": "BR-3 ST-1 ST-3 ST-4 RE-1 held",
                "settled": "BR-2 HI-1 RE-4 RE-11 versions survive",
                "refilled": "BR-8 CU-1 CU-2 CU-3 CU-5 RE-12 versions survive a wipe",
            }[audit["phase"]]
            require(
                rule,
                version["operation"] in audit["operations"]
                and (audit["digests"][key] == version["digest"] or is_exempt(version, audit) or "roles" in features),
                label,
            )
            for release in by_kind["release"] if audit["phase"] != "load" else []:
                is_unique = len({edit["path"] for edit in by_kind["edit"] if edit["digest"] == version["digest"]}) == 1
                if (
                    release["is_done"]
                    and not release["keeps_current"]
                    and (release["path"], release["node"]) == (version["path"], version["node"])
                    and version["end"] < release["end"]
                    and version["size"] > 4096
                    and is_unique
                    and "restore" not in features
                ):
                    require("PU-1 PU-8 purged version is erased", audit["digests"][key] is None, label)

    dropped = {token for edit in by_kind["edit"] for token in edit["dropped"]}
    # A daemon can update the file between the load's read and its `restore`, `resolve` or `purge`.
    for command in (edit for edit in by_kind["edit"] if edit.get("is_beside_daemon")):
        dropped |= {
            token
            for edit in by_kind["edit"]
            if edit["path"] == command["path"] and edit["end"] < command["end"] + 1
            for token in edit["added"]
        }
    origins = {token: edit for edit in reversed(by_kind["edit"]) for token in edit["added"]}
    for phase in ("settled", "refilled"):
        states = [state for state in by_kind["final"] if state["phase"] == phase]
        audits = [audit for audit in by_kind["audit"] if audit["phase"] == phase]
        if not states:
            continue
        require("BR-1 BR-5 BR-6 HI-2 SI-5 identical histories", len({state["history"] for state in states}) == 1, phase)
        require("MB-1 MB-9 identical members", all(state["members"] == states[0]["members"] for state in states), phase)
        for state in states + audits:
            label = f"{phase} {state.get('node', 'auditor')}"
            difference = list_versions(state["files"]) ^ list_versions(states[0]["files"])
            require("BR-1 WD-1 WD-16 ST-3 identical directories", not difference, f"{label}: {sorted(difference)[:4]}")
            lost = {
                token: (edit["path"], edit["end"])
                for token, edit in origins.items()
                if token not in dropped and token not in collect_tokens(state)
            }
            for rule, is_table in (
                ("WD-8 WD-11 WD-12 WD-13 MB-12 PU-4 PU-5 OF-3 no lost edit", False),
                ("MG-1 MG-2 WD-15 no lost row", True),
            ):
                selected = [item for item in lost.items() if item[1][0].endswith(".csv") == is_table]
                require(rule, not selected, f"{label}: {selected[:3]}")
            doubled = [path for path, tokens in state["tokens"].items() if path.endswith(".csv") and len(set(tokens)) < len(tokens)]
            require("MG-2 no doubled row", not doubled, f"{label}: {doubled}")
        for state in states:
            problems = [
                problem
                for problem in state["problems"]
                if problem[0] not in ("conflict", "new_member", "incomplete_purge", "excluded_by_removal")
            ]
            require(
                "ST-1 HI-5 syncing resolves every problem", not problems and state["verify"] == 0, f"{phase} {state['node']}: {problems}"
            )
            members = {key for key, _ in state["members"]}
            require(
                "MB-11 removed devices stay removed",
                "home_restore" in features or not any(removal["key"][:12] in members for removal in by_kind["removal"]),
                phase,
            )
    for holder in by_kind["sole_holder"]:
        audit = next(audit for audit in by_kind["audit"] if audit["phase"] == "sole_" + holder["node"])
        missing = list_versions(holder["files"]) - list_versions(audit["files"]) or collect_tokens(holder) - collect_tokens(audit)
        require("CU-4 CU-5 RE-12 one compacted device refills the relay", not missing, f"{holder['node']}: {sorted(missing)[:4]}")
    require("OF-2 OF-3 databases stay intact", not by_kind["database_error"], by_kind["database_error"][:1])
    for access in by_kind["removed_access"]:
        require("SE-3 relay refuses a removed device", access["code"] == 1 or "home_restore" in features, access)
    if by_kind["organization"]:
        require(
            "OR-1 OR-7 admins agree",
            by_kind["organization"][0]["people"] == by_kind["organization"][1]["people"],
            str(by_kind["organization"])[:500],
        )
    return violations, counts


def run_self_test(text):
    def update_events(events, kind, condition=lambda event: True, **fields):
        [event.update(fields) for event in events if event["kind"] == kind and condition(event)]

    def is_first_device(event):
        return event["node"] == "d0"

    mutations = [
        lambda events: events.extend([{"kind": "crash"}, {"kind": "database_error"}]),
        lambda events: update_events(events, "sole_holder", files={"a": "0"}),
        lambda events: update_events(events, "request", code=101, output={"length": 1, "banned_peers": [1]}),
        lambda events: update_events(events, "request", lambda event: event["arguments"][0] == "commit", code=1),
        lambda events: update_events(events, "read", files={"a": "0"}),
        lambda events: update_events(events, "audit", operations=[], tokens={}),
        lambda events: [event["digests"].update(dict.fromkeys(event["digests"], "0")) for event in events if event["kind"] == "audit"],
        lambda events: update_events(
            events,
            "final",
            is_first_device,
            history="0",
            files={},
            verify=1,
            tokens={"a.csv": ["x", "x"]},
            members=[[event["key"][:12], "reader"] for event in events if event["kind"] == "removal"],
        ),
        lambda events: update_events(events, "removed_access", code=0),
        lambda events: update_events(events, "organization", is_first_device, people=None),
    ]
    (baseline, counts), detected = check_record(list(map(json.loads, text.splitlines()))), set()
    for mutate in mutations:
        events = list(map(json.loads, text.splitlines()))
        mutate(events)
        detected |= {rule for rule, details in check_record(events)[0].items() if len(details) > len(baseline.get(rule, []))}
    undetected = sorted(set(counts) - detected - {"harness"})
    print(f"{len(detected)} rules failed on corrupted records; rules that did not: {undetected}")
    sys.exit(bool(undetected))


record_paths, totals, has_violation = [argument for argument in sys.argv[1:] if not argument.startswith("--")], collections.Counter(), False
if "--self-test" in sys.argv:
    run_self_test(open(record_paths[0]).read())
for record_path in record_paths:
    events = list(map(json.loads, open(record_path)))
    violations, counts = check_record(events)
    totals += counts + collections.Counter(
        event.get("fault") or event["kind"] for event in events if event["kind"] in ("request", "fault", "version", "audit")
    )
    has_violation |= bool(violations)
    for rule, details in violations.items():
        print(f"{record_path}: VIOLATION {rule}: {len(details)} of {counts[rule]}", *details[:2], sep="\n    ")
print(f"{len(record_paths)} records:", dict(totals))
sys.exit(has_violation)
