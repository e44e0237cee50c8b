//! Edits that a device committed as deltas of content whose purge it did not know of.

use super::*;

struct Team {
    environment: Environment,
    relay: Relay,
    admin: Device,
    author: Device,
    other: Device,
    recovery_home: String,
    /// The content of `data.bin`, and samples of its ciphertext.
    content: Vec<u8>,
    samples: HashSet<Vec<u8>>,
}

impl Team {
    /// Shares `data.bin` of `size` bytes, with one earlier version.
    fn new(size: usize, relay_arguments: &[&str]) -> Self {
        let environment = Environment::new();
        let relay = environment.start_relay_with("relay", relay_arguments);
        let ([admin, author, other], recovery_home) =
            create_recoverable_team(&environment, &relay, ["admin", "author", "other"]);
        let content = generate_bytes(1, size);
        admin.write_file("data.bin", &content);
        sync_all(&[&admin, &author, &other]);
        let samples = sample_packs(&relay);
        Self {
            environment,
            relay,
            admin,
            author,
            other,
            recovery_home,
            content,
            samples,
        }
    }

    /// Returns the content with a byte inserted every 4,000 bytes from `offset`, so that it shares no block with it.
    fn edit_content(&self, offset: usize) -> Vec<u8> {
        let mut edited = self.content.clone();
        // In ascending order, the insertions would leave an unedited tail that can be a whole sampled block.
        for index in (offset..edited.len()).step_by(4000).rev() {
            edited.insert(index, 0);
        }
        edited
    }

    fn commit_edit(&self, offset: usize) -> String {
        self.author
            .write_file("data.bin", self.edit_content(offset));
        self.author.commit()
    }

    fn purge_file(&self) {
        (self.admin).run_ok(&["purge", "data.bin", "--recovery-home", &self.recovery_home]);
        self.admin.run_ok(&["sync"]);
    }

    fn add_device(&self, name: &str, role: &str) -> Device {
        add_device(&self.environment, &self.admin, &self.relay, name, role)
    }

    fn start_mirror(&self) -> Relay {
        let mirror = (self.environment).start_relay_with("mirror", &["--mirror", &self.relay.url]);
        wait_until("the mirror has the content", || {
            contains_sample(&mirror.data_directory, &self.samples)
        });
        mirror
    }

    /// Purges the file on the admin's device, which only gives a bundle to `carrier`.
    fn purge_file_offline(&self, carrier: &Device) {
        (self.admin).run_ok(&["purge", "data.bin", "--recovery-home", &self.recovery_home]);
        carry_bundle(&self.environment, &self.admin, carrier);
    }

    /// Requires that `devices` lack the purged content, and report the purge as complete.
    #[track_caller]
    fn assert_erased(&self, devices: &[&Device]) {
        for device in devices {
            assert!(
                !contains_sample(&device.home, &self.samples),
                "{}",
                device.name
            );
            assert_eq!(list_blockers(device), [""; 0], "{}", device.name);
        }
    }

    /// Requires that no disk has the purged content, and that every device has only `expected` as `path`.
    #[track_caller]
    fn assert_delivered(&self, path: &str, expected: &[u8]) -> Device {
        sync_all(&[&self.admin, &self.other]);
        wait_until_erased(&self.relay, &self.samples);
        let reader = add_reader(&self.environment, &self.admin, &self.relay);
        for device in [&self.author, &self.admin, &self.other, &reader] {
            self.assert_erased(&[device]);
            assert_eq!(
                Vec::from_iter(device.read_files().into_keys()),
                [path],
                "{}",
                device.name
            );
            assert!(
                device.read_file(path).unwrap() == expected,
                "{}",
                device.name
            );
            // The edit is concurrent with the purge's deletion, which the status reports.
            let status = device.get_status();
            assert_eq!(
                status["problems"].as_array().unwrap().len(),
                status["deletion_conflicts"].as_array().unwrap().len(),
                "{status}"
            );
            device.run_ok(&["verify"]);
        }
        reader
    }
}

/// Returns the operations of the versions that `device` reports as keeping a purge incomplete.
fn list_blockers(device: &Device) -> Vec<String> {
    let result = device.run_json(&["release", "list"]);
    (result["purge_blockers"].as_array().unwrap().iter())
        .map(|blocker| blocker["operation"].as_str().unwrap().to_owned())
        .collect()
}

/// Returns the contents of all versions of `data.bin` that `device` can fetch.
fn read_versions(device: &Device) -> HashSet<Vec<u8>> {
    let log = device.run_json(&["log", "data.bin"]);
    let read_all = || {
        let ids = log["operations"].as_array().unwrap().iter();
        ids.map(|operation| {
            device.run(&["cat", "data.bin", "--at", operation["id"].as_str().unwrap()])
        })
        .filter(|output| output.exit_status == Some(0))
        .map(|output| output.stdout)
        .collect()
    };
    read_all();
    device.run_ok(&["sync"]);
    read_all()
}

#[test]
fn returning_device_delivers_each_version_in_one_sync_without_the_purged_base() {
    for size in [40_000, 3_000_000] {
        let team = Team::new(size, &[]);
        let mirror = team.start_mirror();
        let offsets = [100, 200, 300];
        offsets
            .iter()
            .for_each(|offset| _ = team.commit_edit(*offset));
        team.purge_file();
        wait_until_erased(&team.relay, &team.samples);
        team.author.run_ok(&["sync"]);
        assert!(!contains_sample(&team.relay.data_directory, &team.samples));
        let reader = team.assert_delivered("data.bin", &team.edit_content(300));
        wait_until_erased(&mirror, &team.samples);
        assert!(read_versions(&reader) == offsets.map(|offset| team.edit_content(offset)).into());
    }
}

#[test]
fn relay_declines_the_purged_base_from_a_device_that_cannot_replace_its_delta() {
    for size in [40_000, 3_000_000] {
        let team = Team::new(size, &[]);
        let carrier = team.add_device("carrier", "reader");
        let versions = Vec::from_iter((0..8).map(|index| team.commit_edit(100 + index)));
        // A reader carries the deltas, and their author stays offline.
        carry_bundle(&team.environment, &team.author, &carrier);
        team.purge_file();
        wait_until_erased(&team.relay, &team.samples);
        carrier.run(&["sync"]);
        assert!(!contains_sample(&team.relay.data_directory, &team.samples));
        assert!(carrier.read_file("data.bin").unwrap() == team.edit_content(107));
        assert_ne!(carrier.get_status()["blocks_not_held"], 0);
        team.admin.run(&["sync"]);
        for device in [&carrier, &team.admin] {
            assert!(
                list_blockers(device).contains(&versions[7]),
                "{}",
                device.name
            );
        }

        team.author.run_ok(&["sync"]);
        // It may offer the deltas once more before it has read their replacement.
        carrier.run(&["sync"]);
        team.assert_erased(&[&carrier]);
        team.assert_delivered("data.bin", &team.edit_content(107));
    }
}

#[test]
fn delta_that_reached_the_relay_before_the_purge_is_replaced_by_a_daemon() {
    let team = Team::new(SIZE, &[]);
    team.commit_edit(100);
    sync_all(&[&team.author, &team.other]);
    let _daemon = team.author.start_daemon(&[]);
    team.purge_file();
    wait_until_erased(&team.relay, &team.samples);
    wait_until("the daemon has erased the base", || {
        !contains_sample(&team.author.home, &team.samples)
    });
    team.assert_delivered("data.bin", &team.edit_content(100));
}

#[test]
fn renamed_delta_of_an_unapproved_purge_is_replaced_and_its_base_waits_for_the_approval() {
    let team = Team::new(SIZE, &["--release-grace", "1"]);
    team.commit_edit(100);
    team.author.remove_file("data.bin");
    team.author
        .write_file("renamed.bin", team.edit_content(200));
    team.author.commit();
    team.admin.run_ok(&["purge", "data.bin"]);
    sync_all(&[&team.admin, &team.author, &team.other]);
    wait_until_erased(&team.relay, &team.samples);
    for device in [&team.author, &team.other] {
        assert!(contains_sample(&device.home, &team.samples));
        device.run_ok(&["release", "approve", "--all"]);
    }
    let reader = team.assert_delivered("renamed.bin", &team.edit_content(200));
    assert!(read_versions(&reader).contains(&team.edit_content(100)));
}

#[test]
fn edit_after_the_purge_has_arrived_is_no_delta_of_it() {
    let team = Team::new(SIZE, &["--release-grace", "1"]);
    team.admin.run_ok(&["purge", "data.bin"]);
    team.admin.run_ok(&["sync"]);
    let bundle = team.environment.get_path("purge.bundle");
    (team.admin).run_ok(&["bundle", "create", bundle.to_str().unwrap()]);
    team.author.write_file("data.bin", team.edit_content(100));
    team.author
        .run(&["bundle", "apply", bundle.to_str().unwrap()]);
    for device in [&team.author, &team.other] {
        device.run_ok(&["sync"]);
        device.run_ok(&["release", "approve", "--all"]);
    }
    team.assert_delivered("data.bin", &team.edit_content(100));
}

#[test]
fn compacted_author_replaces_its_delta_from_the_working_file() {
    let team = Team::new(3_000_000, &[]);
    team.commit_edit(100);
    team.author.run_ok(&["sync"]);
    team.author.run_ok(&["compact"]);
    team.purge_file();
    team.author.run_ok(&["sync"]);
    team.assert_delivered("data.bin", &team.edit_content(100));
}

#[test]
#[cfg(target_os = "linux")]
fn purge_removes_the_hard_link_of_an_unread_update() {
    let team = Team::new(SIZE, &[]);
    team.other.read_files();
    team.commit_edit(100);
    sync_all(&[&team.author, &team.admin, &team.other]);
    let link_directory = team.other.directory.join(".gannet/unread");
    assert_eq!(fs::read_dir(&link_directory).unwrap().count(), 1);
    team.purge_file();
    team.other.run_ok(&["sync"]);
    let samples = HashSet::from([team.edit_content(100)[..SAMPLE_LENGTH].to_vec()]);
    assert!(contains_sample(&team.author.directory, &samples));
    assert!(!contains_sample(&team.other.directory, &samples));
}

#[test]
fn admin_replaces_the_deltas_of_an_author_that_never_returns() {
    for (path, is_selected) in [("data.bin", true), ("renamed.bin", false)] {
        let team = Team::new(SIZE, &[]);
        team.commit_edit(100);
        team.author.remove_file("data.bin");
        team.author.write_file(path, team.edit_content(200));
        sync_all(&[&team.author, &team.other]);
        if !is_selected {
            team.admin.run_ok(&["unpin", path]);
        }
        team.purge_file();
        team.other.run_ok(&["sync"]);
        wait_until_erased(&team.relay, &team.samples);
        let reader = add_reader(&team.environment, &team.admin, &team.relay);
        assert!(reader.read_file(path).unwrap() == team.edit_content(200));
        let versions = read_versions(&reader);
        assert!(versions.contains(&team.edit_content(100)) && !versions.contains(&team.content));

        team.assert_erased(&[&team.admin, &team.other]);
        assert!(team.other.read_file(path).unwrap() == team.edit_content(200));
    }
}

#[test]
fn returning_author_ends_the_purge_of_its_delta_without_an_approval() {
    let team = Team::new(SIZE, &[]);
    team.commit_edit(100);
    sync_all(&[&team.author, &team.other]);
    team.purge_file();
    wait_until_erased(&team.relay, &team.samples);
    team.author.run_ok(&["sync"]);
    team.assert_delivered("data.bin", &team.edit_content(100));
}

#[test]
fn admin_replaces_a_rebased_delta_that_has_purged_chunks() {
    let team = Team::new(6_000_000, &["--release-grace", "1"]);
    // Without its second half, the file is too small for its base. The rest loses a tenth of each chunk.
    let kept_parts = team.content[..3_000_000].chunks(20_000);
    let edited = Vec::from_iter(kept_parts.flat_map(|part| part[2000..].to_vec()));
    team.author.write_file("data.bin", &edited);
    team.author.commit();
    team.purge_file();
    wait_until_erased(&team.relay, &team.samples);
    team.author.run_ok(&["sync"]);
    assert!(contains_sample(&team.relay.data_directory, &team.samples));

    (team.admin.run_ok(&["sync"])).assert_stderr_contains("gannet release approve");
    for device in [&team.admin, &team.author, &team.other] {
        device.run_ok(&["sync"]);
        device.run_ok(&["release", "approve", "--all"]);
    }
    team.assert_delivered("data.bin", &edited);
}

#[test]
fn edits_that_follow_a_purge_are_not_replaced() {
    let team = Team::new(SIZE, &[]);
    team.purge_file();
    team.author.run_ok(&["sync"]);
    team.admin.run_ok(&["unpin", "data.bin"]);
    for offset in [100, 200] {
        team.commit_edit(offset);
    }
    sync_all(&[&team.author, &team.admin]);
    assert!(team.admin.export_history() == team.author.export_history());
    assert_eq!(team.author.get_status()["releases_pending"], 0);
    team.admin.run(&["cat", "data.bin"]).assert_status(3);
}

#[test]
fn any_writer_replaces_a_delta_whose_author_and_purger_never_return() {
    for is_on_relay in [true, false] {
        let team = Team::new(SIZE, &[]);
        let (mirror, reader) = (team.start_mirror(), team.add_device("reader", "reader"));
        let original = team.commit_edit(100);
        team.commit_edit(200);
        match is_on_relay {
            true => sync_all(&[&team.author, &team.other, &reader]),
            false => carry_bundle(&team.environment, &team.author, &team.other),
        }
        team.purge_file_offline(&team.other);
        sync_all(&[&team.other, &reader]);
        wait_until_erased(&team.relay, &team.samples);
        wait_until_erased(&mirror, &team.samples);
        team.assert_erased(&[&team.other, &reader]);
        assert!(reader.read_file("data.bin").unwrap() == team.edit_content(200));
        assert!(
            read_versions(&reader) == [100, 200].map(|offset| team.edit_content(offset)).into()
        );
        (reader.run(&["cat", "data.bin", "--at", &original])).assert_stderr_contains("purged");
    }
}

#[test]
fn any_admin_fetches_and_replaces_a_delta_that_only_the_relay_holds() {
    let team = Team::new(SIZE, &[]);
    let second_admin = team.add_device("second", "admin");
    team.commit_edit(100);
    team.author.remove_file("data.bin");
    team.author.run_ok(&["sync"]);
    team.purge_file_offline(&second_admin);
    second_admin.run_ok(&["sync"]);
    wait_until_erased(&team.relay, &team.samples);
    team.assert_erased(&[&second_admin]);
    assert!(read_versions(&second_admin) == [team.edit_content(100)].into());
}

#[test]
fn excluded_delta_loses_its_purged_base_and_returns_with_a_wider_cutoff() {
    let team = Team::new(SIZE, &[]);
    let (mirror, reader) = (team.start_mirror(), team.add_device("reader", "reader"));
    team.commit_edit(100);
    sync_all(&[&team.author, &team.other, &reader]);
    let removal = ["member", "remove", &team.author.get_key()];
    team.admin.run_ok(&removal);
    team.purge_file();
    let devices = [&team.admin, &team.other, &reader];
    sync_all(&devices);
    wait_until_erased(&team.relay, &team.samples);
    wait_until_erased(&mirror, &team.samples);
    team.assert_erased(&devices);
    assert!(devices.iter().all(|device| device.read_files().is_empty()));
    assert_eq!(
        team.admin.run_json(&["release", "list"])["edited_paths"],
        json!(["data.bin"])
    );

    (team.admin).run_ok(&[&removal[..], &["--widen-cutoff"]].concat());
    sync_all(&devices);
    for device in devices {
        assert!(device.read_file("data.bin").unwrap() == team.edit_content(100));
    }
    team.assert_erased(&devices);
}

#[test]
fn concurrent_rename_is_reported_until_its_path_is_purged() {
    let team = Team::new(SIZE, &[]);
    team.author.remove_file("data.bin");
    team.author.write_file("renamed.bin", &team.content);
    let rename = team.author.commit();
    team.purge_file();
    sync_all(&[&team.author, &team.admin]);
    assert_eq!(list_blockers(&team.admin), [rename]);
    let problem = &team.admin.get_status()["problems"][0];
    assert_eq!(
        (&problem["kind"], &problem["files"][0]["path"]),
        (&json!("incomplete_purge"), &json!("renamed.bin"))
    );

    (team.admin).run_ok(&[
        "purge",
        "renamed.bin",
        "--recovery-home",
        &team.recovery_home,
    ]);
    sync_all(&[&team.admin, &team.author]);
    wait_until_erased(&team.relay, &team.samples);
    team.assert_erased(&[&team.admin, &team.author]);

    // A device that knows of the purge may add the content again.
    team.author.write_file("data.bin", &team.content);
    sync_all(&[&team.author, &team.admin]);
    assert_safe(&team.admin);
}

#[test]
fn delta_of_an_interrupted_commit_keeps_no_purged_content() {
    let team = Team::new(300_000, &[]);
    {
        // A commit that is killed before its operation is written leaves the same state.
        let device = gannet::Device::open(&team.author.home).unwrap();
        let repository = device.list_repositories().unwrap().remove(0);
        let base = repository
            .get_tree()
            .unwrap()
            .list_files(None)
            .unwrap()
            .remove(0);
        let epoch_key = repository.lock().unwrap().get_epoch_key().unwrap();
        let importer = gannet::content::Importer::new(&repository, &epoch_key).unwrap();
        let previous = Some((&base.content, base.size));
        (importer.import_version(&mut &team.edit_content(100)[..], previous)).unwrap();
        importer.flush().unwrap();
    }
    assert_ne!(team.author.get_status()["blocks_not_held"], 0);
    team.author.run_ok(&["sync"]);
    team.purge_file();
    sync_all(&[&team.author, &team.other]);
    team.assert_erased(&[&team.author, &team.admin, &team.other]);
    wait_until_erased(&team.relay, &team.samples);

    // The next purge must not turn the erased delta into a lost root.
    team.admin.write_file("data.bin", generate_bytes(2, 10_000));
    team.admin.commit();
    team.purge_file();
    team.author.run_ok(&["sync"]);
    team.author.run_ok(&["verify"]);
    assert_eq!(team.author.get_status()["verdict"], "safe");
}
