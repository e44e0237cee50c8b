//! References between rows, which must stay on their row or be refused.

use gannet_merge::{Format, MergeOptions, Provenance, Refusal};

use crate::store::{MemoryStore, execute_sql, query_texts};

const SCHEMA: &str = "CREATE TABLE gpkg_contents (table_name TEXT);
    CREATE TABLE nests (fid INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT, eggs REAL);
    CREATE TABLE visits (fid INTEGER PRIMARY KEY AUTOINCREMENT, nest INTEGER REFERENCES nests, note TEXT);
    INSERT INTO gpkg_contents VALUES ('nests'), ('visits');
    INSERT INTO nests (name, eggs) VALUES ('first', 3), ('second', 2);";
const RELATION: &str =
    "CREATE TABLE gpkgext_relations (id INTEGER PRIMARY KEY AUTOINCREMENT, mapping_table_name,
        base_table_name, base_primary_column, related_table_name, related_primary_column);
    CREATE TABLE links (base_id INTEGER, related_id INTEGER);
    INSERT INTO gpkgext_relations VALUES (1, 'links', 'nests', 'fid', 'nests', 'fid');";
/// It has more changes than `RIGHT`, whose nest 3 therefore becomes nest 9.
const LEFT: &str =
    "INSERT INTO nests (name) VALUES ('a3'), ('a4'), ('a5'), ('a6'), ('a7'), ('a8');";
const RIGHT: &str = "INSERT INTO nests (name) VALUES ('b3');";
const CHOOSE_FIRST: MergeOptions = MergeOptions {
    is_automatic: false,
    choose: &|_| Some(0),
};
const CHOOSE_LAST: MergeOptions = MergeOptions {
    is_automatic: false,
    choose: &|conflict| Some(conflict.alternatives.len() - 1),
};

fn merge_edits(setup: &str, edits: [&str; 2]) -> Result<Vec<u8>, Refusal> {
    let base = execute_sql(&[], &[SCHEMA, setup].concat());
    let (store, heads) = MemoryStore::with_fork(&base, &edits.map(|sql| execute_sql(&base, sql)));
    Ok(store
        .merge_heads(Format::Sqlite, &heads, MergeOptions::AUTOMATIC)?
        .0)
}

#[track_caller]
fn assert_refused(setup: &str, edits: [&str; 2], expected: &str) {
    let actual = merge_edits(setup, edits)
        .map(drop)
        .map_err(|refusal| refusal.to_string());
    assert!(
        actual.as_ref().is_err_and(|text| text.contains(expected)),
        "{setup} {edits:?}: {actual:?}"
    );
}

#[test]
fn undeclared_references_to_a_renumbered_row_are_refused() {
    for (setup, edit) in [
        (
            "CREATE TABLE details (nest_id INTEGER PRIMARY KEY, note)",
            "INSERT INTO details VALUES (3, 'x')",
        ),
        (
            "ALTER TABLE nests ADD replaces_nest_id INTEGER",
            "UPDATE nests SET replaces_nest_id = 3 WHERE fid = 1",
        ),
        (
            "ALTER TABLE nests ADD mateNest INTEGER",
            "UPDATE nests SET mateNest = 3 WHERE fid = 1",
        ),
        (
            "ALTER TABLE nests ADD mate INTEGER",
            "UPDATE nests SET mate = 3 WHERE fid = 1",
        ),
        // Only its author knows that `chicks` is not like `mate`.
        (
            "ALTER TABLE nests ADD chicks INTEGER",
            "UPDATE nests SET chicks = 3 WHERE fid = 3",
        ),
        (
            "ALTER TABLE nests ADD plot_id INTEGER",
            "UPDATE nests SET plot_id = 3 WHERE fid = 3",
        ),
        (
            "ALTER TABLE nests ADD nest_id INTEGER",
            "UPDATE nests SET nest_id = 3 WHERE fid = 3",
        ),
        (
            "ALTER TABLE visits ADD moved_to INTEGER",
            "INSERT INTO visits (nest, moved_to) VALUES (1, 3)",
        ),
        (
            "CREATE TABLE photos (subject INTEGER); INSERT INTO photos VALUES (9999), (9999), (-1), (0)",
            "INSERT INTO photos VALUES (3)",
        ),
        (
            "CREATE TABLE photos (subjects TEXT)",
            "INSERT INTO photos VALUES ('{1,3}')",
        ),
        (
            "CREATE TABLE photos (subject TEXT)",
            "INSERT INTO photos VALUES ('3')",
        ),
        (
            "CREATE TABLE gpkg_metadata_reference (table_name, row_id_value)",
            "INSERT INTO gpkg_metadata_reference VALUES ('nests', 3)",
        ),
    ] {
        assert_refused(setup, [LEFT, &[RIGHT, edit].concat()], "may refer to a row");
    }
}

#[test]
fn declared_references_follow_a_renumbered_row() {
    for (setup, edit, sql) in [
        (
            RELATION,
            "INSERT INTO links VALUES (1, 3)",
            "SELECT name FROM links JOIN nests ON fid = related_id",
        ),
        (
            "CREATE UNIQUE INDEX pairs ON nests (fid, name); CREATE TABLE tags (x INTEGER, y TEXT, FOREIGN KEY (x, y) REFERENCES nests (fid, name))",
            "INSERT INTO tags VALUES (3, 'b3')",
            "SELECT name FROM tags JOIN nests ON fid = x",
        ),
        (
            "CREATE UNIQUE INDEX names ON nests (name); CREATE TABLE tags (label TEXT REFERENCES nests (name))",
            "INSERT INTO tags VALUES ('b3')",
            "SELECT name FROM tags JOIN nests ON name = label",
        ),
    ] {
        let merged = merge_edits(setup, [LEFT, &[RIGHT, edit].concat()]).unwrap();
        assert_eq!(query_texts(&merged, sql), ["b3"], "{setup}");
    }
}

#[test]
fn numbers_that_equal_a_renumbered_key_by_chance_are_merged() {
    for (setup, edit) in [
        (
            "ALTER TABLE nests ADD chick_count INTEGER",
            "UPDATE nests SET chick_count = 3, eggs = 3 WHERE fid = 3",
        ),
        (
            "ALTER TABLE nests ADD adults INTEGER; UPDATE nests SET adults = fid * 20",
            "INSERT INTO nests (adults) VALUES (3), (50), (60)",
        ),
        (
            "ALTER TABLE visits ADD egg_count INTEGER",
            "INSERT INTO visits (egg_count) VALUES (3)",
        ),
        (
            "ALTER TABLE visits ADD adults INTEGER; INSERT INTO visits (adults) VALUES (20), (30), (40), (50)",
            "INSERT INTO visits (adults) VALUES (3)",
        ),
        // Only the other version has a nest 5.
        (
            "ALTER TABLE visits ADD adults INTEGER",
            "INSERT INTO visits (adults) VALUES (5)",
        ),
    ] {
        let merged = merge_edits(setup, [LEFT, &[RIGHT, edit].concat()]).unwrap();
        assert_eq!(
            query_texts(&merged, "SELECT name FROM nests WHERE fid = 9"),
            ["b3"],
            "{setup}"
        );
    }
}

#[test]
fn reference_within_a_table_follows_its_row_after_the_choice() {
    let setup = "DROP TABLE visits; ALTER TABLE nests ADD mate INTEGER";
    let base = execute_sql(&[], &[SCHEMA, setup].concat());
    let right = format!("{RIGHT} UPDATE nests SET mate = 3 WHERE fid = 1");
    let (store, heads) =
        MemoryStore::with_fork(&base, &[LEFT, &right].map(|sql| execute_sql(&base, sql)));
    let (merged, _) = (store.merge_heads(Format::Sqlite, &heads, CHOOSE_LAST)).unwrap();
    let sql = "SELECT mates.name FROM nests JOIN nests AS mates ON mates.fid = nests.mate";
    assert_eq!(query_texts(&merged, sql), ["b3"]);
}

#[test]
fn join_by_generated_keys_is_kept_or_refused() {
    let setup = "CREATE TABLE details (fid INTEGER PRIMARY KEY AUTOINCREMENT, note TEXT);
        INSERT INTO gpkg_contents VALUES ('details'); INSERT INTO details (note) VALUES ('first'), ('second');";
    let copy_names = "INSERT INTO details SELECT fid, name FROM nests WHERE fid > 2";
    let [left, right] = [LEFT, RIGHT].map(|sql| [sql, copy_names].concat());
    let merged = merge_edits(setup, [&left, &right]).unwrap();
    let sql = "SELECT note FROM details JOIN nests USING (fid) WHERE name = 'b3'";
    assert_eq!(query_texts(&merged, sql), ["b3"]);

    let three_nests = "INSERT INTO nests (name) VALUES ('b3'), ('b4'), ('b5');";
    let explicit_key = format!("{three_nests} INSERT INTO details VALUES (4, 'b4')");
    for right in [&right, &explicit_key] {
        assert_refused(setup, [LEFT, right], "may refer to a row");
    }
    // Both add details of one existing nest.
    assert_refused(
        &[setup, RIGHT].concat(),
        [
            "INSERT INTO details VALUES (3, 'left')",
            "INSERT INTO details VALUES (3, 'right')",
        ],
        "may refer to a row",
    );
    // Only the first new nests have details.
    let partial = format!("{three_nests} INSERT INTO details (note) VALUES ('b3'), ('b4')");
    assert_refused(setup, [LEFT, &partial], "may refer to a row");
    // Each adds details of another existing nest.
    let setup = [setup, LEFT].concat();
    let left = "INSERT INTO details VALUES (6, 'a6'), (7, 'a7')";
    assert_refused(
        &setup,
        [left, "INSERT INTO details VALUES (5, 'a5')"],
        "may refer to a row",
    );
    // Independent layers share keys too.
    let [left, right] =
        [LEFT, RIGHT].map(|sql| [sql, &sql.replace("nests (name)", "details (note)")].concat());
    merge_edits(&setup, [&left.replace("'a", "'c"), &right]).unwrap();
}

#[test]
fn key_in_another_file_is_renumbered_only_after_a_choice() {
    let base = execute_sql(&[], SCHEMA);
    let create_database = |definition| {
        execute_sql(
            &[],
            &format!("CREATE TABLE eggs ({definition}); INSERT INTO eggs VALUES (3)"),
        )
    };
    for (name, content, is_refused) in [
        ("eggs.csv", b"nest_id,grams\n3,104\n".to_vec(), true),
        ("eggs.tsv", b"grams\tfid\r\n99\t1\r\n104\t3".to_vec(), true),
        ("eggs.gpkg", create_database("nest INTEGER"), true),
        (
            "eggs.gpkg",
            create_database("nestId INTEGER PRIMARY KEY"),
            true,
        ),
        (
            "eggs.gpkg",
            create_database("fid INTEGER PRIMARY KEY AUTOINCREMENT"),
            false,
        ),
        ("eggs.gpkg", b"damaged".to_vec(), false),
        ("eggs.csv", b"nest_id,grams\n2,3\nN-3,3\n".to_vec(), false),
        ("eggs.csv", b"id,nest_count\n3,3\n".to_vec(), false),
    ] {
        let (mut store, heads) =
            MemoryStore::with_fork(&base, &[LEFT, RIGHT].map(|sql| execute_sql(&base, sql)));
        let id = store.add_version(1, &[], content, Provenance::Unstated);
        store.other_files.push((name.to_owned(), id));
        let refusal = store
            .merge_heads(Format::Sqlite, &heads, MergeOptions::AUTOMATIC)
            .err();
        let names_change = refusal
            .as_ref()
            .map(|refusal| refusal.to_string().contains("\"nests\" 3 of bob becomes 9"));
        assert_eq!(
            names_change,
            is_refused.then_some(true),
            "{name}: {refusal:?}"
        );
    }
}

#[test]
fn only_the_choice_that_another_file_holds_no_keys_applies_to_later_merges() {
    for (options, is_repeated) in [(CHOOSE_FIRST, false), (CHOOSE_LAST, true)] {
        let base = execute_sql(&[], SCHEMA);
        let (mut store, heads) =
            MemoryStore::with_fork(&base, &[LEFT, RIGHT].map(|sql| execute_sql(&base, sql)));
        let id = store.add_version(1, &[], b"nest\n3\n10\n".to_vec(), Provenance::Unstated);
        store.other_files.push(("eggs.csv".to_owned(), id));
        let (merged, lineage) = store.merge_heads(Format::Sqlite, &heads, options).unwrap();
        let parent = store.add_version(0, &heads, merged.clone(), Provenance::Recorded(lineage));
        let heads = [(0, LEFT), (1, RIGHT)].map(|(device, sql)| {
            store.add_version(
                device,
                &[parent],
                execute_sql(&merged, sql),
                Provenance::Unstated,
            )
        });
        let result = store.merge_heads(Format::Sqlite, &heads, MergeOptions::AUTOMATIC);
        assert_eq!(result.is_err(), is_repeated);
    }
}

#[test]
fn last_key_that_a_reset_sequence_gave_to_a_similar_row_takes_no_edit_or_reference() {
    let setup = "ALTER TABLE nests ADD species TEXT; UPDATE nests SET species = 'gull'";
    let left = "DELETE FROM nests WHERE fid = 2; DELETE FROM sqlite_sequence;
        INSERT INTO nests (name, eggs, species) VALUES ('new', 1, 'gull')";
    for (right, expected) in [
        (
            "INSERT INTO visits (nest) VALUES (2)",
            "another row under that key",
        ),
        (
            "UPDATE nests SET species = 'skua' WHERE fid = 2",
            "changed differently",
        ),
    ] {
        assert_refused(setup, [left, right], expected);
        merge_edits(setup, ["UPDATE nests SET eggs = 1 WHERE fid = 2", right]).unwrap();
        let correction = "UPDATE nests SET name = 'new', eggs = 1 WHERE fid = 1";
        merge_edits(setup, [correction, &right.replace('2', "1")]).unwrap();
    }
}

#[test]
fn choice_about_a_column_holds_for_later_merges() {
    for (options, expected) in [
        (CHOOSE_LAST, ["{1,9}", "[\"16\"]"]),
        (CHOOSE_FIRST, ["{1,3}", "[\"10\"]"]),
    ] {
        let mut content = execute_sql(
            &[],
            &[
                SCHEMA,
                "CREATE TABLE photos (subjects TEXT); DROP TABLE visits",
            ]
            .concat(),
        );
        let mut store = MemoryStore::new();
        let mut base = store.add_version(0, &[], content.clone(), Provenance::Unstated);
        for (list, options) in [("{1,3}", options), ("[\"10\"]", MergeOptions::AUTOMATIC)] {
            let right = format!("{RIGHT} INSERT INTO photos VALUES ('{list}')");
            let heads = [(0, LEFT), (1, &right)].map(|(device, sql)| {
                store.add_version(
                    device,
                    &[base],
                    execute_sql(&content, sql),
                    Provenance::Unstated,
                )
            });
            let lineage;
            (content, lineage) = store.merge_heads(Format::Sqlite, &heads, options).unwrap();
            base = store.add_version(0, &heads, content.clone(), Provenance::Recorded(lineage));
        }
        assert_eq!(
            query_texts(&content, "SELECT subjects FROM photos"),
            expected
        );
    }
}

#[test]
fn reference_that_is_written_under_an_old_key_follows_or_is_refused() {
    let base = execute_sql(
        &[],
        &[SCHEMA, "CREATE TABLE photos (nest INTEGER)"].concat(),
    );
    let (mut store, heads) =
        MemoryStore::with_fork(&base, &[LEFT, RIGHT].map(|sql| execute_sql(&base, sql)));
    let view = store
        .merge_heads(Format::Sqlite, &heads, MergeOptions::AUTOMATIC)
        .unwrap()
        .0;
    let edited = execute_sql(&view, "UPDATE nests SET eggs = 1 WHERE fid = 1");
    let left = store.add_version(0, &heads, edited, Provenance::OnView);
    for (table, expected) in [("photos", None), ("visits", Some(vec!["b3".to_owned()]))] {
        let content = execute_sql(
            &store.contents[&heads[1]],
            &format!("INSERT INTO {table} (nest) VALUES (3)"),
        );
        let right = store.add_version(1, &heads[1..], content, Provenance::Unstated);
        let merged = store.merge_heads(Format::Sqlite, &[left, right], MergeOptions::AUTOMATIC);
        let sql = format!("SELECT name FROM {table} JOIN nests ON nests.fid = nest");
        assert_eq!(
            merged.ok().map(|(content, _)| query_texts(&content, &sql)),
            expected
        );
    }
}

#[test]
fn reference_to_a_key_that_was_used_again_is_refused() {
    let plots = "CREATE TABLE plots (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO plots VALUES (1, 'x'), (2, 'old');";
    for (clause, expected) in [
        ("", "may refer to a row"),
        ("REFERENCES plots", "another row under that key"),
    ] {
        assert_refused(
            &format!("{plots} CREATE TABLE notes (subject INTEGER {clause})"),
            [
                "DELETE FROM plots WHERE id = 2; INSERT INTO plots (name) VALUES ('new')",
                "INSERT INTO notes VALUES (2)",
            ],
            expected,
        );
    }
}

#[test]
fn foreign_key_to_a_unique_value_that_moved_or_was_deleted_is_refused() {
    let setup = "CREATE UNIQUE INDEX names ON nests (name); CREATE TABLE tags (label TEXT REFERENCES nests (name));
        INSERT INTO tags VALUES ('misspelled')";
    for left in [
        "UPDATE nests SET name = 'third' WHERE fid = 2; UPDATE nests SET name = 'second' WHERE fid = 1",
        "DELETE FROM nests WHERE fid = 2",
    ] {
        for right in [
            "INSERT INTO tags VALUES ('second')",
            "UPDATE tags SET label = 'second'",
        ] {
            for padding in ["", LEFT] {
                assert_refused(
                    setup,
                    [&[padding, left].concat(), right],
                    "another version changed or deleted",
                );
            }
        }
    }
}

#[test]
fn link_that_two_versions_add_is_not_doubled() {
    let link = "INSERT INTO links VALUES (1, 2)";
    assert_refused(
        RELATION,
        [&[LEFT, link].concat(), link],
        "was added in several versions",
    );
}

#[test]
fn rewritten_and_corrected_layer_takes_no_edit_of_its_changed_rows() {
    let setup = "ALTER TABLE nests ADD species TEXT; UPDATE nests SET species = 'gull'";
    for rows in [
        "('second', 4, 'gull'), ('new', 1, 'gull')",
        "('first', 3, 'gull'), ('new', 1, 'tern')",
    ] {
        let left = format!(
            "DELETE FROM nests; DELETE FROM sqlite_sequence; INSERT INTO nests (name, eggs, species) VALUES {rows}"
        );
        assert_refused(
            setup,
            [&left, "INSERT INTO visits (nest) VALUES (2)"],
            "another row under that key",
        );
        assert_refused(
            setup,
            [&left, "UPDATE nests SET species = 'skua' WHERE fid = 2"],
            "changed differently",
        );
        let merged = merge_edits(setup, [&left, RIGHT]).unwrap();
        assert_eq!(
            query_texts(&merged, "SELECT name FROM nests WHERE fid > 1"),
            ["new", "b3"]
        );
    }
}
