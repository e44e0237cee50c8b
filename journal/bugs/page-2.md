# "Remove everywhere" differed from its dialog

- **Found by** the tester of the page, in Chromium.
- **How it showed.** A linked phone stayed in a repository that it had joined itself, and an open invitation ended unannounced.
- **Cause.** Links were followed within each repository, and the dialog joined the devices and repositories of all of them.
- **Fix.** Confirmed links count in every repository. The dialog names each device with the repositories that it leaves or stays in, and each invitation that ends.
- **Test.** `crates/gannet-cli/tests/regressions/page/remove_everywhere_differs_from_dialog.py`
