//! One large pseudorandom file, from the device that committed it to another.

use std::fs::{self, File};
use std::io::{self, BufWriter, Read};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use gannet_device::{Device, DeviceSecret};

use super::{Figures, Testbed};
use crate::device::Gannet;
use crate::random::derive_bytes;
use crate::setup::create_content_reader;
use crate::system::files::remove_directory;
use crate::system::server::Server;

const FILE_NAME: &str = "large.bin";
const BUFFER_BYTES: usize = 1 << 20;

/// Times the first commit, a clone into the store alone, and a clone into a directory.
pub(super) fn measure_bulk(testbed: &Testbed, figures: &mut Figures) -> Result<()> {
    let (layout, file_bytes) = (&testbed.options.layout, testbed.options.file_bytes);
    let source = Gannet {
        cores: testbed.server_cores.clone(),
        ..testbed.create_client(0)
    };
    let receiver = testbed.create_client(1);
    let [source_directory, receiver_directory] =
        [0, 1].map(|index| layout.get_working_directory(index));
    let [source_text, receiver_text] = [&source_directory, &receiver_directory]
        .map(|path| path.to_str().context("--directory is not UTF-8"));
    let (source_text, receiver_text) = (source_text?, receiver_text?);

    fs::create_dir_all(&source_directory)?;
    let (repository, _) = source.run_json(&["init", source_text], &[], &[0])?;
    let repository = repository["repository_id"]
        .as_str()
        .context("`gannet init` printed no repository_id")?
        .parse()?;
    let secret = DeviceSecret::from_seed(derive_bytes(1, "bulk receiver", &[]));
    source.run_json(
        &[
            "-C",
            source_text,
            "member",
            "add",
            &secret.get_public_key().to_string(),
        ],
        &[],
        &[0],
    )?;
    let mut file = BufWriter::with_capacity(
        BUFFER_BYTES,
        File::create(source_directory.join(FILE_NAME))?,
    );
    io::copy(&mut create_content_reader(1, 0).take(file_bytes), &mut file)?;
    file.into_inner()?.sync_all()?;
    let expected_hash = hash_file(&source_directory.join(FILE_NAME))?;
    let (_, result) = source.run_json(&["-C", source_text, "commit"], &[], &[0])?;
    figures.add("bulk_commit_s", result.wall_time.as_secs_f64());

    let mut command = source.create_command(&["serve", "--listen", "127.0.0.1:0"]);
    let mut server = Server::start(&mut command, &source.cores, &layout.get_log_path("source"))?;
    let url = server.url.to_repository_url(repository).to_string();
    for _ in 0..testbed.options.repeat_count {
        for (name, target) in [("store", "--bare"), ("directory", receiver_text)] {
            remove_directory(&receiver.home)?;
            remove_directory(&receiver_directory)?;
            Device::open_with_secret(&receiver.home, secret.clone())?;
            let source_cpu_s = server.process.sample_usage().cpu_s;
            let (_, result) = receiver.run_json(&["clone", &url, target], &[], &[0])?;
            figures.add(
                &format!("bulk_{name}_mb_s"),
                file_bytes as f64 / 1e6 / result.wall_time.as_secs_f64(),
            );
            figures.add(&format!("bulk_{name}_cpu_s"), result.usage.cpu_s);
            figures.add(
                "bulk_source_cpu_s",
                server.process.sample_usage().cpu_s - source_cpu_s,
            );
            figures.add("bulk_rss_mb", result.usage.peak_rss_bytes as f64 / 1e6);
            let actual_hash = if target == "--bare" {
                receiver.hash_output(&[
                    "cat",
                    FILE_NAME,
                    "--repository",
                    &repository.to_string(),
                ])?
            } else {
                hash_file(&receiver_directory.join(FILE_NAME))?
            };
            ensure!(
                actual_hash == expected_hash,
                "the file in the receiver's {name} differs from the source"
            );
        }
    }
    Ok(())
}

fn hash_file(path: &Path) -> io::Result<blake3::Hash> {
    Ok(blake3::Hasher::new()
        .update_reader(File::open(path)?)?
        .finalize())
}
