//! Known-answer vectors for every derivation, nonce, tag and stored encoding.
//!
//! Release 0.1.0 computed `vectors/0.1.0.txt`, which never changes. When an encoder gains a new form, its
//! decoder must still read the released vector.

use std::collections::HashMap;

use bytes::Bytes;
use data_encoding::HEXLOWER;
use gannet::{
    Base, BlockContent, Change, Content, DeviceSecret, EpochKey, FileData, Keyring, Payload, Tree,
    TreePath, VersionRef,
};
use gannet_content::{
    BlockSink, BlockSource, ContentError, ContentWriter, PreviousVersion, read_blocks,
};
use gannet_core::{
    BlockId, Body, Checkpoint, Encoded, Genesis, Grant, GrantId, History, InvitationTerms, Locator,
    LogId, MembershipRecord, MemoryHistory, OperationId, OrganizationKey, Origin, RepositoryId,
    Role, Segment, StreamVerifier,
    block::VerifiedBlock,
    codec::{Reader, Writer},
    commit_to_successor,
    transfer::compute_loss_tag,
};
use gannet_model::{decrypt_repository_name, export_history, list_members};
use gannet_testing::generate_bytes;

const VECTORS: &str = include_str!("vectors/0.1.0.txt");
const LOCATOR: Locator = Locator {
    log: LogId([3; 32]),
    sequence: 0x0102_0304,
    id: OperationId([4; 32]),
};

fn get_vector(name: &str) -> Vec<u8> {
    let mut lines = VECTORS.lines().filter_map(|line| line.split_once(' '));
    let (_, digits) = (lines.find(|(other, _)| *other == name))
        .unwrap_or_else(|| panic!("no vector is named {name}"));
    HEXLOWER.decode(digits.as_bytes()).unwrap()
}

#[track_caller]
fn assert_vector(name: &str, actual: impl AsRef<[u8]>) {
    let [actual, expected] = [actual.as_ref(), &get_vector(name)].map(|b| HEXLOWER.encode(b));
    assert_eq!(actual, expected, "vector {name}");
}

fn get_list_vector(name: &str) -> Vec<Bytes> {
    Reader::new(get_vector(name))
        .read_list("count", 100, |reader| reader.read_bytes("length", 1 << 20))
        .unwrap()
}

/// Returns a payload with every kind of change. A long `message` makes it compress.
fn create_payload(message: &str) -> Payload {
    let blocks = Content::Blocks(BlockContent {
        root: BlockId([5; 32]),
        key: [6; 32].into(),
        digest: [7; 32],
    });
    let create_file = |content: &Content, executable| FileData {
        content: content.clone(),
        executable,
        ..FileData::new_inline("text", 1_699_999_000_123_456_789)
    };
    let inline = Content::Inline("text".into());
    let files = [
        ("data/blocks", Some(create_file(&blocks, false))),
        ("data/blocks.sh", Some(create_file(&blocks, true))),
        ("data/deleted", None),
        ("inline", Some(create_file(&inline, false))),
        ("inline.sh", Some(create_file(&inline, true))),
    ];
    let changes = files.map(|(path, file)| Change {
        path: TreePath::new(path).unwrap(),
        file,
        supersedes: vec![VersionRef::new(300, &LOCATOR.id)],
    });
    Payload {
        time_s: 1_700_000_000,
        message: message.into(),
        changes: changes.into(),
        ..Payload::default()
    }
}

/// Admits the released segments, which have every body: Alice creates the repository with a recovery
/// key and adds Bob, Bob commits, and Alice removes him and commits under the next epoch.
fn load_history() -> (MemoryHistory, RepositoryId) {
    let repository = RepositoryId(get_vector("repository_id").try_into().unwrap());
    let mut history = MemoryHistory::default();
    for encoded in get_list_vector("segments") {
        let segment = Segment::decode(encoded.clone()).unwrap();
        assert_eq!(segment.encode(), encoded);
        let state = history.get_state_or_empty(&repository).unwrap();
        let hashed = vec![segment.hash(repository).unwrap()];
        let (verified, rejection) = StreamVerifier::default().verify(&state, hashed);
        assert_eq!(rejection, None);
        assert_eq!(
            history.append(repository, verified).unwrap().rejection,
            None
        );
    }
    (history, repository)
}

#[test]
fn device_keys_derive_from_the_seed() {
    let secret = DeviceSecret::from_seed([1; 32]);
    assert_vector("signing_key", secret.get_peer_key().0);
    assert_vector("agreement_key", secret.get_public_key().agreement);
    assert_vector("exported_secret", secret.export_secret().as_bytes());
    assert_vector("signature", secret.sign(b"message"));
}

#[test]
fn epoch_values_derive_from_the_secret() {
    let key = EpochKey::from_secret([2; 32]);
    assert_vector("epoch_id", key.get_id().0);
    assert_vector("content_secret", key.derive_key("gannet 1 content secret"));
}

#[test]
fn payloads_decrypt_with_the_nonce_of_their_origin() {
    let key = EpochKey::from_secret([2; 32]);
    for (name, origin, message) in [
        (
            "changes_in_new_log",
            Origin::NewLog(GrantId([8; 32])),
            "Count".to_owned(),
        ),
        (
            "changes_after_locator",
            Origin::After(LOCATOR),
            "Count".to_owned(),
        ),
        (
            "compressed_changes",
            Origin::After(LOCATOR),
            "Count ".repeat(300),
        ),
    ] {
        let Ok(Body::Changes(changes)) = Body::decode(&mut Reader::new(get_vector(name))) else {
            panic!("vector {name} is not a changes body");
        };
        assert_eq!(
            key.decrypt_payload(&origin, &changes),
            Ok(create_payload(&message))
        );
    }
}

#[test]
fn segments_keep_their_ids_and_signatures() {
    let (history, repository) = load_history();
    let state = history.get_state_or_empty(&repository).unwrap();
    assert_vector("history_digest", state.compute_history_digest());
    assert_vector("recovery_grant", GrantId::for_recovery_key(&repository).0);
    assert_vector("loss_tag", compute_loss_tag(&repository));
    assert_vector(
        "checksum_digest",
        state.get_totals().checksum.compute_digest(),
    );
    let mut exported = Vec::new();
    export_history(&history, &state, &mut exported).unwrap();
    assert_vector("exported_history_hash", blake3::hash(&exported).as_bytes());
}

#[test]
fn seals_and_labels_open_for_their_recipients() {
    let (history, repository) = load_history();
    let state = history.get_state_or_empty(&repository).unwrap();
    for (seed, expected_paths) in [
        (1, ["alice.txt", "bob.txt"].as_slice()),
        (2, &["bob.txt"]),
        (3, &["alice.txt", "bob.txt"]),
    ] {
        let mut keyring = Keyring::new(DeviceSecret::from_seed([seed; 32]));
        let mut tree = Tree::default();
        tree.update(&history, &repository, &mut keyring).unwrap();
        let files = tree.list_files(None).unwrap();
        assert_eq!(
            Vec::from_iter(files.iter().map(|file| file.path.as_str())),
            expected_paths
        );
        let members = list_members(&history, &state, &mut keyring).unwrap();
        assert_eq!(
            Vec::from_iter(
                members
                    .iter()
                    .map(|m| (m.name.as_str(), m.role, m.is_revoked))
            ),
            [
                ("", Role::Admin, false),
                ("alice", Role::Admin, false),
                ("bob", Role::Writer, true)
            ]
        );
        assert_eq!(
            decrypt_repository_name(&history, &state, &mut keyring)
                .unwrap()
                .unwrap(),
            "survey"
        );
    }
}

#[test]
fn index_rows_keep_their_encodings() {
    let (history, repository) = load_history();
    let state = history.get_state_or_empty(&repository).unwrap();
    assert_vector("totals", state.get_totals().to_bytes());
    assert_vector("branch", state.get_branch(1).to_bytes());
    let entry = history.list_entries(&repository, 2, 1).unwrap()[0];
    assert_vector("segment_entry", entry.to_bytes());
    let records = get_list_vector("membership_records").into_iter();
    let records = Vec::<std::sync::Arc<_>>::from_iter(
        records.map(|row| MembershipRecord::from_bytes(row).unwrap().into()),
    );
    assert_eq!(records, state.get_membership_records());
    let checkpoint = Checkpoint {
        remote_cursor: entry.get_cursor(),
        local_cursor: state.get_totals().cursor,
        acknowledged: vec![LOCATOR],
        is_over_quota: false,
        has_legacy_ticket: true,
        ticket: Some([9; 32]),
    };
    assert_eq!(
        Checkpoint::from_bytes(get_vector("checkpoint")),
        Ok(checkpoint)
    );
    let base = Base {
        source_path: TreePath::new("data/counts.csv").unwrap(),
        versions: vec![VersionRef::new(300, &LOCATOR.id)],
    };
    let mut encoded = Vec::new();
    base.encode(&mut encoded);
    encoded.write_locator(&LOCATOR);
    assert_vector("base_and_locator", encoded);
}

#[path = "../../../gannet-content/src/memory_blocks.rs"]
mod memory_blocks;
use memory_blocks::MemoryBlocks;

fn write_content(bytes: &[u8]) -> (MemoryBlocks, BlockContent) {
    let blocks = MemoryBlocks::default();
    let (content, _) = ContentWriter::new(&blocks, &[2; 32])
        .without_padding()
        .write_blocks(&mut &*bytes, &PreviousVersion::default())
        .unwrap();
    (blocks, content)
}

/// A device rebuilds lost blocks from a working file, which needs the same chunks, keys and manifests.
#[test]
fn incompressible_content_has_the_same_root() {
    for (name, length) in [("single_block_root", 5000), ("manifest_root", 12 << 20)] {
        let (_, content) = write_content(&generate_bytes(1, length));
        assert_vector(
            name,
            [content.root.0, *content.key, content.digest].concat(),
        );
    }
}

/// Release 0.4.0 computed this root. zstd 1.5.4 gives another.
#[test]
fn compressible_content_has_the_same_root() {
    let mut text = String::from_iter((1..=400_000).map(|number| format!("{number}\n")));
    for bytes in generate_bytes(2, 300_000).chunks(3) {
        text += &format!(
            "plot-{},{},northern gannet\n",
            bytes[0],
            u16::from_le_bytes([bytes[1], bytes[2]])
        );
    }
    let (_, content) = write_content(text.as_bytes());
    assert_eq!(
        HEXLOWER.encode(&content.root.0),
        "c0b16e2f76159ef1e77f0f9de7b8f8ba0d536e555f1948fa2bcb351f5f2f9faa"
    );
}

#[test]
fn compressed_blocks_and_their_manifest_decrypt() {
    let expected = b"12,34.5,gannet\n".repeat(80_000);
    let mut reader = Reader::new(get_vector("compressed_root"));
    let [root, key, digest] = [(); 3].map(|()| reader.read_array().unwrap());
    let content = BlockContent {
        root: BlockId(root),
        key: key.into(),
        digest,
    };
    let blocks = get_list_vector("compressed_blocks").into_iter();
    let blocks = blocks.map(|bytes| VerifiedBlock::new(bytes.to_vec()).unwrap());
    let blocks =
        MemoryBlocks(HashMap::from_iter(blocks.map(|block| (block.get_id(), block))).into());
    let mut actual = Vec::new();
    read_blocks(&blocks, &content, expected.len() as u64, &mut actual).unwrap();
    assert!(actual == expected);
}

/// These values came after release 0.1.0, so the code that added them computed them.
#[test]
fn bindings_invitations_and_organization_keys_keep_their_encodings() {
    let key = DeviceSecret::from_seed([1; 32]).get_public_key();
    let organization_key = OrganizationKey {
        key,
        successor: GrantId([2; 32]),
    };
    let nonce = commit_to_successor(&[3; 32], &organization_key.compute_grant_id());
    let invitation = Some(InvitationTerms {
        expiry_s: 1_700_000_000,
        is_link: true,
    });
    let bodies = [
        Body::Genesis(Box::new(Genesis {
            nonce,
            creator: key,
            recovery: Some(key),
            label: Bytes::new(),
        })),
        Body::Grant(Box::new(Grant {
            key,
            role: Role::Writer,
            seals: Vec::new(),
            label: Bytes::new(),
            invitation,
        })),
        organization_key.to_body(),
    ];
    let mut encoded = key.compute_recipient_id().0.to_vec();
    bodies.iter().for_each(|body| body.encode(&mut encoded));
    assert_eq!(
        format!("{:.32}", blake3::hash(&encoded).to_hex()),
        "c615a1f7695ef36f6cda92b603c9e414"
    );
}
