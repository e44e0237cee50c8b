//! Shapefiles and other formats with several parts.

use super::*;

/// Writes the parts that `parts` names, as in `shp=1 dbf=2`. Each has its value as its content.
fn write_set(replica: &Replica, parts: &str) {
    for (extension, value) in parts.split(' ').filter_map(|part| part.split_once('=')) {
        replica.write_file(&format!("roads.{extension}"), value);
    }
}

/// Returns each stem's parts in the format of [`write_set`], sorted.
fn list_sets(replica: &Replica) -> Vec<String> {
    let mut sets = BTreeMap::<_, Vec<_>>::new();
    for (path, content) in replica.read_files() {
        let (stem, extension) = path.rsplit_once('.').unwrap();
        let part = format!("{extension}={:.8}", String::from_utf8(content).unwrap());
        sets.entry(stem.to_owned()).or_default().push(part);
    }
    let mut sets: Vec<_> = sets.into_values().map(|parts| parts.join(" ")).collect();
    sets.sort();
    sets
}

fn create_shared_set() -> [Replica; 2] {
    let [alice, bob] = create_replicas();
    write_set(&alice, "dbf=0 qix=0 shp=0 shx=0");
    converge(&bob, &alice);
    [alice, bob]
}

/// Alice edits the geometry, which replaces the spatial index with a projection.
fn edit_geometry(alice: &Replica) -> &'static str {
    write_set(alice, "shp=a prj=a");
    alice.remove_file("roads.qix");
    "dbf=0 prj=a shp=a shx=0"
}

#[test]
fn edits_of_different_parts_keep_each_whole_set() {
    for keeps_copy in [false, true] {
        let [alice, bob] = create_shared_set();
        let alice_set = edit_geometry(&alice);
        write_set(&bob, "dbf=b");
        bob.pull(&alice);
        assert_eq!(bob.checkout().blocked.len(), 3);
        let bob_set = "dbf=b qix=0 shp=0 shx=0";
        assert_eq!(list_sets(&bob), [bob_set]);
        converge(&bob, &alice);
        assert_eq!(list_sets(&bob), [alice_set, bob_set]);

        write_set(&bob, "shx=c");
        let [named, other] = [alice_set.to_owned(), bob_set.replace("shx=0", "shx=c")];
        converge(&bob, &alice);
        let sets = list_sets(&alice);
        assert!(sets.len() == 2 && sets.contains(&named) && sets.contains(&other));

        let repository = alice.get_repository();
        let conflict = repository
            .get_tree()
            .unwrap()
            .list_conflicts()
            .unwrap()
            .remove(0);
        let kept_copy = keeps_copy.then_some(&conflict.copies[0].path);
        (repository.manage_files().resolve_conflict(
            Some(&alice.workdir),
            &conflict.path,
            kept_copy,
        ))
        .unwrap();
        converge(&bob, &alice);
        assert_eq!(list_sets(&bob), [if keeps_copy { other } else { named }]);
    }
}

#[test]
fn an_update_waits_for_every_part() {
    let [alice, bob] = create_shared_set();
    edit_geometry(&alice);
    alice.write_file("roads.dbf", "a".repeat(10_000));
    alice.commit();
    bob.pull_operations(&alice);
    assert_eq!(bob.checkout().waiting_count, 3);
    assert_eq!(list_sets(&bob), ["dbf=0 qix=0 shp=0 shx=0"]);
    converge(&bob, &alice);
    write_set(&bob, "shx=b");
    converge(&bob, &alice);
    assert_eq!(list_sets(&bob), ["dbf=aaaaaaaa prj=a shp=a shx=b"]);
}

#[test]
fn no_crash_or_edit_during_an_update_mixes_versions() {
    let run_case = |crash_index, edit_index| {
        let [alice, bob] = create_shared_set();
        edit_geometry(&alice);
        write_set(&alice, "dbf=a");
        bob.pull(&alice);
        let path = bob.get_path("roads.shp");
        let visit = move |index| {
            if index == edit_index {
                // While the main part is withdrawn, a save of the loaded version creates it.
                let content = std::fs::read(&path).unwrap_or(b"0".to_vec());
                std::fs::write(&path, [&content[..], b"b"].concat()).unwrap();
            }
        };
        let point_count = run_with_faults(crash_index, visit, || bob.workdir.checkout(None));
        drop(bob.workdir.lock().unwrap());
        let recovered = list_sets(&bob).join(", ").replace("b shx", " shx");
        let expected = ["dbf=0 qix=0 shp=0 shx=0", "dbf=a prj=a shp=a shx=0"];
        assert!(expected.contains(&recovered.as_str()), "{recovered}");
        converge(&bob, &alice);
        (point_count, list_sets(&bob).join(", "))
    };
    for index in 0..run_case(usize::MAX, usize::MAX).0 {
        assert_eq!(run_case(index, usize::MAX).1, "dbf=a prj=a shp=a shx=0");
        for crash_index in [usize::MAX, index] {
            let sets = run_case(crash_index, index).1;
            let expected = [
                "dbf=a prj=a shp=ab shx=0",
                "dbf=0 qix=0 shp=0b shx=0, dbf=a prj=a shp=a shx=0",
            ];
            assert!(expected.contains(&sets.as_str()), "{index}: {sets}");
        }
    }
}

#[test]
fn update_that_cannot_be_undone_leaves_no_copy_of_an_unedited_part() {
    let run_case = |edit_index| {
        let [alice, bob] = create_shared_set();
        write_set(&alice, "dbf=a shp=a");
        bob.pull(&alice);
        let paths = ["roads.dbf", "roads.shp"].map(|path| bob.get_path(path));
        let visit = move |index| {
            for path in paths.iter().filter(|_| index == edit_index) {
                fs::write(path, "b").unwrap();
            }
        };
        let point_count = run_with_faults(usize::MAX, visit, || bob.workdir.checkout(None));
        (point_count, list_sets(&bob))
    };
    for index in 0..run_case(usize::MAX).0 {
        assert_eq!(run_case(index).1, ["dbf=b qix=0 shp=b shx=0"], "{index}");
    }
}

#[test]
fn restoring_one_part_restores_the_set() {
    let [alice] = create_replicas();
    write_set(&alice, "dbf=0 qix=0 shp=0 shx=0");
    let operation = alice.commit().operation_ids[0].to_string();
    edit_geometry(&alice);
    write_set(&alice, "dbf=a");
    alice.commit();
    let (repository, path) = (alice.get_repository(), parse_path("roads.shp"));
    let operation = repository.find_operation(&operation).unwrap();
    let source = repository.get_tree_at(&operation, Some(&path)).unwrap();
    repository
        .manage_files()
        .restore(Some(&alice.workdir), Some(&path), Some(&source))
        .unwrap();
    assert_eq!(list_sets(&alice), ["dbf=0 qix=0 shp=0 shx=0"]);
}

#[test]
fn a_partly_saved_shapefile_is_deferred() {
    let build_geometry_part = |size: u32| {
        let mut bytes = vec![0; size as usize];
        bytes[..4].copy_from_slice(&9994_u32.to_be_bytes());
        bytes[24..28].copy_from_slice(&(size / 2).to_be_bytes());
        bytes
    };
    let [alice] = create_replicas();
    for row_count in [1_u8, 2] {
        alice.write_file(
            "ROADS.SHP",
            build_geometry_part(100 + 28 * u32::from(row_count)),
        );
        alice.write_file(
            "ROADS.SHX",
            build_geometry_part(100 + 8 * u32::from(row_count)),
        );
        if row_count == 2 {
            let report = alice.commit();
            assert_eq!(
                (report.written_count, report.list_deferred().count()),
                (0, 3)
            );
        }
        let mut table = vec![0; 32 + usize::from(row_count)];
        (table[4], table[8], table[10]) = (row_count, 32, 1);
        alice.write_file("ROADS.DBF", table);
        assert_eq!(alice.commit().written_count, 3);
    }
}

#[test]
fn a_commit_of_several_operations_splits_no_set() {
    let [alice] = create_replicas();
    let extensions = ["cpg", "dbf", "prj", "qix", "shp", "shp.xml", "shx"];
    for index in 0..150 {
        for extension in extensions {
            alice.write_file(&format!("{index}.{extension}"), [b'a'; 4000]);
        }
    }
    assert!(alice.commit().operation_ids.len() > 2);
    let tree = alice.get_repository().get_tree().unwrap();
    for parts in tree.list_files(None).unwrap().chunks(extensions.len()) {
        assert!(parts.iter().all(|part| part.version == parts[0].version));
    }
}
