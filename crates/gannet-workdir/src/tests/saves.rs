//! Saves from a stale buffer, and files that keep growing.

use super::*;

const BASE: &str = "site,count\nnorth,1\nsouth,2\n";

/// Bob loads `versions[0]`, receives the other `versions` and saves `saved`.
fn run_save(
    versions: &[&[u8]],
    is_update_read: bool,
    saved: &[u8],
    is_rename: bool,
) -> [Replica; 2] {
    let [alice, bob] = create_replicas();
    for (index, version) in versions.iter().enumerate() {
        alice.write_file("file", version);
        bob.pull(&alice);
        assert_eq!(bob.checkout().written_count, 1);
        assert_eq!(bob.commit().operation_ids, []);
        if index == 0 || is_update_read {
            bob.read_files();
        }
    }
    let name = if is_rename { "new" } else { "file" };
    bob.write_file(name, saved);
    fs::rename(bob.get_path(name), bob.get_path("file")).unwrap();
    converge(&bob, &alice);
    assert_eq!(bob.count_unread_links(), 0);
    assert!(bob.read_files()["file"] == saved);
    [alice, bob]
}

#[track_caller]
fn assert_save(versions: &[&[u8]], is_update_read: bool, saved: &[u8], is_stale: bool) {
    let expected = if is_stale {
        versions[versions.len() - 1]
    } else {
        saved
    };
    for is_rename in [false, true] {
        let [alice, _] = run_save(versions, is_update_read, saved, is_rename);
        let files = alice.read_files();
        let description = format!("is_rename={is_rename}, {}", saved.escape_ascii());
        assert_eq!(files.len(), 1 + usize::from(is_stale), "{description:.80}");
        assert!(files["file"] == expected, "{description:.80}");
    }
}

#[test]
fn the_content_of_a_text_shows_whether_its_save_is_stale() {
    let appended = format!("{BASE}east,3\n");
    let corrected = appended.replace("east,3", "east,4");
    let (stale, shortened) = (format!("{BASE}west,5\n"), BASE.replace("north,1\n", ""));
    let minify = |text: &str| format!("[{}", text.replace('\n', ","));
    let move_to_blocks = |text: &str| "padding\n".repeat(2000) + text;
    for (updates, saved, is_stale) in [
        (vec![&appended], &stale, true),
        (vec![&appended], &BASE.replace('1', "7"), true),
        (vec![&BASE.replace('1', "7")], &stale, true),
        (vec![&shortened], &stale, true),
        (vec![&appended, &corrected], &stale, true),
        (vec![&shortened, &appended], &stale, true),
        (vec![&appended], &BASE.to_owned(), true),
        (
            vec![&appended, &corrected],
            &format!("{corrected}west,5\n"),
            false,
        ),
        (vec![&appended], &appended.replace('1', "7"), false),
        (
            vec![&BASE.replace('1', "7")],
            &BASE.replace('1', "8"),
            false,
        ),
    ] {
        for convert in [str::to_owned, minify, move_to_blocks] {
            let updates = updates.iter().map(|text| text.as_str());
            let texts = Vec::from_iter([BASE].into_iter().chain(updates).map(convert));
            let versions = Vec::from_iter(texts.iter().map(String::as_bytes));
            assert_save(&versions, true, convert(saved).as_bytes(), is_stale);
        }
    }
}

#[test]
fn a_stale_save_merges_against_its_true_base_and_has_a_notice() {
    let (first, second) = (
        format!("{BASE}east,3\n"),
        BASE.replace("south,2", "south,20") + "east,3\n",
    );
    let versions = [BASE, &first, &second].map(str::as_bytes);
    let [_, bob] = &run_save(
        &versions,
        true,
        BASE.replace("north,1\n", "").as_bytes(),
        false,
    );
    let notices = bob.workdir.list_notices().unwrap();
    assert!(
        matches!(&notices[..], [Notice::StaleSave { records, .. }] if records == &["south,20", "east,3"]),
        "{notices:?}"
    );
    (bob.get_repository()
        .manage_files()
        .merge_conflict(Some(&bob.workdir), &parse_path("file")))
    .unwrap();
    assert_eq!(bob.list_texts(), ["site,count\nsouth,20\neast,3\n"]);
}

#[test]
fn a_crash_during_the_commit_of_a_stale_save_keeps_the_update() {
    for crash_index in 0..2 {
        let [alice, bob] = create_replicas();
        for text in [BASE, &format!("{BASE}east,3\n")] {
            alice.write_file("file", text);
            converge(&bob, &alice);
        }
        bob.write_file("file", format!("{BASE}west,5\n"));
        run_with_faults(
            crash_index,
            |_| {},
            || bob.workdir.commit(&CommitOptions::default()),
        );
        converge(&bob, &alice);
        assert_eq!(alice.read_files().len(), 2);
        assert_eq!(bob.read_text("file").unwrap(), format!("{BASE}west,5\n"));
    }
}

#[test]
fn a_version_that_is_merged_after_a_crash_in_its_commit_is_the_base_of_the_next_edit() {
    let [alice, bob] = create_replicas();
    alice.write_file("file.csv", BASE);
    converge(&bob, &alice);
    alice.write_file("file.csv", format!("{BASE}east,3\n"));
    bob.write_file("file.csv", format!("{BASE}west,5\n"));
    bob.pull(&alice);
    run_with_faults(1, |_| {}, || bob.workdir.commit(&CommitOptions::default()));
    bob.get_repository().manage_files().update_views().unwrap();
    bob.write_file("file.csv", format!("{BASE}west,5\nisle,6\n"));
    converge(&bob, &alice);
    assert_eq!(alice.read_files().len(), 1);
    assert_eq!(alice.read_text("file.csv").unwrap().lines().count(), 6);
}

#[test]
fn a_buffer_of_a_deleted_file_does_not_replace_a_new_file_of_its_name() {
    let [alice, bob] = create_replicas();
    alice.write_file("file", BASE);
    converge(&bob, &alice);
    alice.remove_file("file");
    converge(&bob, &alice);
    alice.write_file("file", "new\n");
    converge(&bob, &alice);
    bob.write_file("file", format!("{BASE}west,5\n"));
    converge(&bob, &alice);
    assert_eq!(alice.list_texts(), ["new\n", &format!("{BASE}west,5\n")]);
}

#[test]
#[cfg_attr(
    not(target_os = "linux"),
    ignore = "it needs reads that keep the access time"
)]
fn an_undecidable_save_is_stale_only_if_the_update_was_never_read() {
    let texts = [
        BASE.to_owned(),
        BASE.replace('1', "7"),
        BASE.replace('1', "8"),
    ];
    let opaque = [1, 2, 3].map(|seed| generate_bytes(seed, 10_000));
    for [base, update, saved] in [texts.map(String::into_bytes), opaque] {
        for is_read in [false, true] {
            assert_save(&[&base, &update], is_read, &saved, !is_read);
            assert_save(
                &[&base, &update],
                is_read,
                &[&update[..], b"more\n"].concat(),
                false,
            );
            assert_save(
                &[&base, &update],
                is_read,
                &[&base[..], b"more\n"].concat(),
                true,
            );
        }
    }
}

#[test]
fn a_lock_file_delays_an_update_until_it_is_removed_or_left_over() {
    for is_left_over in [false, true] {
        let [alice, bob] = create_replicas();
        alice.write_file("docs/report.odt", "first");
        converge(&bob, &alice);
        bob.write_file("docs/.~lock.report.odt#", "bob");
        alice.write_file("docs/report.odt", "second");
        bob.pull(&alice);
        assert!(
            bob.checkout().blocked[0]
                .reason
                .contains(".~lock.report.odt#")
        );
        assert_eq!(bob.read_text("docs/report.odt").unwrap(), "first");
        let lock_path = bob.get_path("docs/.~lock.report.odt#");
        match is_left_over {
            true => filesystem::set_mtime(&gannet_platform::vfs::File::open(lock_path).unwrap(), 0)
                .unwrap(),
            false => fs::remove_file(lock_path).unwrap(),
        }
        assert_eq!(bob.checkout().written_count, 1);
        assert_eq!(bob.read_text("docs/report.odt").unwrap(), "second");
        bob.write_file("docs/report.odt", "third");
        alice.pull(&bob);
        assert_eq!(alice.list_tree_paths(), ["docs/report.odt"]);
    }
}

#[test]
fn a_lock_file_that_appears_during_a_long_batch_counts() {
    let [bob] = create_replicas();
    bob.write_file("report.odt", "first");
    let batch_start_ns = bob.workdir.lock().unwrap().read_clock_ns().unwrap() - 86_400_000_000_000;
    bob.write_file(".~lock.report.odt#", "bob");
    let lock = (bob.workdir).find_lock(
        &bob.workdir.root,
        "report.odt",
        batch_start_ns,
        &mut Default::default(),
    );
    assert!(matches!(lock, Ok(Some(error::CheckoutError::Locked(_)))));
}

#[test]
fn an_open_log_is_committed_up_to_its_last_complete_line() {
    let [alice, bob] = create_replicas();
    let mut log = File::create(alice.get_path("log.csv")).unwrap();
    let long_text = "3,1024.5\n".repeat(100_000);
    for (appended, expected) in [
        ("1,10", None),
        ("13.2\n2,10", Some("1,1013.2\n".to_owned())),
        ("14", Some("1,1013.2\n".to_owned())),
        (".0\n", Some("1,1013.2\n2,1014.0\n".to_owned())),
        (
            &format!("{long_text}4"),
            Some(format!("1,1013.2\n2,1014.0\n{long_text}")),
        ),
    ] {
        log.write_all(appended.as_bytes()).unwrap();
        bob.pull(&alice);
        bob.checkout();
        assert!(bob.read_text("log.csv") == expected, "after {appended:.20}");
    }
}

#[test]
fn a_binary_file_that_was_empty_when_first_read_is_not_cut_at_a_line_break() {
    let [alice, bob] = create_replicas();
    let content = "\0first\n\0second";
    let mut file = File::create(alice.get_path("sonar.raw")).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            std::thread::sleep(Duration::from_millis(500));
            file.write_all(content.as_bytes()).unwrap();
        });
        alice.commit();
    });
    // The commit may have deferred the file.
    bob.pull_operations(&alice);
    bob.checkout();
    assert!((bob.list_texts().iter()).all(|text| text == content));
    converge(&bob, &alice);
    assert_eq!(bob.list_texts(), [content]);
}

#[test]
fn a_binary_or_restarted_log_is_committed_once_it_has_only_grown() {
    let [alice] = create_replicas();
    alice.write_file("restarted.csv", "yesterday\n");
    alice.commit();
    let lines = [
        ("restarted.csv", "today\n"),
        ("sonar.raw", "\0ping"),
        ("rewritten.raw", "\0ping"),
        ("video.mp4", "\0frame"),
        ("waves.wav", "\0sample"),
    ];
    let files = lines.map(|(name, _)| File::create(alice.get_path(name)).unwrap());
    let append_and_commit = || {
        for (mut file, (_, line)) in files.iter().zip(lines) {
            file.write_all(line.as_bytes()).unwrap();
        }
        Vec::from_iter(alice.commit().list_deferred().map(String::from))
    };
    assert_eq!(append_and_commit().len(), 5);
    std::thread::sleep(Duration::from_millis(5100));
    gannet_platform::FileExt::write_all_at(&files[2], b"x", 1).unwrap();
    assert_eq!(
        append_and_commit(),
        ["rewritten.raw", "video.mp4", "waves.wav"]
    );
    assert_eq!(alice.list_tree_paths(), ["restarted.csv", "sonar.raw"]);
}

#[test]
fn uncommitted_deletion_of_a_set_removes_no_part_of_its_update() {
    let [alice, bob] = create_replicas();
    alice.write_file("roads.shp", "geometry");
    alice.write_file("roads.dbf", "table");
    converge(&bob, &alice);
    alice.write_file("roads.dbf", "new table");
    bob.remove_file("roads.shp");
    bob.remove_file("roads.dbf");
    bob.pull(&alice);
    bob.checkout();
    converge(&bob, &alice);
    assert_eq!(alice.list_texts(), ["geometry", "new table"]);
}

/// Bob has an unread version. `install` checks out its update, and returns what an editor read meanwhile.
fn assert_loaded_version_is_base(install: impl FnOnce(&Replica) -> String) {
    let [alice, bob] = create_replicas();
    alice.write_file("file.csv", BASE);
    converge(&bob, &alice);
    bob.read_files();
    let loaded = format!("{BASE}east,3\n");
    alice.write_file("file.csv", &loaded);
    bob.pull(&alice);
    bob.checkout();
    alice.write_file("file.csv", format!("{loaded}west,5\n"));
    bob.pull(&alice);
    assert_eq!(install(&bob), loaded);
    let saved = loaded.replace("north,1", "north,7");
    bob.write_file("file.csv", &saved);
    converge(&bob, &alice);
    assert_eq!(alice.list_texts(), [format!("{saved}west,5\n")]);
}

#[test]
fn a_version_that_is_first_read_while_its_update_is_staged_is_the_base_of_a_stale_save() {
    assert_loaded_version_is_base(|bob| {
        let (path, (sender, receiver)) = (bob.get_path("file.csv"), std::sync::mpsc::channel());
        let load_file = move |index| {
            if index == 0 {
                sender.send(fs::read_to_string(&path).unwrap()).unwrap();
            }
        };
        run_with_faults(usize::MAX, load_file, || bob.workdir.checkout(None));
        receiver.recv().unwrap()
    });
}

#[cfg(target_os = "linux")]
#[test]
fn a_version_that_is_opened_before_its_update_and_read_after_it_is_the_base_of_a_stale_save() {
    assert_loaded_version_is_base(|bob| {
        let file = File::open(bob.get_path("file.csv")).unwrap();
        assert_eq!(bob.checkout().written_count, 1);
        std::io::read_to_string(file).unwrap()
    });
}

/// Returns Alice and Bob, who has loaded [`BASE`], and then received and read a row from her.
fn create_replicas_with_update() -> [Replica; 2] {
    let [alice, bob] = create_replicas();
    for text in [BASE, &format!("{BASE}east,3\n")] {
        alice.write_file("file.csv", text);
        converge(&bob, &alice);
        bob.read_files();
    }
    [alice, bob]
}

#[test]
fn a_correction_of_a_received_row_replaces_it_and_has_a_notice() {
    let [alice, bob] = create_replicas_with_update();
    bob.write_file("file.csv", format!("{BASE}east,4\n"));
    converge(&bob, &alice);
    assert_eq!(alice.list_texts(), [format!("{BASE}east,4\n")]);
    let notices = bob.workdir.list_notices().unwrap();
    assert!(
        matches!(&notices[..], [Notice::UpdateReplaced { records, .. }] if records == &["east,3"]),
        "{notices:?}"
    );
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "it needs leases")]
fn a_half_written_stale_save_does_not_replace_the_update() {
    let [alice, bob] = create_replicas_with_update();
    let mut file = File::create(bob.get_path("file.csv")).unwrap();
    for text in ["", "site,count\n"] {
        file.write_all(text.as_bytes()).unwrap();
        // A file with a writer is deferred for 2 s in any case.
        std::thread::sleep(Duration::from_millis(2200));
        assert_eq!(Vec::from_iter(bob.commit().list_deferred()), ["file.csv"]);
    }
    file.write_all(b"north,1\nsouth,2\nwest,5\n").unwrap();
    drop(file);
    converge(&bob, &alice);
    let text = alice.read_text("file.csv").unwrap();
    assert!(text.contains("east,3") && text.contains("west,5"), "{text}");
}

#[test]
fn a_stale_save_after_the_deletion_of_its_file_has_a_notice() {
    let [_, bob] = create_replicas_with_update();
    bob.remove_file("file.csv");
    bob.commit();
    bob.write_file("file.csv", format!("{BASE}west,5\n"));
    bob.commit();
    let notices = bob.workdir.list_notices().unwrap();
    assert!(
        matches!(&notices[..], [Notice::UpdateReplaced { records, .. }] if records == &["east,3"]),
        "{notices:?}"
    );
}
