# Bindings

**Problem.** Instruments and tablets run Python and Kotlin, and the library was Rust only.

- UniFFI's procedural macros are the one definition. A UDL file would state each signature twice.
- An incomplete sync raises. In Rust it is a report that the caller inspects, which a script would forget to do.
- A home whose secret is in a key store keeps its public key in `device.key`. With no file, the next `gannet` command would have generated another key,
  and a scan would not have recognized the home inside a working directory.
- `maturin --strip` removes the metadata that UniFFI reads, so the wheel is not stripped.

`scripts/test-bindings.sh`, dev profile, one run at a load average of about 50, in microseconds:

| Call | Rust | Python | Kotlin |
|---|---|---|---|
| `apply`, 10 bytes | 559 | 727 | 3,692 |
| Unchanged `sync` | 4,146 | 4,949 | 5,675 |
| Status | 176 | 189 | 244 |
| `list_files`, 2 files | 10 | 52 | 87 |
| Reading 1 MB | 385 | 1,827 | 4,305 |

## The time of each call when the bindings were written

These are microseconds from one run of `scripts/test-bindings.sh release`, on 32 cores at a load average of 134. Expect noise
in every call that waits for the disk or the relay.

| Call | Samples | Rust | Python | Kotlin |
|---|---|---|---|---|
| `apply`, 10 bytes | Median of 50 | 2,302 | 3,077 | 5,319 |
| Unchanged `sync` | Median of 50 | 11,804 | 12,204 | 16,036 |
| `get_status_json` | Median of 50 | 178 | 205 | 1,117 |
| `list_files`, 2 files | Median of 50 | 9 | 56 | 571 |
| `read_file`, 1 MB | Median of 50 | 447 | 1,782 | 5,493 |
| `join` | 1 | 191,406 | 89,449 | 191,523 |
| `apply`, 1 MB | 1 | 16,320 | 15,507 | 26,265 |
| `sync` of those files | 1 | 58,586 | 16,884 | 26,752 |
| `wait_for_changes`, with a change pending | 1 | 55 | 209 | 12,199 |
