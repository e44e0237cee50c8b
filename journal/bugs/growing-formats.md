# Unusable prefixes of growing files were committed

- **Found by** the independent tester of unusual inputs, from reading.
- **How it showed.** A growing WAV, gzip, HDF5 or NumPy file could be committed as a prefix that cannot be opened, and a UTF-16 log could end within a line.
- **Cause.** The list of such formats was incomplete, and UTF-16 counted as binary.
- **Fix.** The list has more formats, and a byte order mark selects the encoding of line breaks. Cost: such a file is not committed while it is written without a pause.
- **Test.** `gannet-workdir tests::saves::a_binary_or_restarted_log_is_committed_once_it_has_only_grown`, `gannet-workdir examine::growing::tests::prefix_of_utf16_text_ends_at_its_last_complete_line`
