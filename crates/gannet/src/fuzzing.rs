//! Entry points for fuzzing this crate's private decoders, past their checksums and encryption.

use gannet_core::codec::Reader;
use gannet_local::registry;
use gannet_model::keyring;

use crate::{Base, Device, RepositoryConfig, TreeCursor, read_bundle_repository};

/// Decodes `input` as the registry file, a label's plaintext, an invitation, an organization's rows and
/// entries, a base and a tree cursor.
pub fn fuzz_device_state(input: &[u8]) {
    let _ = registry::parse_configs(input);
    let _ = keyring::decode_names(input.to_vec().into());
    let _ = crate::invitation::Invitation::decode(input);
    let _ = String::from_utf8_lossy(input).parse::<crate::invitation::Invitation>();
    let _ = crate::invitation::link::decode_targets(input.to_vec().into());
    let _ = crate::organization::parse_rows(input);
    let _ = serde_json::from_slice::<crate::organization::directory::Entry>(input);
    let _ = Base::decode(&mut Reader::new(input.to_vec()));
    let _ = TreeCursor::decode(&mut Reader::new(input.to_vec()));
}

/// Applies `input` as the records of a bundle that has a valid header.
pub fn fuzz_bundle(input: &[u8]) {
    static DEVICE: std::sync::LazyLock<Device> = std::sync::LazyLock::new(|| {
        let home = std::env::temp_dir().join(format!("gannet-fuzz-{}", std::process::id()));
        let device = Device::open(home).expect("the temporary directory resolves");
        let repository = device.join_repository(Default::default(), RepositoryConfig::default());
        repository.expect("the home is new");
        device
    });
    let path = DEVICE.get_home().join("input.bundle");
    let length = (56 + input.len() as u64).to_le_bytes();
    let bundle = [&b"gannet bundle\n\x01\0"[..], &[0; 32], &length, input].concat();
    std::fs::write(&path, bundle).expect("the home is writable");
    let id = read_bundle_repository(&path).expect("the header is valid");
    let repository = DEVICE
        .find_repository(&id.to_string())
        .expect("it was joined");
    let _ = repository.apply_bundle(&path, &|_| {});
    let options = crate::BundleOptions {
        base_paths: vec![path],
        ..Default::default()
    };
    // The base is decoded before the output, whose directory is absent, is opened.
    let _ =
        repository.create_bundle_with(&DEVICE.get_home().join("absent/output"), &options, &|_| {});
}
