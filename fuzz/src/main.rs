//! One libFuzzer binary for all targets. `GANNET_FUZZ_TARGET` selects one; without it, they are listed.

#![no_main]

mod decoders;
mod merging;
mod session;
mod user_files;

use std::sync::LazyLock;

type Target = fn(&[u8]);

const TARGETS: &[(&str, Target)] = &[
    ("block", decoders::fuzz_block),
    ("bundle", gannet::fuzzing::fuzz_bundle),
    ("device_state", gannet::fuzzing::fuzz_device_state),
    ("tree_index", gannet_local::tree::fuzz_tree_index),
    ("connection", decoders::fuzz_connection),
    ("merge_databases", merging::fuzz_databases),
    ("merge_lineage", merging::fuzz_lineage),
    ("merge_other_files", merging::fuzz_other_files),
    ("merge_texts", merging::fuzz_texts),
    ("payload", decoders::fuzz_payload),
    ("release", decoders::fuzz_release),
    ("sealed_history", gannet_archive::fuzzing::fuzz_chunk),
    ("sealed_pack", gannet_pack::fuzzing::fuzz_objects),
    ("segment", decoders::fuzz_segment),
    ("session", session::fuzz_session),
    ("session_messages", session::fuzz_messages),
    ("stream", decoders::fuzz_stream),
    ("saved_database", user_files::fuzz_saved_database),
    ("saved_document", user_files::fuzz_saved_document),
    ("saved_image", user_files::fuzz_saved_image),
    ("spreadsheet", user_files::fuzz_spreadsheet),
    ("saved_text", user_files::fuzz_saved_text),
    ("site", decoders::fuzz_site),
    ("stored_rows", decoders::fuzz_stored_rows),
    ("store_frames", gannet_store::fuzzing::fuzz_frame_scanner),
    ("store_index", gannet_store::fuzzing::fuzz_index_value),
    ("store_log", gannet_store::fuzzing::fuzz_log_frame),
    ("store_pack", gannet_store::fuzzing::fuzz_pack_header),
    ("content", gannet_content::fuzzing::fuzz_content),
    ("content_edits", gannet_content::fuzzing::fuzz_edits),
    ("content_tokens", gannet_content::fuzzing::fuzz_tokens),
    ("content_workbook", user_files::fuzz_workbook_edits),
    ("workdir_state", gannet_workdir::fuzzing::fuzz_state),
    ("text", decoders::fuzz_text),
    (
        "transport_datagram",
        gannet_transport::fuzzing::fuzz_datagram,
    ),
    (
        "transport_websocket",
        gannet_transport::fuzzing::fuzz_websocket,
    ),
    ("transport_flow", gannet_transport::fuzzing::fuzz_flow),
    ("transport_records", gannet_transport::fuzzing::fuzz_records),
];

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    let name = std::env::var("GANNET_FUZZ_TARGET").unwrap_or_default();
    let Some((_, target)) = TARGETS.iter().find(|(candidate, _)| *candidate == name) else {
        TARGETS.iter().for_each(|(name, _)| println!("{name}"));
        std::process::exit(0);
    };
    *target
});

libfuzzer_sys::fuzz_target!(init: LazyLock::force(&TARGET), |input: &[u8]| TARGET(input));
