//! Devices and repositories on disk.

use std::{fs, thread};

use gannet::{
    ApplyItem, Cutoff, Device, DeviceSecret, Error, FileSource, InitOptions, LogEvent, LogOptions,
    RemovalOptions, TreePath,
};
use gannet_core::{Checkpoint, MemberState, PeerKey, Role, Write};
use gannet_transport::url::RemoteUrl;

use crate::home::{Home, create_item, list_files};

fn create_url(port: u16, pin: u8, query: &str) -> RemoteUrl {
    let mut url = RemoteUrl::new(
        ([127, 0, 0, 1], port).into(),
        crate::node::create_secret(pin).get_peer_key(),
    );
    url = format!("{url}{query}").parse().unwrap();
    url
}

#[test]
fn concurrent_first_uses_agree_on_one_private_key_file() {
    let directory = tempfile::tempdir().unwrap();
    let home = directory.path().join("new/home");
    let keys = thread::scope(|scope| {
        let threads =
            [(); 8].map(|()| scope.spawn(|| Device::open(&home).unwrap().get_key().unwrap()));
        threads.map(|thread| thread.join().unwrap())
    });
    assert!(keys.iter().all(|key| *key == keys[0]));
    #[cfg(unix)]
    {
        use std::os::unix::fs::PermissionsExt;
        let get_mode =
            |path: &std::path::Path| path.metadata().unwrap().permissions().mode() & 0o777;
        assert_eq!(
            (get_mode(&home), get_mode(&home.join("device.key"))),
            (0o700, 0o600)
        );
    }
}

#[test]
fn damaged_key_file_is_reported_and_kept() {
    let home = tempfile::tempdir().unwrap();
    fs::write(home.path().join("device.key"), "damaged").unwrap();
    assert!(matches!(
        Device::open(&home).unwrap().get_key(),
        Err(Error::Local(gannet::LocalError::InvalidSecretFile { .. }))
    ));
    assert_eq!(
        fs::read(home.path().join("device.key")).unwrap(),
        b"damaged"
    );
}

#[test]
fn concurrent_handles_extend_one_log_without_conflicts() {
    let home = Home::init_repository();
    thread::scope(|scope| {
        for number in 0..4 {
            let path = home.directory.path();
            scope.spawn(move || {
                let repository = Device::open(path)
                    .unwrap()
                    .find_repository("survey")
                    .unwrap();
                for round in 0..10 {
                    let items = (0..20)
                        .map(|index| create_item(&format!("{index}"), format!("{number} {round}")));
                    repository.apply(items.collect(), "").unwrap();
                    assert_eq!(repository.get_status().unwrap().conflicts, []);
                }
            });
        }
    });
    let state = home.repository.as_local().get_state().unwrap();
    assert_eq!(
        (
            state.get_branches().len(),
            state.get_totals().operation_count
        ),
        (1, 802)
    );
    assert_eq!(home.list_paths().len(), 20);
}

#[test]
fn repository_is_found_by_id_prefix_or_unambiguous_name() {
    let home = Home::init_repository();
    let (device, id) = (home.repository.get_device(), home.repository.get_id());
    for text in [
        id.to_string().to_uppercase(),
        format!("{id:.8}"),
        "survey".into(),
    ] {
        assert_eq!(device.find_repository(&text).unwrap().get_id(), id);
    }
    assert!(matches!(
        device.find_repository(""),
        Err(Error::Local(gannet::LocalError::UnknownRepository { .. }))
    ));
    device
        .init_repository(&InitOptions {
            name: "survey".into(),
            ..InitOptions::default()
        })
        .unwrap();
    assert!(matches!(
        device.find_repository("survey"),
        Err(Error::Local(gannet::LocalError::AmbiguousRepository { .. }))
    ));
}

#[test]
fn registry_edit_of_equal_size_is_seen_before_and_after_its_metadata_is_cached() {
    let home = Home::init_repository();
    let path = home.directory.path().join("repositories.json");
    let set_name = home.repository.update_config(|config| {
        config.name = "name-0".into();
        Ok(())
    });
    set_name.unwrap();
    for (index, delay_ms) in [0, 100, 0, 0].into_iter().enumerate() {
        std::thread::sleep(std::time::Duration::from_millis(delay_ms));
        let [expected, next] = [index, index + 1].map(|index| format!("name-{index}"));
        assert_eq!(home.repository.get_config().unwrap().name, expected);
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, text.replace(&expected, &next)).unwrap();
    }
}

#[test]
fn registry_keeps_tokens_and_tolerates_a_bom_and_crlf() {
    let mut home = Home::init_repository();
    let add_remote = |url, name| {
        home.repository
            .update_config(|config| Ok(config.add_remote(&url, name).map(drop)?))
    };
    add_remote(create_url(1, 1, "&token=secret"), Some("relay")).unwrap();
    add_remote(create_url(2, 1, ""), Some("relay")).unwrap();
    assert!(matches!(
        add_remote(create_url(3, 2, ""), Some("relay")),
        Err(Error::Local(gannet::LocalError::DuplicateRemote { .. }))
    ));
    home.reopen_after(|directory| {
        let path = directory.join("repositories.json");
        let text = fs::read_to_string(&path).unwrap();
        fs::write(path, format!("\u{feff}\r\n{}", text.replace('\n', "\r\n"))).unwrap();
    });
    let remotes = home.repository.get_config().unwrap().remotes;
    assert_eq!(
        remotes.iter().map(|remote| &remote.url).collect::<Vec<_>>(),
        [&create_url(2, 1, "&token=secret")]
    );
    assert_eq!(home.repository.get_url().unwrap().unwrap().token, None);

    fs::write(
        home.directory.path().join("repositories.json"),
        r#"{"version": 99}"#,
    )
    .unwrap();
    assert!(
        home.repository
            .get_config()
            .unwrap_err()
            .to_string()
            .contains("format version is 99")
    );
}

#[test]
fn only_a_relay_checkpoint_counts_as_held() {
    let home = Home::init_repository();
    let repository = &home.repository;
    let add_checkpoint = |pin: u8, ticket| -> PeerKey {
        let url = create_url(pin.into(), pin, "");
        repository
            .update_config(|config| {
                Ok(config.add_remote(&url, Some(&pin.to_string())).map(drop)?)
            })
            .unwrap();
        let local_cursor = repository
            .as_local()
            .get_state()
            .unwrap()
            .get_totals()
            .cursor;
        let checkpoint = Checkpoint {
            local_cursor,
            ticket,
            ..Checkpoint::default()
        };
        let write = Write::Checkpoint {
            remote: url.pin,
            repository: repository.get_id(),
            checkpoint,
        };
        repository
            .get_device()
            .as_local()
            .get_store()
            .unwrap()
            .write(vec![write])
            .unwrap();
        url.pin
    };
    add_checkpoint(1, Some([0; 32]));
    home.write_file("a", "1");
    add_checkpoint(2, None);
    let status = repository.get_status().unwrap();
    assert_eq!((status.operation_count, status.operations_not_held), (3, 1));
    let remotes: Vec<_> = status
        .remotes
        .iter()
        .map(|remote| (remote.is_relay, remote.operations_not_held))
        .collect();
    assert_eq!(remotes, [(true, 1), (false, 0)]);
    repository.remove_remote("1").unwrap();
    assert_eq!(repository.get_status().unwrap().operations_not_held, 3);
}

#[test]
fn apply_appends_one_operation_per_item_or_nothing() {
    let home = Home::init_repository();
    let local_path = home.directory.path().join("input");
    let content: Vec<u8> = (0..700_000u32)
        .map(|index| (index.wrapping_mul(index) >> 9) as u8)
        .collect();
    fs::write(&local_path, &content).unwrap();
    let create = |path, source| ApplyItem {
        path: TreePath::new(path).unwrap(),
        source,
    };
    let mut items = vec![
        create_item("a", "1"),
        create_item("a", "2"),
        create_item("b", "1"),
        create("b", FileSource::Delete),
        create("c", FileSource::File(local_path)),
        create_item("d", vec![7; 5000]),
        create("e", FileSource::File(home.directory.path().join("missing"))),
    ];
    assert!(matches!(
        home.repository.apply(items.clone(), ""),
        Err(Error::ApplyItem { index: 6, .. })
    ));
    let status = home.repository.get_status().unwrap();
    assert_eq!((status.operation_count, status.blocks_not_held), (2, 0));
    items.pop();
    assert_eq!(home.repository.apply(items, "").unwrap().len(), 6);
    assert_eq!(home.list_paths(), ["a", "c", "d"]);
    assert_eq!(
        [
            home.read_file("a"),
            home.read_file("c"),
            home.read_file("d")
        ],
        [b"2".to_vec(), content, vec![7; 5000]]
    );
}

#[test]
fn home_holds_no_name_message_or_content_in_its_history() {
    let home = Home::init_repository();
    home.add_device(Role::Reader, "Dr Marker");
    home.repository
        .apply(
            vec![create_item("path-Marker", "content Marker")],
            "message Marker",
        )
        .unwrap();
    let mut stored: Vec<_> = list_files(&home.directory.path().join("history"))
        .iter()
        .map(|path| fs::read(path).unwrap())
        .collect();
    stored.push(home.export_history());
    for pattern in [&b"Marker"[..], b"survey", b"creator"] {
        assert!(
            stored
                .iter()
                .all(|bytes| !bytes.windows(pattern.len()).any(|window| window == pattern))
        );
    }
}

#[test]
fn log_names_authors_and_flags_revoked_operations_whose_content_stays_readable() {
    let creator = Home::init_repository();
    let first = creator.write_file("d/a", "1");
    let member = creator.add_device(Role::Writer, "Morag");
    member.pull_from(&creator);
    assert_eq!(
        member
            .repository
            .as_local()
            .get_shared_name()
            .unwrap()
            .as_deref(),
        Some("survey")
    );
    let revoked = member
        .repository
        .apply(vec![create_item("d/a", "2")], "Recount")
        .unwrap()[0];
    creator.write_file("other", "3");
    let key = member.repository.get_device().get_key().unwrap();
    creator
        .repository
        .remove_member(&key, &RemovalOptions::default())
        .unwrap();
    creator.pull_from(&member);
    let repository = &creator.repository;

    let path = TreePath::new("d").unwrap();
    let log = repository
        .list_log(&LogOptions {
            path: Some(path),
            limit: None,
        })
        .unwrap();
    let summary: Vec<_> = log
        .iter()
        .map(|entry| {
            (
                entry.locator.id,
                entry.author_name.as_str(),
                entry.is_revoked,
            )
        })
        .collect();
    assert_eq!(
        summary,
        [(revoked, "Morag", true), (first, "creator", false)]
    );
    assert!(matches!(&log[0].event, LogEvent::Changed(payload) if payload.message == "Recount"));
    assert_eq!(
        repository
            .list_log(&LogOptions {
                path: None,
                limit: Some(3)
            })
            .unwrap()
            .len(),
        3
    );
    assert_eq!(repository.get_status().unwrap().operations_revoked, 1);

    assert_eq!(creator.read_file("d/a"), b"1");
    let operation = repository
        .find_operation(&format!("{revoked:.10}"))
        .unwrap();
    let files = repository
        .get_tree_at(&operation, None)
        .unwrap()
        .list_files(None)
        .unwrap();
    assert_eq!(
        files.iter().map(|entry| entry.version).collect::<Vec<_>>(),
        [revoked]
    );
    let differences = repository.diff(&operation, None).unwrap();
    let summary: Vec<_> = differences
        .iter()
        .map(|difference| (difference.path.as_str(), difference.old.is_some()))
        .collect();
    assert_eq!(summary, [("d/a", true), ("other", false)]);
    assert!(matches!(
        repository.find_operation("abc"),
        Err(Error::Model(
            gannet::ModelError::InvalidOperationPrefix { .. }
        ))
    ));
    assert!(matches!(
        repository.find_operation(&"0".repeat(64)),
        Err(Error::Model(gannet::ModelError::UnknownOperation { .. }))
    ));
}

#[test]
fn recovery_key_replaces_a_stolen_creator_from_another_home() {
    let directory = tempfile::tempdir().unwrap();
    let key_path = directory.path().join("recovery.key");
    let secret = DeviceSecret::from_seed([9; 32]);
    gannet::write_secret_file(&secret, &key_path).unwrap();
    assert!(gannet::write_secret_file(&secret, &key_path).is_err());
    let options = InitOptions {
        recovery_key: Some(secret.get_public_key()),
        ..InitOptions::default()
    };
    let repository = Device::open(directory.path().join("home"))
        .unwrap()
        .init_repository(&options)
        .unwrap();
    let creator = Home {
        repository,
        directory,
    };
    let member = creator.add_device(Role::Reader, "");
    member.pull_from(&creator);

    let recovery = member
        .repository
        .with_recovery_key(gannet::read_secret_file(&key_path).unwrap());
    let [creator_key, member_key] =
        [&creator, &member].map(|home| home.repository.get_device().get_key().unwrap());
    recovery
        .remove_member(
            &creator_key,
            &RemovalOptions {
                cutoff: Cutoff::Current,
                widen: false,
            },
        )
        .unwrap();
    assert!(recovery.add_member(&member_key, Role::Admin, "").unwrap());
    assert!(!recovery.add_member(&member_key, Role::Admin, "").unwrap());
    member.write_file("a", "1");
    creator.pull_from(&member);
    assert_eq!(
        creator.repository.get_member_state().unwrap(),
        MemberState::Revoked
    );
    assert_eq!(
        creator.repository.get_status().unwrap().operations_pending,
        1
    );
}

#[test]
fn copied_home_and_its_original_converge_without_a_manual_step() {
    let original = Home::init_repository();
    let copy = original.copy_home();
    for round in 0..3 {
        original.write_file("a", format!("{round}"));
        copy.write_file("b", format!("{round}"));
        original.pull_from(&copy);
        copy.pull_from(&original);
    }
    assert_eq!(original.export_history(), copy.export_history());
    assert_eq!(copy.list_paths(), ["a", "b"]);
    // The two branches of the fork, and one new log per copy.
    assert_eq!(
        copy.repository
            .as_local()
            .get_state()
            .unwrap()
            .get_branches()
            .len(),
        4
    );
}

#[test]
fn subscription_reports_writes_of_other_handles_and_the_effects_of_a_revocation() {
    let creator = Home::init_repository();
    creator.write_file("unchanged", "1");
    let member = creator.add_device(Role::Writer, "");
    member.pull_from(&creator);
    let device = Device::open(creator.directory.path()).unwrap();
    let mut subscription = device
        .find_repository("survey")
        .unwrap()
        .subscribe()
        .unwrap();
    let mut assert_changes = |expected: &[(&str, bool)]| {
        let changes = subscription
            .wait_for_changes(std::time::Duration::ZERO)
            .unwrap()
            .unwrap_or_default();
        let actual: Vec<_> = changes
            .iter()
            .map(|(path, file)| (path.as_str(), file.is_some()))
            .collect();
        assert_eq!(actual, expected);
    };
    assert_changes(&[]);
    member.write_file("a", "1");
    creator.pull_from(&member);
    creator.write_file("b", "1");
    assert_changes(&[("a", true), ("b", true)]);
    let options = RemovalOptions {
        cutoff: Cutoff::Nothing,
        widen: false,
    };
    creator
        .repository
        .remove_member(&member.repository.get_device().get_key().unwrap(), &options)
        .unwrap();
    assert_changes(&[("a", false)]);
}

#[test]
fn log_and_past_of_a_path_reach_every_change_of_a_long_series() {
    let home = Home::init_repository();
    let ids: Vec<_> = (0..200)
        .map(|index| {
            let id = home.write_file("a", index.to_string());
            assert_eq!(home.list_paths(), ["a"]);
            id
        })
        .collect();
    let path = TreePath::new("a").unwrap();
    let log = home
        .repository
        .list_log(&LogOptions {
            path: Some(path.clone()),
            limit: None,
        })
        .unwrap();
    assert!(log.iter().rev().map(|entry| entry.locator.id).eq(ids));
    for entry in [&log[1], &log[100], &log[199]] {
        let files = home
            .repository
            .get_tree_at(&entry.locator, Some(&path))
            .unwrap()
            .list_files(None)
            .unwrap();
        assert_eq!(
            files.iter().map(|file| file.version).collect::<Vec<_>>(),
            [entry.locator.id]
        );
    }
}
