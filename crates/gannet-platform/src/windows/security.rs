//! Access control lists, which take the role of modes. No file has an executable flag.

use std::{
    fs::{self, File, Metadata},
    io,
    os::windows::{fs::OpenOptionsExt, io::AsRawHandle},
    path::Path,
    ptr,
};

use windows_sys::Win32::{Foundation::*, Security::*, Storage::FileSystem::*};

use super::{Directory, SHARE_ALL, check_status, ignore_unsupported, reopen_file};
use crate::Node;

/// The pseudo handle that `GetCurrentProcessToken` returns.
const PROCESS_TOKEN: HANDLE = -4isize as HANDLE;
const DESCRIPTOR_REVISION: u32 = 1;
/// Room for one security identifier and its header, in words, which align it.
const BUFFER_WORD_COUNT: usize = 32;

/// If `mode` grants nothing to other users, only this user can open the file.
pub fn create_new_file(path: &Path, mode: u32) -> io::Result<File> {
    let mut options = File::options();
    options.write(true).create_new(true);
    if mode & 0o077 != 0 {
        return options.open(path);
    }
    // The share mode keeps readers out until the list is in place.
    options
        .access_mode(GENERIC_WRITE | WRITE_DAC)
        .share_mode(FILE_SHARE_DELETE);
    let file = options.open(path)?;
    restrict_to_user(&file, NO_INHERITANCE)?;
    Ok(file)
}

/// The file has the access list of its directory.
pub(crate) fn create_temporary_file(path: &Path) -> io::Result<File> {
    File::create_new(path)
}

pub fn create_private_directory(path: &Path) -> io::Result<()> {
    match fs::create_dir(path) {
        Err(_) if path.is_dir() => Ok(()),
        result => result.and_then(|()| restrict_directory(path)),
    }
}

pub fn inherit_directory_owner(_path: &Path) -> io::Result<()> {
    Ok(())
}

pub fn restrict_directory(path: &Path) -> io::Result<()> {
    let mut options = File::options();
    options
        .access_mode(READ_CONTROL | WRITE_DAC)
        .custom_flags(FILE_FLAG_BACKUP_SEMANTICS);
    restrict_to_user(
        &options.open(path)?,
        OBJECT_INHERIT_ACE | CONTAINER_INHERIT_ACE,
    )
}

pub fn is_executable(_: &Metadata) -> bool {
    false
}

pub fn set_executable(_: &File, _executable: bool) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

impl Directory {
    /// Copies the access control list, unless the file system has none or this user may not set it.
    pub fn copy_attributes(
        &self,
        replaced_name: Option<&str>,
        file: &File,
        _executable: bool,
    ) -> io::Result<()> {
        let replaced = match replaced_name {
            Some(name) if matches!(self.get_node(name)?, Some(Node::File(_))) => {
                Some(self.open_entry(name, READ_CONTROL, SHARE_ALL)?)
            }
            _ => None,
        };
        let _ =
            reopen_file(file, READ_CONTROL | WRITE_DAC, SHARE_ALL).and_then(
                |file| match replaced {
                    // SAFETY: `read_descriptor` returns a valid descriptor.
                    Some(replaced) => unsafe {
                        write_descriptor(&file, read_descriptor(&replaced)?.as_mut_ptr().cast())
                    },
                    None => inherit_descriptor(self.get_handle(), &file),
                },
            );
        Ok(())
    }
}

/// Gives `file` the list that a file created in `directory` would have.
fn inherit_descriptor(directory: &File, file: &File) -> io::Result<()> {
    let mapping = GENERIC_MAPPING {
        GenericRead: FILE_GENERIC_READ,
        GenericWrite: FILE_GENERIC_WRITE,
        GenericExecute: FILE_GENERIC_EXECUTE,
        GenericAll: FILE_ALL_ACCESS,
    };
    let (mut parent, mut child) = (read_descriptor(directory)?, ptr::null_mut());
    // SAFETY: `parent` is a valid descriptor. `child` is one from its creation until it is destroyed.
    unsafe {
        check_status(CreatePrivateObjectSecurityEx(
            parent.as_mut_ptr().cast(),
            ptr::null_mut(),
            &mut child,
            ptr::null(),
            FALSE,
            SEF_DACL_AUTO_INHERIT,
            PROCESS_TOKEN,
            &mapping,
        ))?;
        let result = write_descriptor(file, child);
        DestroyPrivateObjectSecurity(&child);
        result
    }
}

/// Replaces the list of `file` with one entry for this user, and stops it from inheriting others.
fn restrict_to_user(file: &File, inheritance: ACE_FLAGS) -> io::Result<()> {
    let [mut user, mut list] = [[0u64; BUFFER_WORD_COUNT]; 2];
    let buffer_bytes = size_of_val(&user) as u32;
    let mut descriptor = SECURITY_DESCRIPTOR::default();
    let (list, descriptor) = (list.as_mut_ptr().cast(), (&raw mut descriptor).cast());
    // SAFETY: the buffers are aligned, have the sizes given, and outlive the pointers into them.
    unsafe {
        check_status(GetTokenInformation(
            PROCESS_TOKEN,
            TokenUser,
            user.as_mut_ptr().cast(),
            buffer_bytes,
            &mut 0,
        ))?;
        let user_id = (*user.as_ptr().cast::<TOKEN_USER>()).User.Sid;
        check_status(InitializeAcl(list, buffer_bytes, ACL_REVISION))?;
        check_status(AddAccessAllowedAceEx(
            list,
            ACL_REVISION,
            inheritance,
            FILE_ALL_ACCESS,
            user_id,
        ))?;
        check_status(InitializeSecurityDescriptor(
            descriptor,
            DESCRIPTOR_REVISION,
        ))?;
        check_status(SetSecurityDescriptorDacl(descriptor, TRUE, list, FALSE))?;
        check_status(SetSecurityDescriptorControl(
            descriptor,
            SE_DACL_PROTECTED,
            SE_DACL_PROTECTED,
        ))?;
        write_descriptor(file, descriptor)
    }
}

/// Returns a self-relative security descriptor with the list of `file`.
fn read_descriptor(file: &File) -> io::Result<Vec<u64>> {
    let (handle, mut length) = (file.as_raw_handle(), 0);
    // SAFETY: the first call only reports the length, and the buffer of the second has that length.
    unsafe {
        GetKernelObjectSecurity(
            handle,
            DACL_SECURITY_INFORMATION,
            ptr::null_mut(),
            0,
            &mut length,
        );
        let mut buffer = vec![0u64; (length as usize).div_ceil(size_of::<u64>())];
        check_status(GetKernelObjectSecurity(
            handle,
            DACL_SECURITY_INFORMATION,
            buffer.as_mut_ptr().cast(),
            length,
            &mut length,
        ))?;
        Ok(buffer)
    }
}

/// Gives `file` the list of `descriptor`, if its file system has lists.
///
/// # Safety
///
/// `descriptor` must point to a valid security descriptor.
unsafe fn write_descriptor(file: &File, descriptor: PSECURITY_DESCRIPTOR) -> io::Result<()> {
    // SAFETY: the caller vouches for `descriptor`, and `file` keeps the handle open.
    ignore_unsupported(check_status(unsafe {
        SetKernelObjectSecurity(file.as_raw_handle(), DACL_SECURITY_INFORMATION, descriptor)
    }))
}
