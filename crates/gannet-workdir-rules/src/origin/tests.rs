use gannet_core::codec::Reader;
use gannet_model::TreePath;
use gannet_testing::generate_bytes;

use super::*;
use crate::{EarlierBases, graph::tests::list_versions, read_slice_range};

const BASE: &str = "site,count\nnorth,1\nsouth,2\n";

/// The `versions` are oldest first, and the last is checked out.
#[derive(Default)]
struct Save<'a> {
    versions: &'a [&'a [u8]],
    saved: &'a [u8],
    is_unread: bool,
    are_bases_absent: bool,
    recorded: Option<RecordedSave>,
}

impl Save<'_> {
    fn get_base(&self, index: usize) -> &[u8] {
        self.versions[self.versions.len() - 1 - index]
    }

    fn find_base_index(&self) -> usize {
        (find_origin(self).into_stale_save()).map_or(0, |stale| stale.base_index)
    }
}

impl SaveEvidence for Save<'_> {
    fn list_base_sizes(&self) -> Vec<u64> {
        Vec::from_iter(self.versions.iter().rev().map(|base| base.len() as u64))
    }

    fn starts_with_base(&self, index: usize) -> bool {
        self.saved.starts_with(self.get_base(index))
    }

    fn read_saved(&self) -> Option<Vec<u8>> {
        Some(self.saved.to_vec())
    }

    fn read_base(&self, index: usize) -> Option<Vec<u8>> {
        (!self.are_bases_absent).then(|| self.get_base(index).to_vec())
    }

    fn is_update_unread(&self) -> bool {
        self.is_unread
    }

    fn get_recorded_save(&self) -> Option<&RecordedSave> {
        self.recorded.as_ref()
    }
}

fn create_save<'a>(versions: &'a [&'a [u8]], saved: &'a [u8]) -> Save<'a> {
    Save {
        versions,
        saved,
        ..Save::default()
    }
}

/// Returns the bytes of a database after `statements`.
pub fn build_database(statements: &[&str]) -> Vec<u8> {
    let file = tempfile::NamedTempFile::new().unwrap();
    let connection = rusqlite::Connection::open(file.path()).unwrap();
    connection
        .execute_batch("PRAGMA synchronous = OFF")
        .unwrap();
    connection.execute_batch(&statements.join(";")).unwrap();
    std::fs::read(file.path()).unwrap()
}

/// Returns a ZIP file whose members are stored without compression.
fn build_archive(members: &[(&str, &str)]) -> Vec<u8> {
    let mut archive = rawzip::ZipArchiveWriter::new(Vec::new());
    for (path, xml) in members {
        let (mut entry, config) = archive.new_file(*path).start().unwrap();
        let mut writer = config.wrap(&mut entry);
        std::io::Write::write_all(&mut writer, xml.as_bytes()).unwrap();
        let (_, descriptor) = writer.finish().unwrap();
        entry.finish(descriptor).unwrap();
    }
    archive.finish().unwrap()
}

/// Returns a workbook with a name, a number and a formula in each row.
fn build_workbook(rows: &[(&str, &str)]) -> Vec<u8> {
    let (mut strings, mut sheet) = (String::new(), String::new());
    for (index, (name, number)) in rows.iter().enumerate() {
        strings.insert_str(0, &format!("<si><t>{name}</t></si>"));
        let string_index = rows.len() - 1 - index;
        sheet += &format!(
            r#"<row><c r="A{index}" t="s"><v>{string_index}</v></c><c r="C{index}"><v>{number}</v></c>
            <c r="D{index}"><f>COUNT(C:C)</f><v>{}</v></c></row>"#,
            rows.len()
        );
    }
    build_archive(&[
        ("xl/worksheets/sheet1.xml", &sheet),
        ("xl/sharedStrings.xml", &strings),
    ])
}

#[test]
fn rows_show_the_base_of_a_workbook() {
    let (north, south, east) = (("north", "1.1"), ("s&amp;w", "2"), ("east", "3"));
    let rewritten = [("north", "1.1000000000000001"), ("s&#38;w", "2.0")];
    let versions = [&[north, south][..], &[rewritten[0], rewritten[1], east]].map(build_workbook);
    let versions = versions.each_ref().map(Vec::as_slice);
    for (rows, expected) in [
        (&[north, south, ("west", "3")][..], &["east, 3"][..]),
        (&[("north", "7"), south], &["east, 3"]),
        (&[north, south, east, ("west", "5")], &[]),
        (&[north, south, ("east", "4")], &[]),
        (&[south, east], &[]),
    ] {
        let stale = find_origin(&create_save(&versions, &build_workbook(rows))).into_stale_save();
        assert_eq!(stale.is_some(), !expected.is_empty(), "{rows:?}");
        assert_eq!(stale.unwrap_or_default().missing.labels, expected);
    }
}

#[test]
fn phrases_show_the_base_of_a_text_document() {
    let build_document = |ending: &str| {
        let first = "<w:p><w:t>The colony had 400 </w:t><w:t>nests in the spring.</w:t></w:p>";
        let xml = format!("{first}<w:p><w:t>{ending}</w:t></w:p>");
        build_archive(&[("word/document.xml", &xml)])
    };
    let versions = ["", "A storm in July destroyed a third of tem."].map(build_document);
    let versions = versions.each_ref().map(Vec::as_slice);
    for (ending, expected) in [
        ("A third of the chicks were ringed in July.", 1),
        ("A storm in July destroyed a third of them.", 0),
    ] {
        let actual = create_save(&versions, &build_document(ending)).find_base_index();
        assert_eq!(actual, expected, "{ending}");
    }
}

#[test]
fn geometries_show_the_base_of_a_shapefile() {
    let build_shapes = |points: &[u32]| {
        let mut bytes = [9994, 0, 0, 0, 0, 0, points.len() as u32]
            .map(u32::to_be_bytes)
            .concat();
        bytes.resize(100, 0);
        for (point, number) in points.iter().zip(1..) {
            bytes.extend([number, 2, *point].map(u32::to_be_bytes).concat());
        }
        bytes
    };
    for (update, saved, expected) in [
        (&[1, 2, 7][..], &[1, 2, 3, 9][..], 1),
        (&[1, 2, 3, 4], &[2, 3, 4], 0),
        (&[1, 2, 3, 4], &[1, 2, 3, 5], 0),
        (&[2, 3], &[2, 3, 5], 0),
    ] {
        let versions = [&[1, 2, 3], update].map(build_shapes);
        let versions = versions.each_ref().map(Vec::as_slice);
        let actual = create_save(&versions, &build_shapes(saved)).find_base_index();
        assert_eq!(actual, expected, "{update:?}, {saved:?}");
    }
}

#[test]
fn gzip_file_is_compared_by_its_content() {
    let compress = |rows: &str| {
        let text = format!("{BASE}{rows}");
        let encoder = flate2::bufread::GzEncoder::new(text.as_bytes(), Default::default());
        read_bounded(encoder, 1000).unwrap()
    };
    let versions = ["", "east,3\n"].map(compress);
    let versions = versions.each_ref().map(Vec::as_slice);
    for (rows, expected) in [("west,5\n", 1), ("east,3\nwest,5\n", 0)] {
        let actual = create_save(&versions, &compress(rows)).find_base_index();
        assert_eq!(actual, expected, "{rows:?}");
    }
}

#[test]
fn pixels_show_the_base_of_an_image() {
    const WIDTH: usize = 96;
    // Returns gray noise, with a red bar in the rows from each of `bar_rows`.
    let draw_pixels = |height: usize, bar_rows: &[usize]| {
        let grays = generate_bytes(0, WIDTH * height).into_iter();
        let mut samples = Vec::from_iter(grays.flat_map(|gray| [gray; 3]));
        for row in bar_rows.iter().flat_map(|row| *row..row + 3) {
            samples[3 * WIDTH * row..][..120].copy_from_slice(&[255, 0, 0].repeat(40));
        }
        samples
    };
    let encode_image = |samples: &[u8], jpeg_quality: Option<u8>| {
        let (mut bytes, height) = (Vec::new(), samples.len() / 3 / WIDTH);
        if let Some(quality) = jpeg_quality {
            let encoder = jpeg_encoder::Encoder::new(&mut bytes, quality);
            (encoder.encode(
                samples,
                WIDTH as u16,
                height as u16,
                jpeg_encoder::ColorType::Rgb,
            ))
            .unwrap();
        } else {
            let mut encoder = png::Encoder::new(&mut bytes, WIDTH as u32, height as u32);
            encoder.set_color(png::ColorType::Rgb);
            (encoder.write_header().unwrap().write_image_data(samples)).unwrap();
        }
        bytes
    };
    for qualities in [[None; 3], [90, 75, 85].map(Some)] {
        for (index, (update, saved, expected)) in [
            (draw_pixels(90, &[70]), draw_pixels(90, &[2]), 1),
            (draw_pixels(50, &[]), draw_pixels(90, &[2]), 1),
            (draw_pixels(90, &[70]), draw_pixels(90, &[2, 70]), 0),
            (draw_pixels(90, &[42, 74]), draw_pixels(90, &[2, 74]), 0),
            (draw_pixels(90, &[70]), draw_pixels(80, &[2, 70]), 0),
            (draw_pixels(90, &[70]), vec![30; 3 * WIDTH * 90], 0),
        ]
        .into_iter()
        .enumerate()
        {
            let images = [&draw_pixels(90, &[]), &update, &saved];
            let [base, update, saved] =
                std::array::from_fn(|side| encode_image(images[side], qualities[side]));
            let actual = create_save(&[&base, &update], &saved).find_base_index();
            assert_eq!(
                actual, expected,
                "case {index}, JPEG qualities {qualities:?}"
            );
        }
    }
}

#[test]
fn shared_columns_show_the_base_of_a_table_in_which_every_line_changed() {
    let update = format!("{BASE}east,3\n");
    let versions = [BASE, &update].map(str::as_bytes);
    for (saved, expected) in [
        ("site,count,note\nnorth,1,a\nsouth,2,b\n", 1),
        ("\u{feff}count;site\r\n1;north\r\n2;south\r\n", 1),
        ("site\nnorth\nsouth\n", 1),
        ("site,count,note\nnorth,1,a\nsouth,2,b\neast,3,c\n", 0),
        ("site\nsouth\neast\n", 0),
        ("site,area\nwest,1\nisland,2\n", 0),
    ] {
        let actual = create_save(&versions, saved.as_bytes()).find_base_index();
        assert_eq!(actual, expected, "{saved:?}");
    }
}

#[test]
fn settings_show_the_base_of_a_qgis_project() {
    let build_project = |user: &str, layers: &[&str]| {
        let layers = String::from_iter(layers.iter().map(|name| match user {
            "alice" => format!(
                r#"<maplayer a="{}" b="1"><id>{name}</id></maplayer>"#,
                *name == "nests"
            ),
            _ => format!(
                r#"<maplayer b="1" a="{}"><id>{name}</id></maplayer>"#,
                *name == "nests"
            ),
        }));
        let xml = format!(
            r#"<!DOCTYPE qgis><qgis saveUser="{user}"><mapcanvas><xmin>{user}</xmin></mapcanvas>{layers}</qgis>"#
        );
        build_archive(&[("map.qgs", &xml), (&format!("{user}_styles.db"), "")])
    };
    let versions = [
        build_project("bob", &["nests"]),
        build_project("alice", &["nests", "tracks"]),
    ];
    let versions = versions.each_ref().map(Vec::as_slice);
    for (layers, expected) in [
        (&["nests", "plots"][..], 1),
        (&["nests", "tracks", "plots"], 0),
        (&["tracks"], 0),
    ] {
        let actual = create_save(&versions, &build_project("bob", layers)).find_base_index();
        assert_eq!(actual, expected, "{layers:?}");
    }
}

#[test]
fn lines_show_the_base_of_a_text() {
    let append = |rows: &str| format!("{BASE}{rows}");
    let requote = |text: &str| text.replace(',', "\";\"").replace('\n', "\"\r\n\"");
    let without_north = BASE.replace("north,1\n", "");
    for (updates, saved, expected) in [
        (vec![append("east,3\n")], append("west,5\n"), 1),
        (vec![append("east,3\n")], BASE.replace('1', "7"), 1),
        (vec![append("east,3\n")], requote(&append("west,5\n")), 1),
        (vec![BASE.replace('1', "7")], append("west,5\n"), 1),
        (vec![BASE.replace("south,2\n", "")], append("west,5\n"), 1),
        (
            vec![without_north.clone(), append("east,3\n")],
            append("west,5\n"),
            2,
        ),
        (
            vec![append("east,3\n"), without_north + "east,3\n"],
            append("west,5\n"),
            2,
        ),
        (vec![append("a\n"), append("a\nb\n")], append("a\nc\n"), 1),
        (vec![BASE.replace('1', "7")], "north,1\n".into(), 1),
        // Ordinary edits: an append, corrections, a partial deletion, a conversion and a rewrite.
        (vec![append("east,3\n")], append("east,3\nwest,5\n"), 0),
        (
            vec![append("east,3\n")],
            append("east,3\n").replace('1', "7"),
            0,
        ),
        (vec![BASE.replace('1', "7")], BASE.replace('1', "8"), 0),
        (vec![append("a\nb\nc\nd\n")], append("c\n"), 0),
        (vec![append("east,3\n")], requote(&append("east,3\n")), 0),
        (vec![append("east,3\n")], "another text\n".into(), 0),
    ] {
        let updates = updates.iter().map(String::as_bytes);
        let versions = Vec::from_iter([BASE.as_bytes()].into_iter().chain(updates));
        let actual = create_save(&versions, saved.as_bytes()).find_base_index();
        assert_eq!(actual, expected, "{saved:?}");
    }
}

#[test]
fn stale_save_names_the_records_that_it_lacks() {
    let (update, saved) = (format!("{BASE}a\nb\nc\nd\n"), format!("{BASE}e\n"));
    let expected = StaleSave {
        base_index: 1,
        missing: MissingRecords {
            count: 4,
            labels: vec!["a".into(), "b".into(), "c".into()],
        },
    };
    let versions = [BASE, &update].map(str::as_bytes);
    assert_eq!(
        find_origin(&create_save(&versions, saved.as_bytes())),
        Origin::Stale(expected)
    );
}

#[test]
fn values_show_the_base_of_a_minified_document() {
    let versions: [&[u8]; 2] = [br#"[{"a":1},{"a":2}]"#, br#"[{"a":1},{"a":2},{"a":3}]"#];
    assert_eq!(
        create_save(&versions, br#"[{"a":0},{"a":2}]"#).find_base_index(),
        1
    );
    assert_eq!(
        create_save(&versions, br#"[{"a":2},{"a":3}]"#).find_base_index(),
        0
    );
}

#[test]
fn only_a_clearly_smaller_delta_or_an_unread_update_makes_an_opaque_save_stale() {
    let [base, other, third] = [1, 2, 3].map(|seed| generate_bytes(seed, 20_000));
    let patch = |content: &[u8], offset: usize| {
        [&content[..offset], b"\0edit", &content[offset..]].concat()
    };
    let (patched, recompressed) = (patch(&base, 5000), [&base[..15_000], &other].concat());
    for (update, saved, is_unread, expected) in [
        (&patched, patch(&base, 15_000), false, 1),
        (&other, patch(&base, 20_000), false, 1),
        (&other, third.clone(), true, 1),
        (&other, third.clone(), false, 0),
        (&other, patch(&other, 20_000), true, 0),
        (&patched, patch(&patched, 15_000), true, 0),
        (&recompressed, [&base[..15_000], &third].concat(), false, 0),
    ] {
        let versions = [&base[..], update];
        let save = Save {
            is_unread,
            ..create_save(&versions, &saved)
        };
        assert_eq!(
            save.find_base_index(),
            expected,
            "{} bytes, {is_unread}",
            saved.len()
        );
    }
}

#[test]
fn append_to_an_earlier_base_is_stale_without_its_content() {
    let versions: [&[u8]; 2] = [b"a\n", b"a\nb\n"];
    for (saved, expected) in [(&b"a\nc\n"[..], 1), (b"a\nb\nc\n", 0), (b"c\n", 0)] {
        let save = Save {
            are_bases_absent: true,
            ..create_save(&versions, saved)
        };
        assert_eq!(save.find_base_index(), expected);
    }
}

#[test]
fn rows_show_the_base_of_a_database() {
    let schema = "CREATE TABLE birds (id INTEGER PRIMARY KEY AUTOINCREMENT, species, count, note);
        CREATE TABLE sites (name PRIMARY KEY) WITHOUT ROWID;
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 900)
        INSERT INTO birds SELECT i, 'gannet', i, zeroblob(i * 11) FROM n;
        INSERT INTO sites SELECT hex(note) FROM birds WHERE id % 9 = 0";
    let tern = "INSERT INTO birds VALUES (NULL, 'tern', 3, 'east')";
    let skua = "INSERT INTO birds VALUES (NULL, 'skua', 8, 'west')";
    let (base, update) = (build_database(&[schema]), build_database(&[schema, tern]));
    assert_eq!(
        Records::parse(Format::Sqlite, &update)
            .unwrap()
            .as_slice()
            .len(),
        1001
    );
    let versions = [&base[..], &update];
    let stale = find_origin(&create_save(&versions, &build_database(&[schema, skua])));
    assert_eq!(
        stale.into_stale_save().unwrap().missing.labels,
        ["row 901 of birds"]
    );
    for edit in [
        skua,
        "UPDATE birds SET count = 4 WHERE id = 901",
        "DELETE FROM birds WHERE id < 800",
    ] {
        let saved = build_database(&[schema, tern, edit]);
        assert_eq!(
            find_origin(&create_save(&versions, &saved)).into_stale_save(),
            None,
            "{edit}"
        );
    }
}

#[test]
fn damaged_database_or_workbook_is_parsed_or_refused() {
    let database = build_database(&[
        "PRAGMA page_size = 512; CREATE TABLE t (a, b)",
        "INSERT INTO t VALUES (1, zeroblob(2000)), (2, zeroblob(400)), (3, zeroblob(400))",
    ]);
    let workbook = build_workbook(&[("north", "1"), ("south", "2")]);
    for (format, content) in [(Format::Sqlite, database), (Format::Office, workbook)] {
        let mut refused_count = 0;
        for offset in 0..content.len() {
            for byte in [0, 1, 2, b'9', b'<', 0x7f, 0xff] {
                let mut damaged = content.clone();
                damaged[offset] = byte;
                refused_count += usize::from(Records::parse(format, &damaged).is_none());
            }
        }
        assert!(refused_count > 100, "{format:?}: {refused_count}");
    }
}

/// Returns "current", "ambiguous" or "stale", and the number of records that the notice would name.
fn classify_save(versions: &[&[u8]], saved: &[u8]) -> (&'static str, usize) {
    match find_origin(&create_save(versions, saved)) {
        Origin::Current => ("current", 0),
        Origin::Ambiguous { missing, .. } => ("ambiguous", missing.count),
        Origin::Stale(save) => ("stale", save.missing.count),
    }
}

#[test]
fn a_table_that_lacks_received_rows_is_stale_unless_it_corrects_each() {
    let base =
        "tag|species|colony|mass\nA1|gannet|north|3#5\nA2|gannet|north|4#5\nA3|shag|east|5#5\n";
    let (one, two) = (
        "B1|shag|north|120#5\n",
        "B1|shag|north|1\nB2|shag|north|1\n",
    );
    let cases = [
        (one, "B1|shag|north|12#5\n", ("ambiguous", 1)),
        (one, "B7|shag|north|120#5\n", ("ambiguous", 1)),
        (
            one,
            "B1|shag|north|12\nC1|shag|north|120#5\n",
            ("ambiguous", 1),
        ),
        ("B1|shag||\n", "B1|shag|north|7\n", ("ambiguous", 1)),
        (two, "B1|shag|south|1\nB2|shag|south|1\n", ("ambiguous", 2)),
        (
            two,
            "B1|shag|north|1#0\nB2|shag|north|1#00\n",
            ("current", 0),
        ),
        (two, "B1|shag|north|1\nB2|shag|north|9\n", ("current", 0)),
        (two, "B1|shag|north|1\nC1|tern|south|9\n", ("ambiguous", 1)),
        (one, "", ("stale", 1)),
        (one, "C1|shag|north|99\n", ("stale", 1)),
        (
            one,
            "C1|shag|north|120#5\nC2|shag|north|120#5\n",
            ("stale", 1),
        ),
        (two, "C1|shag|north|1\n", ("stale", 2)),
        (two, "C1|shag|north|1\nC2|shag|north|1\n", ("stale", 2)),
    ];
    for (prefix, delimiter, decimal_mark, line_end) in [
        ("", ",", ".", "\n"),
        ("\u{feff}", ";", ",", "\r\n"),
        ("Counts, June\n", "\t", ".", "\n"),
        ("Counts|||\n", ",", ".", "\r\n"),
    ] {
        let format_table = |rows: &str| {
            let text = format!("{prefix}{base}{rows}").replace('|', delimiter);
            (text.replace('#', decimal_mark).replace('\n', line_end)).into_bytes()
        };
        for (received, saved, expected) in cases {
            let versions = ["", received].map(format_table);
            let actual = classify_save(&[&versions[0], &versions[1]], &format_table(saved));
            assert_eq!(actual, expected, "{prefix:?}, {received:?}, {saved:?}");
        }
    }
}

#[test]
fn a_change_of_columns_that_keeps_the_received_rows_is_an_ordinary_edit() {
    let (reordered, widened) = (
        "count,site\n1,north\n2,south\n3,east\n",
        "site,count,note\nnorth,1,a\nsouth,2,b\neast,3,c\n",
    );
    for (update, saved, expected) in [
        (reordered, format!("{BASE}east,3\nwest,5\n"), "current"),
        (reordered, format!("{BASE}west,5\n"), "stale"),
        (&format!("{BASE}east,3\n"), widened.into(), "current"),
        (widened, widened.replace("east,3,c\n", ""), "ambiguous"),
        (widened, format!("{BASE}east,3\n"), "stale"),
        (widened, format!("{BASE}east,4\n"), "stale"),
    ] {
        let (actual, _) = classify_save(&[BASE.as_bytes(), update.as_bytes()], saved.as_bytes());
        assert_eq!(actual, expected, "{update:?}, {saved:?}");
    }
}

#[test]
fn a_similar_line_of_prose_is_no_correction() {
    let base = "Log\nLanded at noon.\nCalm sea.\n";
    let [update, saved] = ["all fine", "two eggs"].map(|text| format!("{base}Plot 1, {text}\n"));
    let actual = classify_save(&[base.as_bytes(), update.as_bytes()], saved.as_bytes());
    assert_eq!(actual, ("stale", 1));
}

#[test]
fn a_row_of_the_same_day_under_the_same_key_is_no_correction() {
    for encoding in ["UTF-8", "UTF-16le", "UTF-16be"] {
        let schema = &format!(
            "PRAGMA encoding = '{encoding}';
            CREATE TABLE nests (fid INTEGER PRIMARY KEY AUTOINCREMENT, tag, position, species, colony, day, a, b, c, d, e)"
        );
        let insert_rows = |name: &str, day: &str, count: usize| {
            format!(
                "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {count})
                INSERT INTO nests (tag, position, species, colony, day)
                SELECT '{name}' || i, hex('{name}' || i), 'gannet', 'north', '{day}' FROM n"
            )
        };
        let first = &insert_rows("base", "May", 30);
        let base = build_database(&[schema, first]);
        for count in [1, 5] {
            let received = &insert_rows("bob", "June", count);
            let versions = [&base[..], &build_database(&[schema, first, received])];
            for own_count in [1, 5] {
                let saved =
                    build_database(&[schema, first, &insert_rows("alice", "June", own_count)]);
                assert_eq!(
                    classify_save(&versions, &saved),
                    ("stale", count),
                    "{encoding}"
                );
            }
            for assignments in [
                "a = 1, b = 2, c = 3, d = 4, e = 5",
                "tag = upper(tag)",
                "species = 'shag', colony = 'south'",
            ] {
                let edit = format!("UPDATE nests SET {assignments} WHERE fid > 30");
                let actual = classify_save(
                    &versions,
                    &build_database(&[schema, first, received, &edit]),
                );
                assert_eq!(actual, ("ambiguous", count), "{encoding}, {assignments}");
            }
        }
    }
}

#[test]
fn a_correction_of_an_unread_update_is_stale() {
    let (update, saved) = (format!("{BASE}east,3\n"), format!("{BASE}east,4\n"));
    let versions = [BASE, &update].map(str::as_bytes);
    let save = Save {
        is_unread: true,
        ..create_save(&versions, saved.as_bytes())
    };
    assert_eq!(save.find_base_index(), 1);
}

#[test]
fn a_save_that_cannot_be_compared_is_ambiguous() {
    let versions: [&[u8]; 2] = [b"a\nb\n", b"a\nb\nc\n"];
    for (saved, expected) in [(&b"x\nb\n"[..], false), (b"", true)] {
        let save = Save {
            are_bases_absent: true,
            ..create_save(&versions, saved)
        };
        let origin = find_origin(&save);
        assert!(
            matches!(origin, Origin::Ambiguous { is_truncated, .. } if is_truncated == expected),
            "{origin:?}"
        );
    }
}

#[test]
fn only_new_rows_of_a_database_need_no_earlier_base() {
    let setup = "CREATE TABLE nests (id INTEGER PRIMARY KEY AUTOINCREMENT, tag);
        INSERT INTO nests (tag) VALUES ('a'), ('b'), ('c')";
    let [append, receive] =
        ["new", "received"].map(|tag| format!("INSERT INTO nests (tag) VALUES ('{tag}')"));
    let delete = "DELETE FROM nests WHERE tag = 'c'";
    for (update, is_stale) in [
        (&*receive, false),
        (delete, false),
        (&receive, true),
        (delete, true),
    ] {
        let base = build_database(&[setup, update]);
        let saved = build_database(&[setup, if is_stale { "" } else { update }, &append]);
        // The earlier base cannot be compared.
        let origin = find_origin(&create_save(&[b"erased", &base], &saved));
        assert_eq!(origin == Origin::Current, !is_stale, "{update}: {origin:?}");
    }
}

/// Installs `versions` in order, of which those at `unread_indexes` become no earlier base, and compares `saved`.
fn compare_with_recorded_changes(
    versions: &[&[u8]],
    unread_indexes: &[usize],
    saved: &[u8],
) -> Option<RecordedSave> {
    let (mut bases, mut changes) = (EarlierBases::default(), None);
    for (index, pair) in versions.windows(2).enumerate() {
        let base = list_versions(&[index as u8 + 1]);
        bases = bases.with_replaced(&base, unread_indexes.contains(&index));
        let difference = Difference::from_texts(pair[0], pair[1])
            .unwrap()
            .or_else(|| {
                let [old, new] = [0, 1].map(|side| {
                    move |offset, buffer: &mut [u8]| read_slice_range(pair[side], offset, buffer)
                });
                Difference::from_databases(&old, &new, &|_| true)
            });
        let mut bytes = Vec::new();
        UpdateChanges::add_update(changes, &bases, (&base, &[0; 32]), difference?)
            .encode(&mut bytes);
        changes = Some(UpdateChanges::decode(&mut Reader::new(bytes)).unwrap());
    }
    let read_saved = |offset, buffer: &mut [u8]| read_slice_range(saved, offset, buffer);
    changes?.compare_save(
        (&TreePath::new_unchecked("file"), &bases),
        &read_saved,
        saved.len() as u64,
    )
}

#[test]
fn recorded_changes_accept_only_saves_that_whole_versions_accept() {
    let (mut accepted_count, mut stale_count) = (0, 0);
    for seed in 0..1500 {
        let mut state = seed;
        let mut choose = |count: usize| {
            state = xxhash_rust::xxh3::xxh3_64_with_seed(&u64::to_le_bytes(state), seed);
            state as usize % count
        };
        // Few distinct values give equal lines, and long ones cross the blocks in which a text is read.
        let padding = "x".repeat(if choose(20) == 0 { 5000 } else { 0 });
        let mut rows = vec![Vec::from_iter(
            (0..choose(60)).map(|index| format!("r{index},{padding}{}", index % 3)),
        )];
        let (update_count, save_index) = (1 + choose(5), choose(12));
        for index in 0..=update_count {
            let mut edited = rows[if index == update_count {
                save_index.min(index)
            } else {
                index
            }]
            .clone();
            for _ in 0..1 + choose(3) {
                let (position, row) = (
                    choose(edited.len() + 1),
                    format!("r{}, {}", choose(70), choose(3)),
                );
                match choose(4) {
                    0 if position < edited.len() => _ = edited.remove(position),
                    1 if position < edited.len() => edited[position] = row,
                    2 => edited.rotate_left(position),
                    _ => edited.insert(position, row),
                }
            }
            rows.push(edited);
        }
        let texts = Vec::from_iter(rows.iter().map(|rows| match choose(4) {
            0 => format!(
                "\u{feff}\"site\";count\r\n{}",
                rows.join("\r\n").replace(',', ";")
            ),
            _ => format!("site,count\n{}\n", rows.join("\n")),
        }));
        let contents = Vec::from_iter(texts.iter().map(String::as_bytes));
        let (saved, versions) = contents.split_last().unwrap();
        let (unread_index, is_unread) = (1 + choose(5), choose(4) == 0);
        let recorded = compare_with_recorded_changes(versions, &[unread_index], saved).unwrap();
        let mut bases = versions.to_vec();
        if unread_index + 1 < bases.len() {
            bases.remove(unread_index);
        }
        let parse = |content| Records::parse(Format::Lines, content).unwrap();
        for (index, older) in bases.iter().rev().enumerate().skip(1) {
            let expected =
                Comparison::new(&parse(saved), &parse(older), &parse(bases[bases.len() - 1]));
            let get_counts = |counts: &Comparison| {
                (
                    counts.kept_additions,
                    counts.dropped_additions,
                    counts.restored_removals,
                )
            };
            assert_eq!(
                get_counts(&recorded.compare_bases(index, 0).unwrap()),
                get_counts(&expected),
                "seed {seed}"
            );
        }
        let origin = find_origin(&Save {
            is_unread,
            ..create_save(&bases, saved)
        });
        stale_count += usize::from(matches!(origin, Origin::Stale(_)));
        if recorded.is_edit_of_current(is_unread) {
            accepted_count += 1;
            assert_eq!(origin, Origin::Current, "seed {seed}");
        }
    }
    assert!(
        accepted_count > 500 && stale_count > 150,
        "{accepted_count} accepted, {stale_count} stale"
    );
}

#[test]
fn recorded_rows_decide_a_save_whose_bases_are_absent() {
    let build = |statements: &[&str]| {
        let create = "CREATE TABLE nests (id INTEGER PRIMARY KEY, tag, eggs);
            WITH ids(id) AS (VALUES (1) UNION SELECT id + 1 FROM ids WHERE id < 900) INSERT INTO nests SELECT id, 'n' || id, 1 FROM ids";
        build_database(&[&[create], statements].concat())
    };
    let updates = [
        "UPDATE nests SET eggs = 2 WHERE id = 5",
        "INSERT INTO nests VALUES (901, 'new', 3)",
    ];
    let (edit, correction) = (
        "UPDATE nests SET eggs = 7 WHERE id = 6",
        "UPDATE nests SET eggs = 4 WHERE id = 901",
    );
    let versions = [0, 1, 2].map(|count| build(&updates[..count]));
    let versions = versions.each_ref().map(Vec::as_slice);
    for (statements, expected) in [
        (&[updates[0], updates[1], edit][..], (true, 0)),
        (&[updates[0], updates[1], correction], (false, 0)),
        (&[updates[0], edit], (false, 1)),
        (&[edit], (false, 2)),
    ] {
        let saved = build(statements);
        let recorded = compare_with_recorded_changes(&versions, &[], &saved).unwrap();
        let is_accepted = recorded.is_edit_of_current(false);
        let save = Save {
            are_bases_absent: true,
            recorded: Some(recorded),
            ..create_save(&versions, &saved)
        };
        assert_eq!(
            (is_accepted, save.find_base_index()),
            expected,
            "{statements:?}"
        );
    }
}

#[test]
fn formulas_show_the_base_of_a_workbook_whichever_program_writes_them() {
    let build = |count: u32, formulas: &[&str]| {
        let cells = formulas
            .iter()
            .map(|formula| format!("<row><c><f>{formula}</f><v>0</v></c></row>"));
        let rows = (0..4).map(|index| {
            format!(
                "<row><c><v>{}</v></c></row>",
                index * count.pow(u32::from(index == 3))
            )
        });
        build_archive(&[(
            "xl/worksheets/sheet1.xml",
            &String::from_iter(rows.chain(cells)),
        )])
    };
    let update = "IF('My sheet'!$A$1&gt;1.50, _xlfn.STDEV.S(A1:A4), TRUE)";
    let versions = [build(2, &["SUM(A1:A4)"]), build(2, &[update, ""])];
    let versions = versions.each_ref().map(Vec::as_slice);
    let rewritten = "if('My sheet'!$A$2&gt;1.5,COM.MICROSOFT.STDEV.S(A2:A5),TRUE())";
    let corrected = update.replace("1.50", "2");
    for (formulas, expected) in [
        (&["SUM(A1:A4)"][..], 1),
        (&[rewritten, rewritten], 0),
        (&[&corrected], 0),
    ] {
        assert_eq!(
            create_save(&versions, &build(3, formulas)).find_base_index(),
            expected,
            "{formulas:?}"
        );
    }
    assert_eq!(
        find_origin(&create_save(&versions, &build(3, &[rewritten]))),
        Origin::Current
    );
}
