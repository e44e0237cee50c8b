# purge14-1: a torn record without its header outlasted a purge

- **Found by** `gannet-check run --bucket --power-loss --scenario transfers`, seed 4201, on a device.
- **Cause.** A power loss kept the later pages of a record and lost the page with its header. A scan records a torn copy by the id in its header, so nothing marked that pack when the block was erased from another.
- **Fix.** A scan that passes bytes which no header describes records the pack under a zero id. Any erasure then has it compacted. Punching at once was rejected: a misread header would destroy an intact block.
- **Limit.** Such bytes that an earlier release has scanned stay unrecorded until `--repair`.
- **Test.** `torn_copy_without_its_header_is_erased_too`.
