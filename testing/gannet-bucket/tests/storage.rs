//! `S3Storage` and the catalog against a real server, with and without faults.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use gannet_bucket::{Fault, TestBucket, format_url};
use gannet_core::RepositoryId;
use gannet_pack::{Catalog, LocalStorage, PackBuilder, PackError, PackKind, PackStorage};
use gannet_s3::S3Storage;
use gannet_testing::{generate_bytes, wait_until};
use tempfile::tempdir;

fn check_storage(storage: &dyn PackStorage) {
    let content = Bytes::from(generate_bytes(1, 9 << 20));
    let parts = vec![content.slice(..5), content.slice(5..)];
    storage.put("a/large", parts).unwrap();
    assert!(storage.get("a/large").unwrap().0 == content);
    assert!(storage.get_range("a/large", 3..5 << 20).unwrap() == content[3..5 << 20]);
    for start in [8 << 20, 9 << 20] {
        let result = storage.get_range("a/large", start..10 << 20);
        assert!(matches!(result, Err(PackError::Corrupt { .. })));
    }
    let result = storage.get_range("a/absent", 0..1);
    assert!(matches!(result, Err(PackError::NotFound { .. })));

    let first = storage.put_if("head", "first".into(), None).unwrap();
    assert_eq!(storage.get("head").unwrap().1, first);
    (storage.put_if("head", "second".into(), Some(&first))).unwrap();
    for (key, version) in [("head", None), ("head", Some(&first)), ("b", Some(&first))] {
        let result = storage.put_if(key, "third".into(), version);
        assert!(matches!(result, Err(PackError::Conflict { .. })));
    }
    assert_eq!(storage.get("head").unwrap().0, "second");

    // A page of a listing and a deletion have at most 1,000 keys.
    let keys = Vec::from_iter((0..1100).map(|index| format!("ab/{}/{index}", index % 3)));
    std::thread::scope(|scope| {
        for keys in keys.chunks(100) {
            scope.spawn(|| {
                (keys.iter()).for_each(|key| storage.put(key, vec!["1".into()]).unwrap())
            });
        }
    });
    let listed = storage.list("ab").unwrap().into_iter();
    let listed = BTreeSet::from_iter(listed.map(|object| object.key));
    assert!(listed == keys.iter().cloned().collect());
    assert_eq!(storage.list("a").unwrap().len(), 1);
    for _ in 0..2 {
        storage.delete(&keys).unwrap();
        assert_eq!(storage.list("ab").unwrap(), []);
    }
}

#[test]
fn directory_and_bucket_behave_alike() {
    let directory = tempdir().unwrap();
    check_storage(&LocalStorage::open(directory.path()).unwrap());
    if let Some(bucket) = TestBucket::start(directory.path()) {
        check_storage(&bucket.open_storage("a prefix/with two parts", "2min"));
    }
}

/// For another implementation of S3: set `GANNET_TEST_BUCKET` to an unused prefix, with `AWS_ENDPOINT` and credentials.
#[test]
#[ignore = "it needs a bucket"]
fn given_bucket_behaves_like_a_directory() {
    for name in ["AWS_ENDPOINT", "AWS_ACCESS_KEY_ID"] {
        std::env::var(name).expect(name);
    }
    let url = std::env::var("GANNET_TEST_BUCKET").unwrap();
    let storage = S3Storage::new(&url.parse().unwrap(), std::env::vars()).unwrap();
    storage.probe().unwrap();
    check_storage(&storage);
}

#[test]
fn probe_names_the_cause_of_each_wrong_setting() {
    let directory = tempdir().unwrap();
    let Some(bucket) = TestBucket::start(directory.path()) else {
        return;
    };
    let probe = |url: &str, name: &str, value: &str| {
        let variables = bucket.list_variables().into_iter();
        let variables = variables.chain([(name, value.into())]);
        let variables = variables.map(|(name, value)| (name.to_owned(), value));
        S3Storage::new(&url.parse().unwrap(), variables)?.probe()
    };
    let url = &format_url("relay")[..];
    let region = ("AWS_REGION", "us-east-1\r");
    for (url, (name, value), fault, expected) in [
        (url, ("AWS_ACCESS_KEY_ID", "x"), None, "AWS_ACCESS_KEY_ID"),
        (url, ("AWS_SECRET_ACCESS_KEY", "x"), None, "AWS_SECRET"),
        (url, ("AWS_ENDPOINT", "127.0.0.1:1"), None, "starts with"),
        (url, ("AWS_ENDPOINT", "http://127.0.0.1:1"), None, "refused"),
        (
            url,
            ("AWS_ENDPOINT", "http://a:b@127.0.0.1:1"),
            None,
            "user",
        ),
        (url, ("AWS_ACCESS_KEY_ID", "a\nb"), None, "line break"),
        (url, ("AWS_TIMEOUT", "soon"), None, "AWS_TIMEOUT"),
        (url, ("AWS_TIMEOUT", "50ms"), Some(Fault::Timeout), "50ms"),
        ("s3://absent", region, None, "refused a request"),
        (url, region, Some(Fault::MissingBucket), "Create the bucket"),
        (url, region, Some(Fault::ExpiredCredentials), "Renew"),
        (url, region, Some(Fault::IgnoredCondition), "If-None-Match"),
    ] {
        bucket.proxy.set_fault(fault);
        let message = probe(url, name, value).unwrap_err().to_string();
        assert!(message.contains(expected), "{expected}: {message}");
    }
    bucket.proxy.set_fault(None);
    assert!(!probe(url, region.0, region.1).unwrap().keeps_versions);
    assert_eq!(bucket.server.open_storage("").list("relay").unwrap(), []);
    bucket.server.enable_versioning();
    assert!(probe(url, region.0, region.1).unwrap().keeps_versions);
}

/// Repeats `request` while it fails with a transient error.
fn retry_request<T>(mut request: impl FnMut() -> Result<T, PackError>) -> T {
    let mut value = None;
    wait_until("a request succeeds", || {
        let result = request().inspect_err(|error| assert!(error.is_transient(), "{error}"));
        value = result.ok();
        value.is_some()
    });
    value.unwrap()
}

#[test]
fn catalog_reports_only_transient_errors_and_loses_nothing_under_random_faults() {
    let directory = tempdir().unwrap();
    let Some(bucket) = TestBucket::start(directory.path()) else {
        return;
    };
    let storage = Arc::new(bucket.open_storage("relay", "2s"));
    let repository = RepositoryId([1; 32]);
    let mut builder = PackBuilder::new(repository, PackKind::Content);
    builder.add_entry([2; 32], generate_bytes(1, 100_000).into());
    bucket.proxy.set_random_faults(1, 0.3, &Fault::TRANSIENT);
    let mut expected = Vec::new();
    for _ in 0..6 {
        let catalog = Catalog::new(storage.clone(), [1; 32], &directory.path().join("state"));
        let catalog = catalog.unwrap();
        assert_eq!(retry_request(|| catalog.list_packs(&repository)), expected);
        let packs = [(); 2].map(|()| retry_request(|| catalog.upload(&builder)));
        retry_request(|| catalog.commit(&packs, &[]));
        retry_request(|| catalog.commit(&[], &packs[..1]));
        retry_request(|| catalog.delete_dropped());
        let trailer = retry_request(|| catalog.read_trailer(&packs[1]));
        assert_eq!(&trailer, builder.get_trailer());
        expected.push(packs[1]);
    }
    assert!(bucket.proxy.get_counts().fault_count > 10);
}
