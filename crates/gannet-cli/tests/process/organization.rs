//! Organizations: import, role changes, removal, further admins, adoption and key rotation.

mod corrections;
mod damaged_files;

use serde_json::{Value, json};

use crate::harness::{Device, Environment, Relay};

const PEOPLE: &str = "\u{feff}Person,Devices,Group,Repository,Role\r
,,Crew,birds; seals,writer\r
Bob,2,crew,,\r
\"Carol, C.\",,,birds,Reader\r
";

fn create_organization(environment: &Environment, relay: &Relay) -> Device {
    let admin = environment.create_device("admin");
    admin.run_ok(&[
        "organization",
        "create",
        "coop",
        "--relay",
        &relay.url,
        "--key-home",
        "../../key-0",
        "--member-name",
        "founder",
    ]);
    admin
}

fn import_text(admin: &Device, text: &str) -> Value {
    import_with_options(admin, text, &[])
}

fn import_with_options(admin: &Device, text: &str, options: &[&str]) -> Value {
    admin.run_ok(&["sync", "--all"]);
    let output = admin
        .run_with_input(
            &[&["organization", "import", "-", "--json"], options].concat(),
            text,
        )
        .assert_status(0);
    admin.run_ok(&["sync", "--all"]);
    output.parse_json()
}

fn join_all<const N: usize>(
    environment: &Environment,
    report: &Value,
    names: [&str; N],
) -> [Device; N] {
    assert_eq!(report["invitations"].as_array().unwrap().len(), N);
    std::array::from_fn(|index| {
        let device = environment.create_device(names[index]);
        device.run_ok(&[
            "join",
            report["invitations"][index]["invitation"].as_str().unwrap(),
        ]);
        device
    })
}

/// Returns the role of `device` in `repository` after a sync, or null if the relay refuses it.
fn sync_role(device: &Device, repository: &str) -> Value {
    let result = device
        .run(&["--repository", repository, "sync", "--json"])
        .parse_json();
    match result["errors"] == json!([]) {
        true => device.run_json(&["--repository", repository, "status"])["role"].clone(),
        false => Value::Null,
    }
}

#[test]
fn csv_file_provisions_devices_changes_roles_and_removes_people() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let admin = create_organization(&environment, &relay);
    admin
        .run_with_input(
            &["organization", "import", "-"],
            format!("{PEOPLE}Dave,,,birds,none"),
        )
        .assert_status(1)
        .assert_stderr_contains("line 5");
    admin
        .run_with_input(&["organization", "import", "-", "--dry-run"], PEOPLE)
        .assert_status(0);
    let report = import_text(&admin, PEOPLE);
    assert_eq!(report["created_repositories"], json!(["birds", "seals"]));
    assert_eq!(report["invitations"][2]["person"], "Carol, C.");
    let repeated = import_text(&admin, PEOPLE);
    assert_eq!(
        (&repeated["grant_count"], &repeated["invitations"]),
        (&json!(0), &report["invitations"])
    );
    import_text(&admin, "group,repository,role\ncrew,whales,writer");

    let [laptop, tablet, carol] = join_all(&environment, &report, ["laptop", "tablet", "carol"]);
    assert_eq!(
        [sync_role(&tablet, "whales"), sync_role(&carol, "birds")],
        ["writer", "reader"]
    );
    laptop.write_file("birds/counts.csv", "12");
    laptop.run_ok(&["sync", "--all"]);
    import_text(
        &admin,
        "person,repository,role\nbob,birds,reader\n\"carol, c.\",birds,writer",
    );
    assert_eq!(
        [sync_role(&laptop, "birds"), sync_role(&carol, "birds")],
        ["reader", "writer"]
    );
    assert_eq!(carol.read_text("birds/counts.csv").unwrap(), "12");

    admin.run_ok(&["member", "remove", &laptop.get_key(), "--all"]);
    let report = import_text(&admin, "group,repository,role\ncrew,otters,writer");
    assert_eq!(
        (
            &report["grant_count"],
            &report["closed_devices"][0]["device"]
        ),
        (&json!(1), &json!("1"))
    );

    import_text(&admin, "person,group,role\nbob,crew,none");
    assert_eq!(
        [sync_role(&tablet, "birds"), sync_role(&tablet, "seals")],
        [json!("reader"), Value::Null]
    );
    admin.run_ok(&["organization", "remove", "BOB"]);
    admin.run_ok(&["sync", "--all"]);
    assert_eq!(
        [sync_role(&tablet, "birds"), sync_role(&carol, "birds")],
        [Value::Null, json!("writer")]
    );
}

#[test]
fn adoption_without_the_recovery_key_names_its_option() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let founder = create_organization(&environment, &relay);
    let recovery = environment.create_device("recovery");
    founder.run_ok(&["init", "seals", "--recovery-key", &recovery.get_key()]);
    (founder.run(&["organization", "adopt", "seals"]))
        .assert_status(1)
        .assert_stderr_contains("--recovery-home");
    let home = recovery.home.to_str().unwrap();
    founder.run_ok(&["organization", "adopt", "seals", "--recovery-home", home]);
}

#[test]
fn creator_leaves_after_a_rotation_and_the_former_key_has_no_power() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let founder = create_organization(&environment, &relay);
    founder.run_ok(&["init", "seals", "--relay", &relay.url]);
    founder
        .run_with_input(&["organization", "import", "-"], PEOPLE)
        .assert_status(1)
        .assert_stderr_contains("not adopted");
    founder.run_ok(&["organization", "adopt", "seals"]);
    let [laptop, ..] = join_all(
        &environment,
        &import_text(&founder, PEOPLE),
        ["laptop", "tablet", "carol"],
    );
    let successor = environment.create_device("successor");
    let link = founder.run_json(&["invite", "create", "organization:coop", "--role", "admin"]);
    founder.run_ok(&["sync", "--all"]);
    successor.run_ok(&["join", link["invitation"].as_str().unwrap(), "--bare"]);
    founder.run_ok(&["sync", "--all"]);
    founder.run_ok(&["organization", "reconcile"]);
    founder.run_ok(&["sync", "--all"]);
    assert_eq!(
        successor.run_json(&["discover"])["repositories"]
            .as_array()
            .unwrap()
            .len(),
        2
    );

    for key_home in ["../../key-1", "../../key-2", "../../key-2"] {
        successor.run_ok(&[
            "organization",
            "rotate",
            "--succession-key",
            "../../key-0.succession.key",
            "--key-home",
            key_home,
        ]);
    }
    let remove_with = |device: &Device, removed: &Device, key_home| {
        device.run(&[
            "member",
            "remove",
            &removed.get_key(),
            "--all",
            "--recovery-home",
            key_home,
        ])
    };
    remove_with(&successor, &founder, "../../key-1").assert_status(1);
    remove_with(&successor, &founder, "../../key-2").assert_status(0);
    // The founder has not received the rotation, and forks the history with the first key.
    remove_with(&founder, &successor, "../../key-0").assert_status(0);
    for name in ["birds", "seals"] {
        founder.run_ok(&[
            "--repository",
            name,
            "bundle",
            "create",
            "../../fork.bundle",
        ]);
        successor.run_ok(&["--repository", name, "bundle", "apply", "../../fork.bundle"]);
        let roles = [&successor, &laptop, &founder].map(|device| sync_role(device, name));
        assert_eq!(roles, [json!("admin"), json!("writer"), Value::Null]);
    }
}

#[test]
fn removed_admin_cannot_use_the_open_invitations_of_the_directory() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let founder = create_organization(&environment, &relay);
    let [admin, laptop, outsider] =
        ["second", "laptop", "outsider"].map(|name| environment.create_device(name));
    founder.run_ok(&[
        "--repository",
        "organization:coop",
        "member",
        "add",
        &admin.get_key(),
        "--role",
        "admin",
    ]);
    let report = import_text(&founder, PEOPLE);
    let get_link = |index: usize| report["invitations"][index]["invitation"].as_str().unwrap();
    laptop.run_ok(&["join", get_link(0)]);
    founder.run_ok(&["sync", "--all"]);
    founder
        .run_ok(&["member", "remove", &admin.get_key(), "--all"])
        .assert_stderr_contains("revoked 2 open invitations");
    founder.run_ok(&["sync", "--all"]);
    outsider.run(&["join", get_link(1)]).assert_status(1);
    assert_eq!(sync_role(&laptop, "birds"), "writer");
}

#[test]
fn import_prints_no_link_of_a_removed_person() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let admin = create_organization(&environment, &relay);
    let report = import_text(&admin, PEOPLE);
    admin.run_ok(&["organization", "remove", "Bob"]);
    assert_eq!(
        import_text(&admin, PEOPLE)["invitations"],
        json!([report["invitations"][2]])
    );
}

#[test]
fn no_secret_reaches_the_files_of_a_repository() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let admin = create_organization(&environment, &relay);
    admin.run_ok(&["init", "--relay", &relay.url]);
    for arguments in [
        &["invite", "create", "--qr-code", "link.svg"][..],
        &["device", "link", "--qr-code", "link.svg"],
        &["organization", "import", "-", "--output", "links.csv"],
        &[
            "organization",
            "create",
            "other",
            "--relay",
            &relay.url,
            "--key-home",
            "../../other",
            "--succession-key",
            "secret",
        ],
    ] {
        admin
            .run(arguments)
            .assert_status(1)
            .assert_stderr_contains("would hold a secret");
    }
    assert_eq!(
        admin.run_json(&["invite", "list"])["invitations"],
        json!([])
    );
    let key = std::fs::read(admin.directory.join("../../key-0.succession.key")).unwrap();
    admin.write_file("succession.key", key);
    admin.run_ok(&["sync"]);
    assert_eq!(admin.run_json(&["ls"])["files"], json!([]));
}

#[test]
fn removal_of_a_person_names_the_unlisted_members_that_it_added() {
    let environment = Environment::new();
    let relay = environment.start_relay("relay");
    let admin = create_organization(&environment, &relay);
    let report = import_text(&admin, "person,repository,role\nCarol,birds,admin");
    let [carol] = join_all(&environment, &report, ["carol"]);
    let key = environment.create_device("guest").get_key();
    carol.run_ok(&[
        "--repository",
        "birds",
        "member",
        "add",
        &key,
        "--name",
        "guest",
    ]);
    for device in [&carol, &admin] {
        device.run_ok(&["sync", "--all"]);
    }
    admin
        .run_ok(&["organization", "remove", "Carol"])
        .assert_stderr_contains("guest (");
}
