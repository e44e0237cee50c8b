//! Edits with more than one plausible meaning, which are refused.

use std::{collections::BTreeSet, fs};

use gannet_merge::{ConflictKind, Format, Lineage, MergeOptions, Provenance, Refusal, VersionId};

use crate::store::*;

#[test]
fn ambiguous_csv_edits_are_refused() {
    for [base, left, right] in [
        [
            "d,site,sp,n\nmon,A,gull,1\nmon,A,tern,2\n",
            "d,site,sp,n\nmon,A,tern,3\n",
            "d,site,sp,n\nmon,A,gull,1\n",
        ],
        [
            ",site,sp,n\n1,A,gull,1\n2,B,gull,2\n",
            ",site,sp,n\n1,B,gull,2\n",
            ",site,sp,n\n1,A,gull,1\n",
        ],
        [
            "s,gull,note\nA,1,g\n",
            "s,tern,note,gull,note\nA,,,1,g\n",
            "s,gull,note\nA,1,g\nB,3,h\n",
        ],
        [
            "s,n\nA,1\n",
            "s,n\nA,1\nB,2\nC,3\n",
            "s,n,ok\nA,1,y\nB,2,y\nC,3,y\n",
        ],
        [
            "s,lat,lon\nA,1,50\n",
            "s,lon,lat\nA,1,50\n",
            "s,lat,lon\nA,1,50\nB,2,51\n",
        ],
    ] {
        let (store, heads) = MemoryStore::with_fork(base.as_bytes(), &[left, right]);
        let result = store.merge_heads(Format::Csv, &heads, MergeOptions::AUTOMATIC);
        assert!(result.is_err(), "{left:?}");
    }
}

#[test]
fn ambiguous_database_edits_are_refused() {
    let base = execute_sql(
        &[],
        "CREATE TABLE nests (fid INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT, eggs REAL);
         INSERT INTO nests (name) VALUES ('first'), ('second'), ('third')",
    );
    for sql in [
        "DELETE FROM nests; DELETE FROM sqlite_sequence;
         INSERT INTO nests (name) VALUES ('second'), ('third'), ('new')",
        "ALTER TABLE nests ADD state TEXT DEFAULT 'ok'; UPDATE nests SET state = NULL WHERE fid = 1",
    ] {
        let sides =
            [sql, "UPDATE nests SET eggs = 9 WHERE fid = 2"].map(|sql| execute_sql(&base, sql));
        let (store, heads) = MemoryStore::with_fork(&base, &sides);
        let result = store.merge_heads(Format::Sqlite, &heads, MergeOptions::AUTOMATIC);
        assert!(result.is_err(), "{sql}");
    }
}

/// Takes the first alternative of each conflict.
const FIRST_CHOICES: MergeOptions = MergeOptions {
    is_automatic: false,
    choose: &|_| Some(0),
};

fn merge_texts(
    format: Format,
    [base, left, right]: [&str; 3],
    options: MergeOptions,
) -> Result<String, Refusal> {
    let (store, heads) = MemoryStore::with_fork(base.as_bytes(), &[left, right]);
    Ok(String::from_utf8(store.merge_heads(format, &heads, options)?.0).unwrap())
}

#[test]
fn column_with_another_meaning_takes_a_new_record_only_after_a_choice() {
    for [base, left, record, cause] in [
        [
            "n,mass\nA,2950\nB,3120\nC,2870\n",
            "n,mass\nA,2.95\nB,3.12\nC,2.87\n",
            "D,3000\n",
            "one factor",
        ],
        [
            "n,day\nA,2027-05-01\nB,2027-05-02\n",
            "n,day\nA,01/05/2027\nB,02/05/2027\n",
            "C,2027-05-03\n",
            "notation",
        ],
        [
            "n;mass\nA;2,95\n",
            "n;mass\nA;2.95\n",
            "B;3,10\n",
            "decimal marks",
        ],
        [
            "Site,north\nid,lat,lon\n",
            "Site,north\nid,lon,lat\n",
            "1,55,-5\n",
            "",
        ],
        [
            "# A, B, C\nid,lat,lon,sp\n1,55,-5,x\n",
            "# A, B, C\nid,lon,lat,sp\n1,-5,55,x\n",
            "2,56,-6,y\n",
            "column",
        ],
        [
            "p,May,July\n-,adults,chicks\n1,20,3\n",
            "p,May,July\n-,chicks,adults\n1,3,20\n",
            "2,30,4\n",
            "moved values",
        ],
        [
            "p,n,n\nA,1,3\n",
            "p,n,n,n\nA,1,2,3\n",
            "B,4,6\n",
            "another column with that name",
        ],
    ] {
        let right = [base, record].concat();
        let texts = [base, left, &right];
        let refusal = merge_texts(Format::Csv, texts, MergeOptions::AUTOMATIC).unwrap_err();
        assert!(refusal.to_string().contains(cause), "{left:?}: {refusal}");
        let merged = merge_texts(Format::Csv, texts, FIRST_CHOICES).unwrap();
        assert!(
            merged.starts_with(left) && merged.contains(record.trim_end()),
            "{merged:?}"
        );
    }
}

#[test]
fn notes_that_lose_their_numbers_are_no_conversion() {
    let base = "site,eggs,note\nA,1,revisit 3/6\nB,2,revisit 5/6\nC,3,\n";
    let left = "site,eggs,note\nA,1,done\nB,2,done\nC,3,\n";
    let texts = [base, left, &[base, "D,4,wet\n"].concat()];
    let merged = merge_texts(Format::Csv, texts, MergeOptions::AUTOMATIC).unwrap();
    assert_eq!(merged, [left, "D,4,wet\n"].concat());
}

#[test]
fn sorted_conversion_with_many_new_records_is_refused() {
    let base = "site,length\nA,12\nB,17\nC,25\nD,31\n";
    let appended =
        String::from_iter((0..20).map(|index| format!("new{index},{}\n", 101 + index * 11)));
    let left = format!("site,length\nD,310\nC,250\nB,170\nA,120\n{appended}");
    let texts = [base, &left, &[base, "E,20\n"].concat()];
    let refusal = merge_texts(Format::Csv, texts, MergeOptions::AUTOMATIC).unwrap_err();
    assert!(refusal.to_string().contains("one factor"), "{refusal}");
}

#[test]
fn records_that_resemble_a_deleted_one_are_no_corrected_copies() {
    let base = "site,day,species,eggs\nA,mon,tern,1\n";
    let add_record = |record: &str| [base, record].concat().into_bytes();
    let sides = [
        add_record("B,tue,gull,2\n"),
        base.replace(",1", ",9").into_bytes(),
    ];
    let (mut store, sides) = MemoryStore::with_fork(base.as_bytes(), &sides);
    let deleted = store.add_version(0, &sides[..1], add_record(""), Provenance::Unstated);
    let heads = [
        sides[1],
        store.add_version(
            0,
            &[deleted],
            add_record("C,tue,gull,2\n"),
            Provenance::Unstated,
        ),
        store.add_version(
            2,
            &[deleted],
            add_record("D,tue,gull,2\n"),
            Provenance::Unstated,
        ),
    ];
    let (merged, _) = (store.merge_heads(Format::Csv, &heads, MergeOptions::AUTOMATIC)).unwrap();
    assert_eq!(String::from_utf8(merged).unwrap().lines().count(), 4);
}

#[test]
fn bulk_edits_that_keep_the_meaning_merge_with_a_new_record() {
    for [base, left, record] in [
        [
            "n,c,seen\nA,10,may\nB,20,may\nC,30,may\n",
            "n,c,seen\nA,12,june\nB,19,june\nC,45,june\n",
            "D,5,may\n",
        ],
        [
            "n,day\nA,2027-05-01\nB,2027-05-02\n",
            "n,day\nA,2027-06-01\nB,2027-06-02\n",
            "C,2027-05-03\n",
        ],
        [
            "n;Mass, g\nA;10,5\n",
            "n;Mass, g\nA;10,5\nB;12\n",
            "C;11,5\n",
        ],
    ] {
        let merged = merge_texts(
            Format::Csv,
            [base, left, &[base, record].concat()],
            MergeOptions::AUTOMATIC,
        )
        .unwrap();
        let expected = [left, record].concat();
        assert_eq!(
            BTreeSet::from_iter(merged.lines()),
            BTreeSet::from_iter(expected.lines())
        );
    }
}

#[test]
fn records_that_release_0_3_0_garbles_are_merged_only_on_request() {
    for [base, left, right, expected] in [
        [
            "n;Mass, g;Size, mm\nA;1,5;2,5\n",
            "n;Mass, g;Size, mm;Width, mm\nA;1,5;2,5;7,5\n",
            "n;Mass, g;Size, mm\nA;1,5;2,5\nB;3,5;4,5\n",
            "n;Mass, g;Size, mm;Width, mm\nA;1,5;2,5;7,5\nB;3,5;4,5;\n",
        ],
        [
            "n\tsite\nA\tx\n",
            "n\tsite\tc\nA\tx\t1\n",
            "n\tsite\nA\tx\nB\t\"Old\" rock\n",
            "n\tsite\tc\nA\tx\t1\nB\t\"Old\" rock\t\n",
        ],
    ] {
        let refusal =
            merge_texts(Format::Csv, [base, left, right], MergeOptions::AUTOMATIC).unwrap_err();
        assert!(refusal.to_string().contains("resolve --merge"), "{refusal}");
        let options = MergeOptions {
            is_automatic: false,
            ..MergeOptions::AUTOMATIC
        };
        assert_eq!(
            merge_texts(Format::Csv, [base, left, right], options).as_deref(),
            Ok(expected)
        );
    }
}

#[test]
fn added_column_keeps_the_quotes_of_other_records() {
    let texts = ["n,v\nA,1\n", "n,v,w\nA,1,2\n", "n,v\nA,1\n\"NA\",\"\"\n"];
    let merged = merge_texts(Format::Csv, texts, MergeOptions::AUTOMATIC);
    assert_eq!(merged.as_deref(), Ok("n,v,w\nA,1,2\n\"NA\",\"\",\n"));
}

#[test]
fn alternative_names_only_an_author_who_changed_the_cell() {
    let base = "nest,eggs,chicks\nN1,1,2\n";
    for (sides, expected) in [
        (["N1,5,2\n", "N1,1,6\n"], [["", "alice"], ["", "bob"]]),
        (
            ["N1,3,4\n", "N1,5,6\n"],
            [["alice", "bob"], ["alice", "bob"]],
        ),
    ] {
        let [left, right] = sides.map(|record| format!("nest,eggs,chicks\n{record}"));
        let refusal =
            merge_texts(Format::Csv, [base, &left, &right], MergeOptions::AUTOMATIC).unwrap_err();
        let authors = refusal.get_conflicts().iter().map(|conflict| {
            BTreeSet::from_iter(
                conflict
                    .alternatives
                    .iter()
                    .map(|alternative| &*alternative.author),
            )
        });
        assert_eq!(
            Vec::from_iter(authors),
            expected.map(BTreeSet::from),
            "{refusal}"
        );
    }
}

#[test]
fn conversion_on_a_view_is_recorded_in_its_lineage() {
    let header = "n,mass\n";
    let [base, left, right] =
        ["A,2000\n", "A,2000\nB,3000\n", "A,2000\nC,4000\n"].map(|rows| [header, rows].concat());
    let (mut store, heads) = MemoryStore::with_fork(base.as_bytes(), &[left, right]);
    let (view, lineage) =
        (store.merge_heads(Format::Csv, &heads, MergeOptions::AUTOMATIC)).unwrap();
    let view = String::from_utf8(view).unwrap();
    let edits = [view.replace("000", ""), view.clone() + "D,5000\n"];
    let [old_path, new_path] = ["old", "new"].map(|name| store.directory.path().join(name));
    fs::write(&old_path, &view).unwrap();
    let edited = Vec::from_iter(edits.into_iter().enumerate().map(|(device, edit)| {
        fs::write(&new_path, &edit).unwrap();
        let bytes = lineage
            .append_edit(&Format::Csv.compare(&old_path, &new_path).unwrap())
            .encode();
        let provenance = Provenance::Recorded(Lineage::decode(&bytes).unwrap());
        store.add_version(device, &heads, edit.into_bytes(), provenance)
    }));
    let refusal = (store.merge_heads(Format::Csv, &edited, MergeOptions::AUTOMATIC)).unwrap_err();
    assert!(refusal.to_string().contains("one factor"), "{refusal}");
}

#[test]
fn long_chain_of_edited_views_without_lineages_is_merged() {
    let (mut store, mut heads) = MemoryStore::with_fork(b"n,v\n", &["n,v\nA,0\n", "n,v\nB,0\n"]);
    for round in 1..=12 {
        let (view, _) = (store.merge_heads(Format::Csv, &heads, MergeOptions::AUTOMATIC)).unwrap();
        heads = Vec::from_iter(["A", "B"].iter().enumerate().map(|(device, name)| {
            let content = [&view, format!("{name},{round}\n").as_bytes()].concat();
            store.add_version(device, &heads, content, Provenance::OnView)
        }));
    }
    store.lineages.lock().unwrap().clear();
    let (merged, _) = (store.merge_heads(Format::Csv, &heads, MergeOptions::AUTOMATIC)).unwrap();
    assert_eq!(
        String::from_utf8(merged).unwrap().lines().count(),
        1 + 2 * 13
    );
}

#[test]
fn similar_row_that_reuses_a_key_after_a_restore_takes_no_edit() {
    let first = execute_sql(
        &[],
        "CREATE TABLE nests (fid INTEGER PRIMARY KEY AUTOINCREMENT, tag TEXT, species TEXT, colony TEXT, note TEXT)",
    );
    let insert_nest = |tag| {
        execute_sql(
            &first,
            &format!(
                "INSERT INTO nests (tag, species, colony) VALUES ('{tag}', 'gannet', 'north')"
            ),
        )
    };
    let (mut store, parents) = MemoryStore::with_fork(&first, &[insert_nest("monday")]);
    let noted = execute_sql(
        &store.contents[&parents[0]],
        "UPDATE nests SET note = 'wet'",
    );
    let restored = store.add_version(0, &parents, first.clone(), Provenance::Unstated);
    let heads = [
        store.add_version(0, &[restored], insert_nest("tuesday"), Provenance::Unstated),
        store.add_version(1, &parents, noted, Provenance::Unstated),
    ];
    let refusal = (store.merge_heads(Format::Sqlite, &heads, MergeOptions::AUTOMATIC))
        .map(drop)
        .unwrap_err();
    assert!(
        refusal.to_string().contains("edited or replaced"),
        "{refusal}"
    );
}

#[test]
fn rescaled_database_column_takes_a_new_row_only_after_a_choice() {
    let base = execute_sql(
        &[],
        "CREATE TABLE birds (fid INTEGER PRIMARY KEY AUTOINCREMENT, ring TEXT, mass REAL);
         INSERT INTO birds (ring, mass) VALUES ('a', 2950), ('b', 3120), ('c', 2870)",
    );
    let sides = [
        "UPDATE birds SET mass = mass / 1000",
        "INSERT INTO birds (ring, mass) VALUES ('d', 3000)",
    ]
    .map(|sql| execute_sql(&base, sql));
    let (store, heads) = MemoryStore::with_fork(&base, &sides);
    let refusal = (store.merge_heads(Format::Sqlite, &heads, MergeOptions::AUTOMATIC))
        .map(drop)
        .unwrap_err();
    assert!(refusal.to_string().contains("one factor"), "{refusal}");
    let (merged, _) = store
        .merge_heads(Format::Sqlite, &heads, FIRST_CHOICES)
        .unwrap();
    assert_eq!(
        query_texts(&merged, "SELECT ring || mass FROM birds"),
        ["a2.95", "b3.12", "c2.87", "d3000.0"]
    );
}

#[test]
fn other_delimiter_inside_cells_does_not_prevent_a_merge() {
    for [base, left_record, right_record] in [
        [
            "10:00,1.5,OK|GPS\n11:00,1.7,OK|GPS\n",
            "12:00,1.6,OK\n",
            "13:00,1.4,OK|GPS\n",
        ],
        ["nest,observers (a;b)\nN1,AB;CD\n", "N2,AB\n", "N3,CD;EF\n"],
    ] {
        let [left, right] = [left_record, right_record].map(|record| [base, record].concat());
        let merged =
            merge_texts(Format::Csv, [base, &left, &right], MergeOptions::AUTOMATIC).unwrap();
        assert_eq!(
            BTreeSet::from_iter(merged.lines()),
            BTreeSet::from_iter(left.lines().chain(right.lines()))
        );
    }
}

#[test]
fn values_that_move_in_only_some_records_are_no_moved_column() {
    let base = "n,site,planned,visited\nA,x,05-01,\nB,x,05-02,\nC,x,05-03,\nD,x,,\n";
    let left = "n,site,planned,visited\nA,x,05-01,\nB,x,,05-02\nC,x,,05-03\nD,x,,\n";
    let record = "E,y,05-04,\n";
    let texts = [base, left, &[base, record].concat()];
    let merged = merge_texts(Format::Csv, texts, MergeOptions::AUTOMATIC);
    assert_eq!(merged, Ok([left, record].concat()));
}

#[test]
fn repeated_line_moves_with_the_unique_line_above_it() {
    let texts = [
        "# a\nopen\n# b\none\ntwo\nopen\n# c\nthree\n",
        "# b\none\ntwo\nopen\n# c\nthree\n# a\nopen\n",
        "# a\nopen\nnote\n# b\none\ntwo\nopen\n# c\nthree\n",
    ];
    let refusal = merge_texts(Format::Text(None), texts, MergeOptions::AUTOMATIC).unwrap_err();
    assert!(refusal.to_string().contains("moved"), "{refusal}");
}

#[test]
fn line_below_a_moved_section_needs_a_choice_although_no_moved_line_is_unique() {
    let rest = "# b\none\ntwo\n# c\nthree\nfour\n";
    for (section, moved_section) in [
        ("# a\nopen\n", "# A\nclosed\n"),
        ("one\nthree\n", "one\nthree\n"),
    ] {
        let texts = [
            [section, rest].concat(),
            [rest, moved_section].concat(),
            [section, "note\n", rest].concat(),
        ];
        let refusal = merge_texts(
            Format::Text(None),
            texts.each_ref().map(|text| &**text),
            MergeOptions::AUTOMATIC,
        )
        .unwrap_err();
        assert!(refusal.to_string().contains("moved"), "{refusal}");
    }
    let texts = ["a\nb\nc\nd\n", "a\nb\n", "a\nb\nc\nd\ne\n"];
    assert_eq!(
        merge_texts(Format::Text(None), texts, MergeOptions::AUTOMATIC).as_deref(),
        Ok("a\nb\ne\n")
    );
}

#[test]
fn converted_records_without_pairs_take_a_new_record_only_after_a_choice() {
    let base = "site,length,width\nN,12.5,3.1\nN,14,4.2\nS,11.2,3.6\nS,13.3,2.9\n";
    let right = [base, "S,12.9,3.3\n"].concat();
    for (records, is_converted) in [
        ("S,150,50\nS,133,29\nS,112,36\nN,140,42\nN,125,31\n", true),
        ("N,4.9,1.2\nN,5.5,1.7\nS,4.4,1.4\nS,5.2,1.1\n", true),
        ("N,22.5,13.1\nN,24,14.2\nS,21.2,13.6\nS,23.3,12.9\n", false),
    ] {
        let left = ["site,length,width\n", records].concat();
        let result = merge_texts(Format::Csv, [base, &left, &right], MergeOptions::AUTOMATIC);
        let has_question = result
            .as_ref()
            .is_err_and(|refusal| refusal.to_string().contains("one factor"));
        assert_eq!(
            (has_question, result.is_ok()),
            (is_converted, !is_converted),
            "{records}: {result:?}"
        );
    }
}

#[test]
fn rounded_conversion_of_sorted_records_is_refused() {
    let lengths = Vec::from_iter((0..40).map(|index| 10.0 + f64::from(index * 37 % 83) / 7.0));
    let format_table = |lengths: &[f64], places: usize| {
        let format_record = |length: &f64| format!("{length:.places$},{:.places$}\n", length * 3.0);
        "length,width\n".to_owned() + &String::from_iter(lengths.iter().map(format_record))
    };
    for record_count in [5, 12, 40] {
        let base = format_table(&lengths[..record_count], 3);
        let right = base.clone() + "12.9,33.3\n";
        for (factor, offset, places) in [
            (2.54, 0.0, 0),
            (2.54, 0.0, 1),
            (0.3048, 0.0, 2),
            (1.0, 40.0, 1),
        ] {
            let old_lengths = lengths[..record_count].iter();
            let mut new_lengths =
                Vec::from_iter(old_lengths.map(|length| length * factor + offset));
            new_lengths.sort_by(|left, right| right.total_cmp(left));
            let left = format_table(&new_lengths, places);
            let result = merge_texts(Format::Csv, [&base, &left, &right], MergeOptions::AUTOMATIC);
            assert_eq!(
                result.is_err_and(|refusal| refusal.to_string().contains("one factor")),
                offset == 0.0,
                "record_count {record_count}, factor {factor}, places {places}"
            );
        }
    }
}

/// Adds a run of plain edits by `device` to `parent`, each with `base` and one of `suffixes`. Returns the last.
fn add_edits(
    store: &mut MemoryStore,
    device: usize,
    parent: VersionId,
    base: &str,
    suffixes: &[&str],
) -> VersionId {
    suffixes.iter().fold(parent, |parent, suffix| {
        store.add_version(
            device,
            &[parent],
            [base, suffix].concat().into(),
            Provenance::Unstated,
        )
    })
}

#[test]
fn copy_of_a_record_needs_a_choice_after_later_commits() {
    let base = "id,sp,n\nA,gull,1\n";
    for (left, right) in [
        (
            &["X,tern,30\n", "X,tern,3\n"][..],
            &["B,skua,2\nX,tern,30\n"][..],
        ),
        (
            &["X,tern,30\n", "X,tern,3\n"],
            &["B,skua,2\nX,tern,30\n", "B,skua,2\nX,gull,30\n"],
        ),
        (
            &["X,tern,30\n", "X,tern,30\nC,auk,4\n"],
            &["X,tern,30\n", "X,tern,30\nB,skua,2\n"],
        ),
    ] {
        let mut store = MemoryStore::new();
        let root = store.add_version(0, &[], base.into(), Provenance::Unstated);
        let heads = [(0, left), (1, right)]
            .map(|(device, suffixes)| add_edits(&mut store, device, root, base, suffixes));
        let refusal = store
            .merge_heads(Format::Csv, &heads, MergeOptions::AUTOMATIC)
            .map(drop)
            .unwrap_err();
        assert!(
            matches!(refusal.get_conflicts(), [conflict] if conflict.kind == ConflictKind::EqualRows),
            "{refusal}"
        );
        let options = MergeOptions {
            is_automatic: false,
            choose: &|_| Some(1),
        };
        let merged =
            String::from_utf8(store.merge_heads(Format::Csv, &heads, options).unwrap().0).unwrap();
        assert_eq!(
            (merged.matches("X,").count(), merged.matches("B,").count()),
            (1, 1),
            "{merged}"
        );
    }
}

#[test]
fn corrected_copy_of_a_database_row_needs_a_choice() {
    let base = execute_sql(
        &[],
        "CREATE TABLE nests (fid INTEGER PRIMARY KEY AUTOINCREMENT, tag TEXT, mass REAL);
         CREATE TABLE gpkg_contents AS SELECT 'nests' AS table_name",
    );
    let sides = ["('X', 30)", "('B', 2), ('X', 30)"].map(|rows| {
        execute_sql(
            &base,
            &format!("INSERT INTO nests (tag, mass) VALUES {rows}"),
        )
    });
    let (mut store, mut heads) = MemoryStore::with_fork(&base, &sides);
    heads[0] = store.add_version(
        0,
        &heads[..1],
        execute_sql(&sides[0], "UPDATE nests SET mass = 3"),
        Provenance::Unstated,
    );
    let refusal = store
        .merge_heads(Format::Sqlite, &heads, MergeOptions::AUTOMATIC)
        .map(drop)
        .unwrap_err();
    assert!(
        refusal.to_string().contains("added in several versions"),
        "{refusal}"
    );
}

#[test]
fn cell_of_a_row_that_a_third_head_lacks_names_only_its_editor() {
    let base = "nest,eggs,chicks\nN1,1,2\n";
    let (mut store, parents) = MemoryStore::with_fork(
        base.as_bytes(),
        &["N2,3,4\n", "N3,5,6\n"].map(|record| [base, record].concat()),
    );
    let heads = [
        add_edits(&mut store, 0, parents[0], base, &["N2,7,4\n"]),
        add_edits(&mut store, 2, parents[0], base, &["N2,3,8\n"]),
        parents[1],
    ];
    let refusal = store
        .merge_heads(Format::Csv, &heads, MergeOptions::AUTOMATIC)
        .map(drop)
        .unwrap_err();
    assert_eq!(
        refusal.to_string().matches("unchanged in the row").count(),
        2,
        "{refusal}"
    );
}

#[test]
fn parent_that_sorts_after_its_child_is_not_ignored() {
    let base = "id,sp,n\nA,gull,1\n";
    let mut store = MemoryStore::new();
    let root = store.add_version(0, &[], base.into(), Provenance::Unstated);
    let lost = add_edits(
        &mut store,
        1,
        root,
        base,
        &["W,auk,1\n", "W,auk,2\n", "X,tern,30\n"],
    );
    let heads = [
        add_edits(&mut store, 0, root, base, &["X,tern,3\n"]),
        add_edits(&mut store, 1, lost, base, &["X,tern,30\nB,skua,2\n"]),
    ];
    store
        .history
        .0
        .get_mut(&heads[0])
        .unwrap()
        .parents
        .push(lost);
    let refusal = store
        .merge_heads(Format::Csv, &heads, MergeOptions::AUTOMATIC)
        .map(drop)
        .unwrap_err();
    assert!(refusal.to_string().contains("resolve --merge"), "{refusal}");
    let (merged, _) = store
        .merge_heads(Format::Csv, &heads, FIRST_CHOICES)
        .unwrap();
    assert_eq!(
        String::from_utf8(merged).unwrap(),
        [base, "X,tern,3\nB,skua,2\n"].concat()
    );
}

#[test]
fn restore_of_a_file_that_is_no_version_marks_reused_keys() {
    let first = execute_sql(
        &[],
        "CREATE TABLE nests (fid INTEGER PRIMARY KEY AUTOINCREMENT, tag TEXT, species TEXT, colony TEXT, note TEXT)",
    );
    let insert_nest = |tag| {
        execute_sql(
            &first,
            &format!(
                "INSERT INTO nests (tag, species, colony) VALUES ('{tag}', 'gannet', 'north')"
            ),
        )
    };
    let base = insert_nest("monday");
    let (mut store, mut heads) = MemoryStore::with_fork(
        &base,
        &[
            first.clone(),
            execute_sql(&base, "UPDATE nests SET note = 'wet'"),
        ],
    );
    store.history.0.get_mut(&heads[0]).unwrap().is_restored = true;
    heads[0] = store.add_version(0, &heads[..1], insert_nest("tuesday"), Provenance::Unstated);
    let refusal = store
        .merge_heads(Format::Sqlite, &heads, MergeOptions::AUTOMATIC)
        .map(drop)
        .unwrap_err();
    assert!(
        refusal.to_string().contains("edited or replaced"),
        "{refusal}"
    );
}

#[test]
fn earlier_merges_with_both_kinds_of_pairs_are_merged_again() {
    let base =
        "day,site,eggs,chicks\n02-01,east,8,8\n03-02,south,5,6\n02-01,west,9,9\n01-02,north,3,0\n";
    let mut store = MemoryStore::new();
    let root = store.add_version(0, &[], base.into(), Provenance::Unstated);
    let (mut parent, mut content) = (root, base.to_owned());
    for (old, new, options) in [
        (
            "01-02,north,3,0\n",
            "01-02,north,1,2\n01-03,north,3,0\n",
            MergeOptions::AUTOMATIC,
        ),
        (
            "03-02,south,5,6\n",
            "03-02,south,4,7\n03-03,south,5,6\n",
            FIRST_CHOICES,
        ),
    ] {
        let heads = [
            add_edits(&mut store, 1, parent, &content.replace(old, new), &[""]),
            add_edits(
                &mut store,
                0,
                parent,
                &content,
                &[&format!("{},isle,{0},{0}\n", content.len()).repeat(4)],
            ),
        ];
        let (merged, lineage) = store.merge_heads(Format::Csv, &heads, options).unwrap();
        content = String::from_utf8(merged.clone()).unwrap();
        parent = store.add_version(0, &heads, merged, Provenance::Recorded(lineage));
    }
    let heads = [
        parent,
        add_edits(&mut store, 2, root, base, &["04-01,cliff,0,1\n"]),
    ];
    let (merged, _) = store
        .merge_heads(Format::Csv, &heads, FIRST_CHOICES)
        .unwrap();
    assert_eq!(
        String::from_utf8(merged).unwrap(),
        content + "04-01,cliff,0,1\n"
    );
}

#[test]
fn added_constant_is_no_conversion() {
    let [base, left] = [[100, 101, 102, 500], [101, 102, 103, 501]].map(|values| {
        String::from_iter(
            std::iter::once("n,v\n".to_owned()).chain(
                values
                    .iter()
                    .zip('A'..)
                    .map(|(value, name)| format!("{name},{value}\n")),
            ),
        )
    });
    let merged = merge_texts(
        Format::Csv,
        [&base, &left, &(base.clone() + "E,7\n")],
        MergeOptions::AUTOMATIC,
    );
    assert_eq!(merged, Ok(left + "E,7\n"));
}
