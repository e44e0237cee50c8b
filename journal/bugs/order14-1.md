# order14-1: A file that was marked `first` waited behind other media

- **How it showed.** During an upload of photographs, one to three of them arrived before the marked file, in 11 of 15 runs.
- **Cause.** Only a new request cancelled those of later classes. If all the file's known blocks were requested already, there was no new request, so they waited behind up to 2 MiB.
- **Fix.** A change of class cancels the later requests too.
- **Test.** `crates/gannet-cli/tests/regressions/network/first_file_waits_behind_media_beside_previews.py`, and `marked_file_whose_blocks_are_all_requested_overtakes_earlier_requests`.
