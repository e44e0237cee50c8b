# A process sometimes failed to start under Wine

**Found by** a run of CI, in the check of autostart, with "ShellExecuteEx failed: Internal error". An earlier run had `ERROR_INTERNAL_ERROR` from `CreateProcess`.

**Probable cause.** Debian's Wine 8 has no preloader, and its `wine64` is linked at `0x7d000000`. The kernel puts the heap, about 550 kB, anywhere in the next gigabyte, which includes `0x7ffe0000`, where every
Windows process maps its shared data. That is about one start in 2,000. Occupying that address makes a child process fail to start. The failure itself did not repeat in 3,244 starts, so this is not proven.

**Fix.** `scripts/test-platforms.sh` runs without address randomization, which puts the heap at `0x7d005000`.
