//! Measurements of the order of transfers. `GANNET_MEASURED_DEVICE` and `GANNET_MEASURED_RELAY` name other builds to run,
//! and `GANNET_MEASURED_SEED` selects other files and links:
//! `cargo test --release -p gannet-cli --test process links::order -- --ignored --nocapture`

use gannet_link::Direction;

use super::*;

const SAVE_BYTES: usize = 200_000;

fn start_hut() -> Camp {
    Camp::start(create_link(600, [700; 2]), LinkProfile::default()).unwrap()
}

/// Returns, for each of ten saves, the seconds until it was visible, and those that its bytes take at the link's rate then.
fn measure_saves(
    name: &str,
    is_upload: bool,
    photograph_count: usize,
    seed: u64,
) -> [[f64; 2]; 10] {
    let profile: LinkProfile = name.parse().unwrap();
    let camp = Camp::start_seeded(profile.get_reference_parameters(), profile, seed).unwrap();
    let [author, receiver] = camp.get_ends(is_upload);
    write_photographs(author, photograph_count, 2_700_000);
    author.run_ok(&[if is_upload { "commit" } else { "sync" }]);
    let _daemons = camp.start_daemons();
    let direction = if is_upload {
        Direction::Upload
    } else {
        Direction::Download
    };
    std::array::from_fn(|index| {
        sleep(Duration::from_secs(if index == 0 { 13 } else { 4 }));
        let path = format!("notes-{index}.docx");
        author.write_file(&path, generate_bytes(seed + index as u64, SAVE_BYTES));
        let start_time = Instant::now();
        let link_time = (camp.emulator).compute_transfer_time(
            camp.link,
            direction,
            start_time,
            SAVE_BYTES as u64,
        );
        [
            measure_seconds(|| has_file(receiver, &path)),
            link_time.as_secs_f64(),
        ]
    })
}

#[test]
#[ignore = "a measurement"]
fn measure_save_during_photographs() {
    let measure_case = |name: &str, is_upload, count| {
        let saves = std::thread::scope(|scope| {
            let seeds = [0, 1, 2, 3].map(|index| 4 * get_seed() + index);
            let threads =
                seeds.map(|seed| scope.spawn(move || measure_saves(name, is_upload, count, seed)));
            threads.map(|thread| thread.join().unwrap()).concat()
        });
        let [seconds, link_seconds] = [0, 1]
            .map(|index| saves.iter().map(|save| save[index]).sum::<f64>() / saves.len() as f64);
        let mut excesses = Vec::from_iter(saves.iter().map(|save| save[0] - save[1]));
        excesses.sort_by(f64::total_cmp);
        let [median, high] = [5, 9].map(|tenths| excesses[excesses.len() * tenths / 10]);
        println!(
            "{name}, upload {is_upload}, {count} photographs: mean {seconds:.1} s, {:.1} above its bytes (p50 {median:.1}, p90 {high:.1})",
            seconds - link_seconds
        );
    };
    std::thread::scope(|scope| {
        for name in ["vsat_steady", "certus"] {
            for (is_upload, count) in [(true, 0), (true, 6), (false, 0), (false, 16)] {
                scope.spawn(move || measure_case(name, is_upload, count));
            }
        }
    });
}

#[test]
#[ignore = "a measurement, which needs 10 GB"]
fn measure_join_until_datasets_open() {
    const DATASETS: [(&str, usize); 3] = [
        ("plots.gpkg", 5_200_000),
        ("soil.csv", 700_000),
        ("methods.pdf", 2_100_000),
    ];
    let camp = start_hut();
    let invitation = (camp.hut).run_json(&["invite", "create", "--name", "newcomer"]);
    camp.hut.run_ok(&["sync"]);
    write_photographs(&camp.office, 1100, 2_750_000);
    for (path, length) in DATASETS {
        (camp.office).write_file(path, generate_bytes(get_seed() + length as u64, length));
    }
    camp.office.run_ok(&["sync"]);
    let byte_count =
        camp.office.export_history().len() + DATASETS.iter().map(|file| file.1).sum::<usize>();
    let newcomer = camp.environment.create_device("newcomer");
    let name = camp.office.get_status()["name"]
        .as_str()
        .unwrap()
        .to_owned();
    let _join = newcomer.spawn(&[
        "join",
        invitation["invitation"].as_str().unwrap(),
        "--into",
        ".",
    ]);
    let seconds = measure_seconds(|| {
        (DATASETS.iter()).all(|(path, _)| has_file(&newcomer, &format!("{name}/{path}")))
    });
    let link_time = (camp.emulator).compute_transfer_time(
        camp.link,
        Direction::Download,
        Instant::now(),
        byte_count as u64,
    );
    println!("join: {seconds:.1} s, where the history and the datasets take {link_time:.1?}");
    for (path, _) in DATASETS {
        assert!(newcomer.read_file(&format!("{name}/{path}")) == camp.office.read_file(path));
    }
}

#[test]
#[ignore = "a measurement"]
fn measure_requested_photograph() {
    let camp = start_hut();
    write_photographs(&camp.hut, 365, 1_100_000);
    let _daemons = camp.start_daemons();
    measure_seconds(|| count_photographs(&camp.office) > 0);
    for index in [300, 41, 177] {
        let (path, count) = (
            format!("photos/IMG_{index:04}.JPG"),
            count_photographs(&camp.office),
        );
        let content = camp.hut.read_file(&path).unwrap();
        let _get = camp.office.spawn(&["get", &path]);
        let seconds = measure_seconds(|| has_file(&camp.office, &path));
        let other_count = count_photographs(&camp.office) - count - 1;
        println!(
            "request of {} bytes: {seconds:.1} s, after {other_count} others",
            content.len()
        );
        assert!(camp.office.read_file(&path) == Some(content));
    }
}

#[test]
#[ignore = "a measurement"]
fn measure_rewritten_file() {
    const FILE_BYTES: usize = 620_000;
    let measure_case = |is_upload: bool| {
        let camp = start_hut();
        let ([author, receiver], _daemons) = (camp.get_ends(is_upload), camp.start_daemons());
        let (mut versions, mut content) = (std::collections::HashSet::new(), Vec::new());
        for index in 0..20 {
            sleep(Duration::from_secs(3));
            versions.extend(receiver.read_file("radar.png"));
            content = generate_bytes(get_seed() + index, FILE_BYTES);
            author.write_file("radar.png", &content);
        }
        let seconds =
            measure_seconds(|| receiver.read_file("radar.png").as_ref() == Some(&content));
        let link_time = (camp.emulator).compute_transfer_time(
            camp.link,
            Direction::Upload,
            Instant::now(),
            FILE_BYTES as u64,
        );
        println!(
            "rewritten, upload {is_upload}: {} versions in 60 s, the last after {seconds:.1} s; one takes {link_time:.1?}",
            versions.len()
        );
    };
    std::thread::scope(|scope| {
        for is_upload in [true, false] {
            scope.spawn(move || measure_case(is_upload));
        }
    });
}

#[test]
#[ignore = "a measurement"]
fn measure_previews() {
    for is_upload in [true, false] {
        let camp = start_hut();
        let (seconds, byte_count, total_bytes) = transfer_previews(&camp, is_upload, 365, 1100);
        println!(
            "previews, upload {is_upload}: {seconds:.1} s, {byte_count} of {total_bytes} bytes"
        );
    }
}

#[test]
#[ignore = "a measurement"]
fn measure_report_behind_photographs() {
    let measure_case = |is_upload: bool, is_late: bool| {
        let camp = start_hut();
        let [author, receiver] = camp.get_ends(is_upload);
        let write_report =
            || author.write_file("report.pdf", generate_bytes(get_seed(), 4_500_000));
        write_photographs(author, 365, 300_000);
        if !is_late {
            write_report();
        }
        author.run_ok(&[if is_upload { "commit" } else { "sync" }]);
        let _daemons = camp.start_daemons();
        if is_late {
            sleep(Duration::from_secs(15));
            write_report();
        }
        let seconds = measure_seconds(|| has_file(receiver, "report.pdf"));
        let (count, counters) = (
            count_photographs(receiver),
            camp.emulator.get_counters(camp.link),
        );
        println!(
            "report, upload {is_upload}, late {is_late}: {seconds:.1} s, after {count} photographs; {counters:?}"
        );
    };
    std::thread::scope(|scope| {
        for (is_upload, is_late) in [(true, false), (true, true), (false, false), (false, true)] {
            scope.spawn(move || measure_case(is_upload, is_late));
        }
    });
}
