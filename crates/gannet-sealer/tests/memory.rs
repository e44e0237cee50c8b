//! The peak heap size of sealing. This test has its own allocator, and so its own executable.

#![allow(unsafe_code)]

#[allow(dead_code)]
#[path = "sealer/fixture.rs"]
mod fixture;

use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use fixture::{File, Site};

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;
static LIVE_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);

struct CountingAllocator;

// SAFETY: `System` does the work. The default `realloc` and `alloc_zeroed` call these two methods.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let live_bytes = LIVE_BYTES.fetch_add(layout.size(), Relaxed) + layout.size();
        PEAK_BYTES.fetch_max(live_bytes, Relaxed);
        // SAFETY: the caller's obligations are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        LIVE_BYTES.fetch_sub(layout.size(), Relaxed);
        // SAFETY: the caller's obligations are the same.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[test]
fn sealing_on_a_volume_does_not_buffer_the_pack() {
    const PACK_BYTES: usize = 16 << 20;
    const BLOCK_BYTES: usize = 128 << 10;
    let mut site = Site::new(false);
    site.pack_bytes = PACK_BYTES as u64;
    let files = [File::generate(1, PACK_BYTES / BLOCK_BYTES, BLOCK_BYTES)];
    let content = site.open();
    content.put_files(&files).unwrap();

    let initial_bytes = LIVE_BYTES.load(Relaxed);
    PEAK_BYTES.store(initial_bytes, Relaxed);
    content.sealer.flush().unwrap();
    let added_bytes = PEAK_BYTES.load(Relaxed) - initial_bytes;

    content.assert_sealed(&files);
    assert_eq!(content.list_objects().len(), 1);
    assert!(
        added_bytes < PACK_BYTES / 4,
        "sealing a pack of {PACK_BYTES} bytes grew the heap by {added_bytes} bytes"
    );
}
