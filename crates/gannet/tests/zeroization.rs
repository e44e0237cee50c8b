//! No freed allocation contains a file's key. This test has its own allocator, and so its own executable.

#![allow(unsafe_code)]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    fs,
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
};

use gannet::{ApplyItem, ContentRef, Device, FileSource, InitOptions, TreePath, workdir::Workdir};
use gannet_testing::generate_bytes;

#[global_allocator]
static ALLOCATOR: ScanningAllocator = ScanningAllocator;
static WATCHED_KEY: OnceLock<[u8; 32]> = OnceLock::new();
/// The size of the last freed allocation that contained [`WATCHED_KEY`].
static LEAKED_BYTES: AtomicUsize = AtomicUsize::new(0);

struct ScanningAllocator;

// SAFETY: `System` does the work. The default `realloc` calls these two methods.
unsafe impl GlobalAlloc for ScanningAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's obligations are those of `alloc_zeroed`.
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the allocation is still valid, and `alloc` initialized it.
        let bytes = unsafe { std::slice::from_raw_parts(pointer, layout.size()) };
        if (WATCHED_KEY.get()).is_some_and(|key| bytes.array_windows().any(|window| window == key))
        {
            LEAKED_BYTES.store(layout.size(), Ordering::Relaxed);
        }
        // SAFETY: `System` allocated `pointer` with `layout`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[test]
fn root_key_is_zeroized_after_commits_an_index_update_and_a_checkout() {
    let directory = tempfile::tempdir().unwrap();
    let device = Device::open(directory.path().join("home")).unwrap();
    let repository = device.init_repository(&InitOptions::default()).unwrap();
    let workdir = Workdir::create(&repository, &directory.path().join("files")).unwrap();
    // Equal content has one key.
    let create_item = |index: usize| ApplyItem {
        path: TreePath::new(index.to_string()).unwrap(),
        source: FileSource::Bytes(generate_bytes(1, 5000).into()),
    };
    repository.apply(vec![create_item(0)], "").unwrap();
    match repository
        .get_tree()
        .unwrap()
        .list_files(None)
        .unwrap()
        .remove(0)
        .content
    {
        ContentRef::Blocks(content) => WATCHED_KEY.set(*content.key).unwrap(),
        content => panic!("{content:?} has no key"),
    }

    // The index is written after 128 operations.
    repository
        .apply((1..140).map(create_item).collect(), "")
        .unwrap();
    workdir.checkout(None).unwrap();
    let [source, target] = ["139", "renamed"].map(|name| workdir.get_root().join(name));
    fs::rename(source, target).unwrap();
    workdir.commit(&Default::default()).unwrap();
    drop((workdir, repository, device));

    assert_eq!(LEAKED_BYTES.load(Ordering::Relaxed), 0);
    drop(std::hint::black_box(WATCHED_KEY.get().unwrap().to_vec()));
    assert_eq!(LEAKED_BYTES.load(Ordering::Relaxed), 32);
}
