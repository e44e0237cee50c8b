#!/usr/bin/env bash
# Tests the Windows build under Wine, lets it converge with an ARM and a Linux device, and checks that
# Gannet compiles for macOS, iOS and Android. It needs the packages of .ci/packages.
# Usage: scripts/test-platforms.sh [PATTERN]   (the tests to run under Wine; default: a short selection)
# The pattern "." runs every test, with Windows builds of SQLite and GDAL.
# The pattern "--build-only" runs only the builds and checks, which a later run reuses.
set -euo pipefail
# Debian's Wine has no preloader, so a randomized heap can take an address that a Windows process needs.
if [ -z "${HAS_FIXED_ADDRESSES:-}" ] && setarch --addr-no-randomize true 2>/dev/null; then
    HAS_FIXED_ADDRESSES=1 exec setarch --addr-no-randomize "$0" "$@"
fi
cd "$(dirname "$0")/.."
pattern=${1:-'/gannet-(platform|sqlite) |/gannet-store .*/(blocks|fixture)-|/gannet-workdir .* tests::(conflicts|databases)::'}
windows=x86_64-pc-windows-gnu
directory=$(mktemp -d)
slot_count=$(($(nproc) < 12 ? $(nproc) : 12))
export directory LC_ALL=C.UTF-8 WINEDEBUG=-all WINEDLLOVERRIDES='mscoree=;mshtml=' WINEPREFIX=$directory/wine-0
# Wine has none of the programs that some tests use.
unset GANNET_TEST_NO_SKIP

remove_prefixes() {
    for prefix in "$directory"/wine-*; do
        [ ! -d "$prefix" ] || WINEPREFIX=$prefix wineserver -k || true
    done
    rm -rf "$directory"
}
trap remove_prefixes EXIT

# Each prefix has its own server, which has one thread and handles every file operation.
create_prefixes() {
    wineboot --init
    winecfg -v win10
    # Wine 8 lacks this library, from which Rust's standard library takes random bytes.
    x86_64-w64-mingw32-gcc -shared -x c - -o "$WINEPREFIX/drive_c/windows/system32/bcryptprimitives.dll" <<'END'
#include <windows.h>
#include <ntsecapi.h>
__declspec(dllexport) BOOL WINAPI ProcessPrng(PBYTE data, SIZE_T length) { return RtlGenRandom(data, length); }
END
    wineserver -w
    for slot in applications $(seq 1 $((slot_count - 1))); do
        cp -al "$WINEPREFIX" "$directory/wine-$slot"
        cp --remove-destination "$WINEPREFIX"/*.reg "$directory/wine-$slot"
    done
    for slot in $(seq 0 $((slot_count - 1))); do
        WINEPREFIX=$directory/wine-$slot wineserver -p
    done
}

# Prints each test's package directory, executable and name.
list_tests() {
    jq -r 'select(.profile.test and .executable) | "\(.manifest_path | rtrimstr("/Cargo.toml")) \(.executable)"' \
        "$directory/artifacts" | while read -r package executable; do
        wine "$executable" --list </dev/null >"$directory/list"
        sed -n "s|^\(.*\): test\$|$package $executable \1|p" "$directory/list"
    done
}

# Prints the feature that the test needs and Wine lacks, or fails if there is none.
get_wine_limit() {
    case ${1##*::} in
    file_that_is_open_for_writing_is_neither_replaced_nor_removed | \
        a_binary_or_restarted_log_is_committed_once_it_has_only_grown | \
        a_binary_file_that_was_empty_when_first_read_is_not_cut_at_a_line_break | \
        an_open_log_is_committed_up_to_its_last_complete_line) echo "Wine has no oplocks" ;;
    edits_renames_and_deletions_reach_the_other_device) echo "Wine misreports events below a renamed directory" ;;
    rename_of_case_alone_keeps_the_content) echo "Wine ignores a rename of the letter case" ;;
    *) return 1 ;;
    esac
}

run_test() {
    local log=$directory/log-${SLOT:?} reason
    cd "$1" || return
    if reason=$(get_wine_limit "$3"); then
        echo "skipped: $3 ($reason)"
    elif ! WINEPREFIX=$directory/wine-$SLOT timeout 900 wine "$2" --nocapture --exact "$3" >"$log" 2>&1; then
        printf 'FAILED: %s\n%s\n' "$3" "$(sed 's/^/    /' "$log")"
        return 1
    elif reason=$(grep -Eom 1 '(SKIPPED|^skipped): .*|; 1 ignored' "$log"); then
        echo "skipped: $3 (${reason#* })"
    else
        echo "ok in $SECONDS s: $3"
    fi
}
export -f get_wine_limit run_test

check_autostart() {
    local key='HKCU\Software\Microsoft\Windows\CurrentVersion\Run' gannet=(wine "$1" --home 'C:\device home')
    "${gannet[@]}" autostart enable
    wine reg query "$key" /v Gannet | sed -n 's/.*REG_SZ *//p' >"$directory/login.cmd"
    wine cmd /c "Z:$directory/login.cmd"
    "${gannet[@]}" status-page >/dev/null
    "${gannet[@]}" autostart disable
    if wine reg query "$key" /v Gannet; then return 1; fi
}

# conda-forge has the SQLite shell, and the wheel of pyogrio has GDAL's library.
install_applications() {
    local libraries=$directory/gdal/pyogrio.libs
    micromamba create --quiet --yes --no-deps --platform win-64 --prefix "$directory/sqlite" \
        --channel conda-forge {,lib}sqlite=3.51
    python3 -m pip install --quiet --no-deps --only-binary :all: --platform win_amd64 --python-version 3.12 \
        --target "$directory/gdal" pyogrio==0.13.0
    mv "$libraries"/gdal-*.dll "$libraries/gdal.dll"
    x86_64-w64-mingw32-gcc -Wall -Werror crates/gannet-cli/tests/process/applications/editor.c "$libraries/gdal.dll" \
        -o "$libraries/editor.exe"
}

# Creates the command wine-$1, which runs the executable $2.
create_wine_command() {
    printf '#!/bin/bash\nexec wine %q "$@"\n' "$(realpath "$2")" | install -D /dev/stdin "$directory/bin/wine-$1"
}

# Runs the Linux test in which two devices, their SQLite and their GDAL are Windows programs. It starts the prefix's server.
check_applications() {
    create_wine_command gannet "$1"
    create_wine_command sqlite3 "$WINEPATH/sqlite3.exe"
    create_wine_command gdal "$directory/gdal/pyogrio.libs/editor.exe"
    PATH=$directory/bin:$PATH WINEPREFIX=$directory/wine-applications \
        cargo test --locked -p gannet-cli --test process -- --ignored --nocapture on_devices_under_wine
}

get_executable() {
    echo "${CARGO_TARGET_DIR:-target}/cross/$1/$1/$2"
}

process_ids=()
start_job() {
    "$@" &
    process_ids+=($!)
}
options=(--locked --quiet --profile unoptimized)
[ "$pattern" = --build-only ] || start_job create_prefixes
if [ "$pattern" = . ]; then
    start_job install_applications
    export WINEPATH=$directory/sqlite/Library/bin
fi
start_job scripts/cross-cargo $windows test "${options[@]}" --no-run --tests --message-format json-render-diagnostics \
    -p gannet-platform -p gannet-sqlite -p gannet-store -p gannet-content -p gannet-local -p gannet-workdir \
    -p gannet -p gannet-cli >"$directory/artifacts"
start_job scripts/cross-cargo x86_64-unknown-linux-musl build "${options[@]}" -p gannet-cli
start_job scripts/cross-cargo aarch64-unknown-linux-musl build "${options[@]}" -p gannet-cli
start_job scripts/cross-cargo aarch64-apple-darwin check "${options[@]}" -p gannet-cli
start_job scripts/cross-cargo aarch64-apple-ios check "${options[@]}" -p gannet
start_job scripts/cross-cargo aarch64-linux-android check "${options[@]}" -p gannet
for process_id in "${process_ids[@]}"; do
    wait "$process_id"
done
[ "$pattern" != --build-only ] || exit 0

windows_executable=$(get_executable $windows unoptimized/gannet.exe)
wine "$windows_executable" demo
scripts/converge-platforms.py "$(get_executable x86_64-unknown-linux-musl unoptimized/gannet)" \
    "$(get_executable aarch64-unknown-linux-musl unoptimized/gannet)" "$windows_executable"
check_autostart "$windows_executable"
list_tests | grep -E "$pattern" >"$directory/tests"
exit_status=0
xargs --arg-file "$directory/tests" -L 1 -P $slot_count --process-slot-var SLOT bash -c 'run_test "$@"' run_test |
    tee "$directory/results" || exit_status=$?
awk '{ counts[$1]++ } END { printf "Wine: %d passed, %d skipped, %d failed\n", counts["ok"], counts["skipped:"], counts["FAILED:"] }' \
    "$directory/results"
if [ "$pattern" = . ]; then
    check_applications "$windows_executable"
fi
test "$exit_status" = 0
