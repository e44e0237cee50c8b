//! Conflicts, merges and open databases, through the calls that the bindings export.

use std::collections::HashMap;

use gannet_ffi::{Device, FileContent, FileWrite};

#[test]
fn choice_decides_one_cell_and_a_later_conflict_keeps_one_version() -> anyhow::Result<()> {
    let (home, path) = (tempfile::tempdir()?, || "counts.csv".to_owned());
    let device = Device::new(home.path().to_string_lossy().into(), None)?;
    let relay_url = format!("gannet://127.0.0.1:1?pin={}", "0".repeat(64));
    let repository = device.create_repository("survey".into(), relay_url)?;
    let write_text = |text: &str, base_version: Option<String>| {
        let content = FileContent::Bytes { data: text.into() };
        repository.apply(
            vec![FileWrite {
                path: path(),
                content,
                base_version,
            }],
            String::new(),
        )
    };
    let base = write_text("site,pairs\nA,1\n", None)?.pop();
    write_text("site,pairs\nA,2\nB,5\n", base.clone())?;
    write_text("site,pairs\nA,3\n", base.clone())?;
    let conflicts = repository.list_conflicts()?;
    let row = &conflicts[0].rows[0];
    assert_eq!(row.column.as_deref(), Some("pairs"));
    assert_eq!(
        repository.merge_conflict(path(), HashMap::new())?[0].id,
        row.id
    );
    let index =
        (row.alternatives.iter()).position(|alternative| alternative.description == "\"3\"");
    let choices = HashMap::from([(row.id.clone(), index.unwrap() as u32)]);
    assert!(repository.merge_conflict(path(), choices)?.is_empty());
    assert_eq!(repository.read_file(path())?, b"site,pairs\nA,3\nB,5\n");

    write_text("site,pairs\nA,4\n", base)?;
    let copy_path = repository.list_conflicts()?[0].copy_paths[0].clone();
    let expected = repository.read_file(copy_path.clone())?;
    repository.resolve_conflict(path(), copy_path)?;
    assert_eq!(repository.read_file(path())?, expected);
    assert!(repository.list_conflicts()?.is_empty());
    Ok(())
}

#[test]
#[cfg(unix)]
fn database_is_committed_only_after_this_process_has_closed_it() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let [home, root] = ["home", "files"].map(|name| directory.path().join(name));
    let repository = gannet::Device::open(&home)?.create_repository(&gannet::InitOptions {
        working_directory: Some(root.clone()),
        ..Default::default()
    })?;
    let workdir = gannet::workdir::Workdir::open_configured(&repository)?.unwrap();
    Device::new(home.to_string_lossy().into(), None)?;
    let connection = rusqlite::Connection::open(root.join("nests.db"))?;
    connection.execute_batch("PRAGMA journal_mode = WAL; CREATE TABLE nests (name)")?;
    assert_eq!(workdir.commit(&Default::default())?.operation_ids, []);
    drop(connection);
    assert_eq!(workdir.commit(&Default::default())?.operation_ids.len(), 1);
    Ok(())
}
