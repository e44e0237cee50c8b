//! Handles that make a conflicting open wait until they are closed, instead of failing it.
//!
//! A handle that denies writing, or has write access, gives other programs a sharing violation. With a
//! Read-Handle oplock the file system suspends such an open, and repeats it once the handle is closed.
//! `FILE_OPEN_REQUIRING_OPLOCK` leaves no gap between the open and the request for the oplock.

use std::{
    fs::File,
    io,
    mem::ManuallyDrop,
    os::windows::io::{AsRawHandle, FromRawHandle, OwnedHandle},
    ptr,
};

use windows_sys::{
    Wdk::{
        Foundation::OBJECT_ATTRIBUTES,
        Storage::FileSystem::{FILE_NON_DIRECTORY_FILE, FILE_OPEN_REQUIRING_OPLOCK, NtOpenFile},
    },
    Win32::{
        Foundation::*,
        Storage::FileSystem::FILE_READ_DATA,
        System::{
            IO::{DeviceIoControl, IO_STATUS_BLOCK, OVERLAPPED},
            Ioctl::*,
            Threading::{INFINITE, WaitForSingleObject},
        },
    },
};

use super::{SHARE_ALL, check_status, create_event, has_code};

/// An asynchronous handle with an oplock. It must be closed soon, and is not read or written.
pub(super) struct OplockedFile {
    file: ManuallyDrop<File>,
    /// What the pending request writes to when it completes.
    _buffers: Box<(OVERLAPPED, REQUEST_OPLOCK_OUTPUT_BUFFER)>,
    event: OwnedHandle,
}

impl OplockedFile {
    /// Opens `file` again. Returns `None` if its file system has no oplocks.
    pub fn reopen(file: &File, access: u32, share_mode: u32) -> io::Result<Option<Self>> {
        // Such a file system may ignore the option, so a handle that conflicts with nothing asks first.
        let trial = open_again(file, FILE_READ_DATA, SHARE_ALL, FILE_NON_DIRECTORY_FILE)?;
        if Self::request(trial, OPLOCK_LEVEL_CACHE_READ)
            .is_err_and(|error| !has_code(&error, &[ERROR_OPLOCK_NOT_GRANTED]))
        {
            return Ok(None);
        }
        let options = FILE_NON_DIRECTORY_FILE | FILE_OPEN_REQUIRING_OPLOCK;
        let file = open_again(file, access, share_mode, options)?;
        Self::request(file, OPLOCK_LEVEL_CACHE_READ | OPLOCK_LEVEL_CACHE_HANDLE).map(Some)
    }

    pub fn sync_all(&self) -> io::Result<()> {
        self.file.sync_all()
    }

    fn request(file: File, level: u32) -> io::Result<Self> {
        let event = create_event()?;
        let input = REQUEST_OPLOCK_INPUT_BUFFER {
            StructureVersion: REQUEST_OPLOCK_CURRENT_VERSION as u16,
            StructureLength: size_of::<REQUEST_OPLOCK_INPUT_BUFFER>() as u16,
            RequestedOplockLevel: level,
            Flags: REQUEST_OPLOCK_INPUT_FLAG_REQUEST,
        };
        let mut buffers = Box::<(OVERLAPPED, REQUEST_OPLOCK_OUTPUT_BUFFER)>::default();
        buffers.0.hEvent = event.as_raw_handle();
        // SAFETY: the input is copied during the call. If the request stays pending, `drop` waits for it.
        let result = check_status(unsafe {
            DeviceIoControl(
                file.as_raw_handle(),
                FSCTL_REQUEST_OPLOCK,
                (&raw const input).cast(),
                size_of_val(&input) as u32,
                (&raw mut buffers.1).cast(),
                size_of_val(&buffers.1) as u32,
                ptr::null_mut(),
                &raw mut buffers.0,
            )
        });
        match result {
            Err(error) if has_code(&error, &[ERROR_IO_PENDING]) => Ok(Self {
                file: ManuallyDrop::new(file),
                _buffers: buffers,
                event,
            }),
            result => result.and(Err(io::ErrorKind::Unsupported.into())),
        }
    }
}

impl Drop for OplockedFile {
    fn drop(&mut self) {
        // SAFETY: the file is not used again. Closing it completes the request, which signals the event.
        unsafe {
            ManuallyDrop::drop(&mut self.file);
            WaitForSingleObject(self.event.as_raw_handle(), INFINITE);
        }
    }
}

/// Like `ReOpenFile`, with the `options` of `NtOpenFile`. By default the handle is asynchronous.
pub(super) fn open_again(
    file: &File,
    access: u32,
    share_mode: u32,
    options: u32,
) -> io::Result<File> {
    let empty_name = UNICODE_STRING::default();
    let attributes = OBJECT_ATTRIBUTES {
        Length: size_of::<OBJECT_ATTRIBUTES>() as u32,
        RootDirectory: file.as_raw_handle(),
        ObjectName: &empty_name,
        ..Default::default()
    };
    let (mut handle, mut status) = (ptr::null_mut(), IO_STATUS_BLOCK::default());
    // SAFETY: an open is always synchronous, and nothing else owns the new handle.
    unsafe {
        match NtOpenFile(
            &mut handle,
            access,
            &attributes,
            &mut status,
            share_mode,
            options,
        ) {
            STATUS_SUCCESS => Ok(File::from_raw_handle(handle)),
            code => Err(io::Error::from_raw_os_error(
                RtlNtStatusToDosError(code) as i32
            )),
        }
    }
}
