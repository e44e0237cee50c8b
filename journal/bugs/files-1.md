# files-1: A write through a shared mapping was never committed

- **Found by** the independent tester of working files.
- **How it showed.** The status was `safe`, and the next update destroyed the write. A commit could also record a state that the file never had.
- **Cause.** A store to a dirty page changes no timestamp, and the metadata of a file with a writer was trusted after 2 seconds.
- **Fix.** `issue_stat` runs before the content is read. With a writer, the metadata is untrusted and the file is hashed twice. If the system cannot tell, or the file is a database, it is flushed first, which makes the next store change its timestamps on a disk file system. Cost: each commit reads a file that is open for writing, and the first command after the upgrade invalidates all metadata, so that writes which 0.3.0 missed are committed.
- **Test.** `crates/gannet-cli/tests/regressions/files/mapped_write_is_never_committed.py`, `crates/gannet-cli/tests/regressions/files/mapped_file_version_is_torn.py`, `gannet-workdir tests::durability::the_metadata_of_a_file_with_a_writer_is_never_trusted`, `gannet-workdir tests::durability::the_first_commit_after_an_upgrade_reads_every_file`
