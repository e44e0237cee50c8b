//! The output of a directory listing or a change notification: a chain of entries of variable length.

use std::{
    ffi::{OsString, c_void},
    iter,
    os::windows::ffi::OsStringExt,
};

/// Its elements give it the alignment of any entry.
pub(super) struct EntryBuffer(Vec<u64>);

/// The bytes from the start of an entry to the end of its buffer.
pub(super) struct Entry<'a>(&'a [u8]);

impl EntryBuffer {
    /// The largest size that a network share accepts for notifications.
    pub const BYTES: u32 = 64 * 1024;

    pub fn new() -> Self {
        Self(vec![0; Self::BYTES as usize / size_of::<u64>()])
    }

    pub fn as_mut_ptr(&mut self) -> *mut c_void {
        self.0.as_mut_ptr().cast()
    }

    /// The buffer must have at least one entry. Each starts with the distance to the next, or 0.
    pub fn iter_entries(&self) -> impl Iterator<Item = Entry<'_>> {
        // SAFETY: the range is that of the vector, which is initialized.
        let bytes =
            unsafe { std::slice::from_raw_parts(self.0.as_ptr().cast(), Self::BYTES as usize) };
        iter::successors(Some(Entry(bytes)), |entry| match entry.read_field(0) {
            0 => None,
            offset => Some(Entry(&entry.0[offset as usize..])),
        })
    }
}

impl Entry<'_> {
    pub fn read_field(&self, offset: usize) -> u32 {
        u32::from_le_bytes(std::array::from_fn(|index| self.0[offset + index]))
    }

    /// Returns the UTF-16 name at `offset`, whose length in bytes is the field at `length_offset`.
    pub fn read_name(&self, offset: usize, length_offset: usize) -> OsString {
        let (units, _) = self.0[offset..][..self.read_field(length_offset) as usize].as_chunks();
        OsString::from_wide(&Vec::from_iter(
            units.iter().copied().map(u16::from_le_bytes),
        ))
    }
}
