# `complete` although a selected file did not fit

- **Found by** the independent tester of clients.
- **Showed.** The file was not checked out.
- **Cause.** That of clients2-13.
- **Fix.** Such files are outstanding work (clients-5).
- **Tests.** `regressions/daemon/complete_although_selected_file_does_not_fit.py`.
