# Splitting the library

**Problem.** The crate `gannet` had 44,400 lines with its unit tests, and `Repository` had 96 public methods. Every module could call every other,
and the working directory, the tree and the status did, in cycles. The compiler's front end also runs on one core per crate.

| | Before | After |
|---|---|---|
| Lines in `gannet/src` | 44,400 | 14,600 |
| `gannet-workdir`, `gannet-local`, `gannet-content` | | 18,500, 7,100, 5,900 |
| Public methods of `Repository` | 96 | 47, of which three return handles |
| Packages in `cargo tree -p gannet -e normal` | 183 | 190, of which 14 are Gannet's |

## Where `Repository` lives

Rust allows inherent methods only in a type's own crate, and the working directory needs a repository to read and write.

| Option | Result |
|---|---|
| One type in the lowest crate, and extension traits above | Not built. Every documented program would need trait imports, and each signature is written twice. |
| A wrapper per layer with `Deref` | Not built. It changes the fewest lines, but every internal method stays callable on `Repository`. |
| A wrapper without `Deref`, and borrowed handles | Chosen. About 30 methods only delegate. |

Errors follow the crates. `gannet::Error` keeps its variants per layer, such as `Model` and `Store`, and its conversion flattens the lower types, so one failure has one form.

**Wrong guess: the imports show the cycles.** Three upward calls were methods, which need no import. A tree asks which version each working file holds, a commit
asks for the lineage of an edited merge, and reading content can mean reading a merged view. The third moved up. The first two are the trait `WorkdirHooks`,
a parameter of `LocalDevice::open`, so that no caller can omit them.

**A fault of the conversion.** A script wrapped each mismatched result in `Ok(..?)`. Twice the result was a value to inspect, not to return. One case compiled:
`verify` would have stopped at a damaged directory state instead of recording it. Listing every wrapped result outside tail position found it.

## SQLite and fault injection

The stores, the tree index and the directory state share one `Database` type, which was public in `gannet-store`. It is now `gannet-sqlite`. Moving the tree index into
the store would have made the relay link the crate that decrypts. `StoreError` still converts from `rusqlite::Error`.

`Replica::select_view` lets tests make the real relay show each device another history. Deleting it would need a second relay in the tests, so it is behind a feature
that only `gannet-faults` enables.

## Packages

The goal of 154 is missed. The split added four crates of our own, and the comparison of saved images nine packages. Without `serde_with`'s macros and `tracing`'s attributes there are six fewer.
What else is large has a user: `cargo tree --prune` saves 13 for merging, 12 for `gix-ignore`, which agrees with Git, and 5 for `ignore`, which stored selections need. All three savings together would not reach the goal.

## Build and CI time

In one CI run of 15 minutes the tests ran for 7, many of them waiting on emulated links, and the six builds for other targets started after them.
Those builds and the lints of the fuzz targets now start first, at the lowest priority. The effect on CI's time was not measured.

**Wrong guess: smaller crates shorten the clean build.** Download, `cargo build --release --timings` and the demo took 119 s on 32 idle cores (one run, at `da19f97`).
An earlier commit took 115 to 121 s. The critical path:

| Step | Seconds |
|---|---|
| Downloads | 6 |
| Build tools | 7 |
| SQLite's one C file, then `rusqlite` | 45 |
| `gannet-sqlite` to `gannet-daemon` | 28 |
| `gannet-cli`, with thin LTO | 33 |

Not tried: SQLite at optimization level 1, and no LTO in `release`. Both may cost run time, which has to be measured with them.
