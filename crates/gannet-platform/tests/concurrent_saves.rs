//! Injects a save before each system call of an update. A seccomp filter suspends the calls, and fails
//! those that ntfs-3g or exfat-fuse does not support.

#![cfg(all(target_os = "linux", target_env = "gnu", target_arch = "x86_64"))]
#![allow(unsafe_code)]

use std::{
    fs, io,
    os::fd::{AsRawFd, FromRawFd, OwnedFd},
    path::Path,
    sync::mpsc,
    thread,
};

use gannet_platform::Directory;

/// Suspends this thread's later file system calls and sleeps, and returns the descriptor that resumes them.
fn install_filter() -> OwnedFd {
    use libc::*;
    let create_instruction = |code: u32, k, jf| sock_filter {
        code: code as u16,
        jt: 0,
        jf,
        k,
    };
    let mut filter = vec![create_instruction(BPF_LD | BPF_W | BPF_ABS, 0, 0)];
    for number in [
        SYS_renameat,
        SYS_renameat2,
        SYS_linkat,
        SYS_unlinkat,
        SYS_fstat,
        SYS_newfstatat,
        SYS_clock_nanosleep,
    ] {
        filter.push(create_instruction(BPF_JMP | BPF_JEQ, number as u32, 1));
        filter.push(create_instruction(BPF_RET, SECCOMP_RET_USER_NOTIF, 0));
    }
    filter.push(create_instruction(BPF_RET, SECCOMP_RET_ALLOW, 0));
    let program = sock_fprog {
        len: filter.len() as u16,
        filter: filter.as_mut_ptr(),
    };
    // SAFETY: `program` and `filter` outlive the call, which returns a new descriptor.
    unsafe {
        prctl(PR_SET_NO_NEW_PRIVS, 1u64, 0u64, 0u64, 0u64);
        let flags = SECCOMP_FILTER_FLAG_NEW_LISTENER;
        let listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &program);
        assert!(listener >= 0, "seccomp: {}", io::Error::last_os_error());
        OwnedFd::from_raw_fd(listener as i32)
    }
}

/// Handles calls until the filtered thread exits. `get_errno` returns a call's error, or 0 to run it.
fn handle_calls(listener: OwnedFd, mut get_errno: impl FnMut(libc::seccomp_data) -> i32) {
    use libc::*;
    let fd = listener.as_raw_fd();
    let mut request = pollfd {
        fd,
        events: POLLIN,
        revents: 0,
    };
    // SAFETY: each pointer refers to a live value of the type that its call expects.
    unsafe {
        while poll(&mut request, 1, -1) == 1 && request.revents & POLLIN != 0 {
            let mut call: seccomp_notif = std::mem::zeroed();
            assert_eq!(ioctl(fd, SECCOMP_IOCTL_NOTIF_RECV, &mut call), 0);
            let error = -get_errno(call.data);
            let flags = u32::from(error == 0) * SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
            let response = seccomp_notif_resp {
                id: call.id,
                val: 0,
                error,
                flags,
            };
            assert_eq!(ioctl(fd, SECCOMP_IOCTL_NOTIF_SEND, &response), 0);
        }
    }
}

/// Runs `update` in `root` without rename flags, and calls `before_call` with each system call's number.
fn run_update(
    root: &Path,
    has_hard_links: bool,
    update: fn(&Directory) -> io::Result<()>,
    mut before_call: impl FnMut(i64),
) -> io::Result<()> {
    let directory = Directory::open(root).unwrap();
    let (sender, receiver) = mpsc::channel();
    let updater = thread::spawn(move || {
        sender.send(install_filter()).unwrap();
        update(&directory)
    });
    handle_calls(receiver.recv().unwrap(), |call| {
        before_call(call.nr.into());
        match call.nr.into() {
            libc::SYS_renameat2 if call.args[4] != 0 => libc::EINVAL,
            libc::SYS_linkat if !has_hard_links => libc::EPERM,
            _ => 0,
        }
    });
    updater.join().unwrap()
}

/// Runs `update` once per system call that it makes, with `save` just before that call.
/// Returns the numbers of the calls at which the saved content was lost.
fn find_lossy_calls(
    has_hard_links: bool,
    names: &[&str],
    update: fn(&Directory) -> io::Result<()>,
    save: fn(&Path),
) -> Vec<i64> {
    let mut lossy_calls = Vec::new();
    for save_index in 0.. {
        let root = tempfile::tempdir().unwrap();
        for name in names {
            fs::write(root.path().join(name), name).unwrap();
        }
        let mut calls = Vec::new();
        let result = run_update(root.path(), has_hard_links, update, |call| {
            if let Ok(text) = fs::read_to_string(root.path().join("target")) {
                assert!(
                    ["staged", "target", "saved"].contains(&&*text),
                    "partial file: {text:?}"
                );
            }
            if calls.len() == save_index {
                save(root.path());
            }
            calls.push(call);
        });
        let Some(&call) = calls.get(save_index) else {
            assert!(save_index > 1, "the filter missed the fallback's calls");
            result.unwrap();
            assert_eq!(root.path().read_dir().unwrap().count(), names.len());
            break;
        };
        let mut entries = root.path().read_dir().unwrap();
        if !entries.any(|entry| fs::read(entry.unwrap().path()).unwrap() == b"saved") {
            lossy_calls.push(call);
        }
    }
    lossy_calls
}

fn save_by_rename(root: &Path) {
    fs::write(root.join("temporary"), "saved").unwrap();
    fs::rename(root.join("temporary"), root.join("target")).unwrap();
}

fn save_in_place(root: &Path) {
    fs::write(root.join("target"), "saved").unwrap();
}

fn exchange_files(root: &Directory) -> io::Result<()> {
    root.exchange("staged", root, "target", |_| false)
}

fn find_lossy_exchange_calls(has_hard_links: bool, save: fn(&Path)) -> Vec<i64> {
    find_lossy_calls(has_hard_links, &["staged", "target"], exchange_files, save)
}

#[test]
fn exchange_with_hard_links_loses_no_save() {
    for save in [save_by_rename, save_in_place] {
        assert_eq!(find_lossy_exchange_calls(true, save), []);
    }
}

#[test]
fn exchange_without_hard_links_loses_only_a_rename_just_before_its_own() {
    assert_eq!(find_lossy_exchange_calls(false, save_in_place), []);
    assert_eq!(
        find_lossy_exchange_calls(false, save_by_rename),
        [libc::SYS_renameat]
    );
}

#[test]
fn creation_with_hard_links_and_removal_lose_no_save() {
    let create = |root: &Directory| root.rename_new("staged", root, "target");
    let remove = |root: &Directory| root.rename_to_private("target", root, "staged");
    for save in [save_by_rename, save_in_place] {
        assert_eq!(find_lossy_calls(true, &["staged"], create, save), []);
        for has_hard_links in [true, false] {
            assert_eq!(
                find_lossy_calls(has_hard_links, &["target"], remove, save),
                []
            );
        }
    }
}

#[test]
fn exchange_without_hard_links_copies_after_the_last_writer_closes() {
    let root = tempfile::tempdir().unwrap();
    let staged_path = root.path().join("staged");
    fs::write(&staged_path, "staged").unwrap();
    let mut writer = Some(fs::File::create(root.path().join("target")).unwrap());
    let result = run_update(root.path(), false, exchange_files, |call| {
        if let Some(mut file) = writer.take_if(|_| call == libc::SYS_clock_nanosleep) {
            io::Write::write_all(&mut file, b"saved").unwrap();
        }
    });
    result.unwrap();
    assert_eq!(fs::read_to_string(staged_path).unwrap(), "saved");
}
