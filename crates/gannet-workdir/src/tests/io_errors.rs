//! A failed system call is never read as an edit.

use std::ops::Range;

use super::*;

thread_local! {
    /// The number of opens on this thread so far, and the indexes of those that fail.
    static OPEN_FAULT: RefCell<(usize, Range<usize>)> = const { RefCell::new((0, 0..0)) };
}

pub(crate) fn count_open() -> io::Result<()> {
    OPEN_FAULT.with_borrow_mut(|(count, failing)| {
        *count += 1;
        match failing.contains(&(*count - 1)) {
            true => Err(io::Error::other("too many open files")),
            false => Ok(()),
        }
    })
}

/// Runs `action` while the opens with the indexes `failing` fail, and returns whether one did.
pub(super) fn run_with_failing_opens(failing: Range<usize>, action: impl FnOnce()) -> bool {
    OPEN_FAULT.set((0, failing.clone()));
    action();
    OPEN_FAULT.take().0 > failing.start
}

#[test]
fn failed_opens_during_a_checkout_and_its_recovery_cause_no_operation() {
    let [left, right] = create_replicas();
    let mut generation = 0;
    for failure_count in [1, 2, 3, 1000] {
        for first_index in 0.. {
            generation += 1;
            let _ = fs::remove_dir_all(left.get_path("site"));
            left.write_file("site/replaced", generation.to_string());
            left.write_file(&format!("site/{generation}/created"), "text");
            right.pull(&left);
            let has_failed =
                run_with_failing_opens(first_index..first_index + failure_count, || {
                    let _ = [(); 2].map(|()| right.workdir.checkout(None));
                });
            left.write_file("site/replaced", format!("after {generation}"));
            right.pull(&left);
            assert_eq!(
                right.commit().operation_ids,
                [],
                "{failure_count} failures from open {first_index}"
            );
            converge(&left, &right);
            assert_eq!(right.read_files().len(), 2);
            if !has_failed {
                assert!(first_index > 10);
                break;
            }
        }
    }
}
