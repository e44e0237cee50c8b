#!/bin/bash
# Writes the fixture of a release: write_fixture.sh GANNET_BINARY OUTPUT.tar.gz
#
# The archive holds a relay, a bundle, and the home and working directory of each device:
#   alice   the creator; compacted, with an unpushed commit and an uncommitted edit
#   bob     a writer whose log is forked, with a conflict against alice
#   carol   a removed writer, with a commit beyond her cutoff
#   dave    a reader that has not cloned
# From 0.2.0 on, it also holds an organization with the repository `birds`:
#   office  the organization's admin; `organization/` is its key home
#   erin    a writer of delta chains and a database; compacted
#   frank   a writer with conflicts against erin, and a delta that only the courier has carried
#   porter  the courier
#   grace   has an open invitation, in `expected/invitation`, with the longest lifetime: ten years
# From 0.3.0 on, it also holds the repository `season` on `restored-relay`, which was restored from a backup with `--repair`.
# One purge is applied everywhere. A second purge, and a retention release of the delta bases of survey.dat, are pending.
#   heidi   the creator; has a merged view of counts.csv, and a workbook delta
#   ivan    a reader that became a writer; has edited the merged nests.gpkg, which records a lineage
#   judy    a reader that has not cloned
# From 0.4.0 on, it also holds the repository `atlas` on `volume-relay`, whose blocks are on `volume-0` and `volume-1`.
#   kate    the creator; has pushed the operation of late.dat, but not its content
#   leo     a writer with unread updates, a received rename, and a file that only the received rules of a waiting ignore file match
#   tablet  a device that leo linked and removed
#   mia     a writer that became a reader; has not selected `photos`, and waits for the content of late.dat
#   nina    has an open invitation, in `expected/atlas_invitation`
# `expected/` has what the release itself reads from them, and the files after it syncs them.
set -euo pipefail
gannet=$(realpath "$1") output=$(realpath "$2") root=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; rm -rf "$root"' EXIT
cd "$root"

run_gannet() {
    mkdir -p "$1/files"
    (cd "$1/files" && "$gannet" --quiet --home ../home "${@:2}")
}
# Takes PORT [DATA_DIRECTORY [OPTION]...].
start_relay() {
    rm -f relay.url
    "$gannet" relay --data "${2:-relay}" --listen "127.0.0.1:$1" "${@:3}" >relay.url 2>/dev/null &
    relay_pid=$!
    until [ -s relay.url ]; do sleep 0.05; done
}
stop_relay() { kill "$relay_pid" && wait "$relay_pid"; }
# Prints ROW_COUNT rows that start with LABEL.
print_rows() { seq "$2" | awk -v label="$1" '{ print label "," $1 % 97 ",northern gannet" }'; }
insert_rows() {
    sqlite3 "$1/files/birds/counts.sqlite" "INSERT INTO counts (observer, count)
        SELECT '$1', value FROM generate_series(1, $2)"
}
sync_all() { for name in "$@"; do run_gannet "$name" sync --all; done; }

write_organization() {
    run_gannet office organization create galloway --member-name office --relay "$(cat relay.url)" --key-home "$root/organization"
    printf '%s\n' person,group,repository,role ,crew,birds,writer erin,crew,, frank,crew,, grace,,birds,reader >people.csv
    run_gannet office organization import "$root/people.csv" --output "$root/invitations.csv" --expires 520w
    sync_all office
    find_invitation() { grep "^$1," invitations.csv | tr -d '\r' | tr , '\n' | tail -n 1; }
    find_invitation grace >expected/invitation
    for name in erin frank; do run_gannet $name join "$(find_invitation $name)"; done

    { echo label,number,species && print_rows first 3000; } >erin/files/birds/log.csv
    seq 3000 >erin/files/birds/notes.md
    sqlite3 erin/files/birds/counts.sqlite 'PRAGMA journal_mode = WAL;
        CREATE TABLE counts (id INTEGER PRIMARY KEY AUTOINCREMENT, observer, count)' >/dev/null
    insert_rows erin 3000
    for round in $(seq 12); do
        sync_all erin
        print_rows "round-$round" 3 >>erin/files/birds/log.csv
        insert_rows erin 5
    done
    sync_all erin frank
    for name in erin frank; do
        print_rows "only-$name" 2 >>$name/files/birds/log.csv
        insert_rows $name 7
    done
    sync_all erin frank erin office
    run_gannet erin --repository birds compact --trust-relay

    echo "carried by the courier" >>frank/files/birds/notes.md
    run_gannet frank --repository birds commit
    run_gannet frank --repository birds courier add "$(run_gannet porter id)"
    "$gannet" --home frank/home serve --listen 127.0.0.1:0 >peer.url 2>/dev/null &
    local peer_pid=$! repository_id
    until [ -s peer.url ]; do sleep 0.05; done
    repository_id=$(run_gannet frank --repository birds status --json | jq -r .repository_id)
    run_gannet porter clone --bare "$(sed "s|?|/$repository_id?|" peer.url)"
    kill $peer_pid && wait $peer_pid
    echo "$repository_id" >expected/repository_id
    for name in erin frank; do run_gannet $name --repository birds export-history >expected/$name.history; done
    devices+=(office erin frank porter organization)
}

# Appends a feature with the observer NAME to that device's nests.gpkg.
add_nest() {
    printf 'observer,count,WKT\n%s,%s,POINT (-5 55)\n' "$1" "$2" >nest.csv
    ogr2ogr -append -nln counts -a_srs EPSG:4326 -oo AUTODETECT_TYPE=YES -oo KEEP_GEOM_COLUMNS=NO "$1/files/nests.gpkg" nest.csv
}
write_workbook() {
    python3 -c 'import sys, openpyxl
workbook = openpyxl.Workbook()
for index in range(int(sys.argv[1])):
    workbook.active.append([index, index * index % 9973])
workbook.save("heidi/files/budget.xlsx")' "$1"
}

write_season() {
    start_relay 0 restored-relay
    local url name
    url=$(run_gannet heidi init --json --name season --member-name heidi --relay "$(cat relay.url)" \
        --recovery-key "$(run_gannet recovery id)" | jq -r .url)
    for name in ivan judy; do run_gannet heidi member add "$(run_gannet $name id)" --name $name --role reader; done
    { echo label,number,species && print_rows first 20; } >heidi/files/counts.csv
    add_nest heidi 101
    write_workbook 2000
    for name in purged pending survey; do head -c 40000 /dev/urandom >heidi/files/$name.dat; done
    sync_all heidi
    run_gannet ivan clone "$url" .
    run_gannet heidi member role ivan writer
    run_gannet heidi purge purged.dat --recovery-home "$root/recovery/home"
    write_workbook 2005
    for _ in 1 2 3; do
        head -c 500 /dev/urandom >>heidi/files/survey.dat
        sync_all heidi ivan
    done
    run_gannet heidi purge pending.dat
    run_gannet heidi retention set --versions 1
    run_gannet heidi retention off
    sync_all heidi ivan

    for name in heidi ivan; do
        print_rows "only-$name" 2 >>$name/files/counts.csv
        add_nest $name 102
    done
    sync_all heidi ivan heidi
    add_nest ivan 103
    sync_all ivan heidi

    rsync -a --sparse --modify-window=-1 --exclude '*.sqlite*' restored-relay/ relay-backup/
    stop_relay
    rm -r restored-relay && mv relay-backup restored-relay
    start_relay 0 restored-relay --repair
    stop_relay
    echo "$url" >expected/season_url
    for name in heidi ivan; do run_gannet $name export-history >expected/$name.history; done
    cp -a heidi/files expected/season && rm -r expected/season/.gannet
    devices+=(heidi ivan judy restored-relay restored-relay.identity)
}

write_atlas() {
    mkdir volume-0 volume-1
    start_relay 0 volume-relay --volume "$root/volume-0" --volume "$root/volume-1"
    local url name index port
    port=$(sed 's/.*:\([0-9]*\)?.*/\1/' relay.url)
    url=$(run_gannet kate init --json --name atlas --member-name kate --relay "$(cat relay.url)" \
        --recovery-key "$(run_gannet recovery id)" | jq -r .url)
    for name in leo mia; do run_gannet kate member add "$(run_gannet $name id)" --name $name; done
    mkdir kate/files/{photos,site,plots}
    echo '*.log' >kate/files/site/.gannetignore
    { echo label,number,species && print_rows first 300; } >kate/files/plots/counts.csv
    head -c 6000 /dev/urandom >kate/files/map.dat
    # Each batch of blocks goes to a random volume.
    for ((index = 0; index < 8 || $(find volume-? -name '*.pack' -printf '%h\n' | sort -u | wc -l) < 2; index++)); do
        head -c 6000 /dev/urandom >kate/files/photos/$index.jpg
        sync_all kate
    done
    run_gannet leo clone "$url" .
    run_gannet mia clone "$url" . --no-content
    for name in plots site map.dat late.dat; do run_gannet mia pin $name; done
    echo "written as a writer" >mia/files/mia.txt
    sync_all mia kate
    run_gannet kate member role mia reader

    run_gannet leo member add "$(run_gannet tablet id)"
    sync_all leo
    run_gannet tablet clone "$url" .
    echo "written on the tablet" >tablet/files/tablet.txt
    sync_all tablet leo
    run_gannet leo member remove "$(run_gannet tablet id)"
    sync_all leo kate
    run_gannet kate invite create --name nina --role reader --expires 520w --json | jq -r .invitation >expected/atlas_invitation

    cat leo/files/map.dat leo/files/plots/counts.csv >/dev/null
    echo "ignored by the first rules" >leo/files/site/debug.log
    echo '*.secret' >kate/files/site/.gannetignore
    mkdir kate/files/tools && echo '*.pyc' >kate/files/tools/.gannetignore
    head -c 6000 /dev/urandom >kate/files/map.dat
    print_rows second 3 >>kate/files/plots/counts.csv
    sync_all kate leo
    mv kate/files/plots/counts.csv kate/files/plots/renamed.csv
    sync_all kate leo
    echo "ignored by the received rules" >leo/files/site/locations.secret
    sync_all leo kate

    stop_relay
    start_relay "$port" volume-relay --volume "$root/volume-0" --volume "$root/volume-1" --block-quota 1
    head -c 9000 /dev/urandom >kate/files/late.dat
    for name in kate mia; do run_gannet $name sync --timeout 5 || [ $? = 3 ] || [ $name = kate ]; done
    stop_relay
    echo "$url" >expected/atlas_url
    for name in kate leo mia; do run_gannet $name export-history >expected/$name.history; done
    cp -a kate/files expected/atlas && rm -r expected/atlas/.gannet
    devices+=(kate leo tablet mia volume-relay volume-relay.identity volume-0 volume-1)
}

version=$("$gannet" --version)
has_purge=$("$gannet" --help | grep purge || true)
has_organizations=$("$gannet" --help | grep organization || true)
start_relay 0
port=$(sed 's/.*:\([0-9]*\)?.*/\1/' relay.url)
url=$(run_gannet alice init --json --name survey --member-name alice --relay "$(cat relay.url)" \
    --recovery-key "$(run_gannet recovery id)" | grep -o 'gannet://[^"]*')
for name in bob carol; do run_gannet alice member add "$(run_gannet $name id)" --name $name; done
run_gannet alice member add "$(run_gannet dave id)" --name dave --role reader
mkdir alice/files/data
echo "first count" >alice/files/notes.txt
echo "to be deleted" >alice/files/deleted.txt
echo "to be renamed" >alice/files/old-name.txt
printf '#!/bin/sh\n' >alice/files/run.sh && chmod +x alice/files/run.sh
: >alice/files/empty.txt
print_rows single 1000 >"alice/files/data/Ailsa Craig é.csv"
print_rows chunked 60000 >alice/files/data/chunked.csv
head -c 6000 /dev/urandom >alice/files/data/photo.jpg
run_gannet alice sync
for name in bob carol; do run_gannet $name clone "$url" .; done

echo "within the cutoff" >carol/files/carol-kept.txt
run_gannet carol sync
run_gannet alice sync
print_rows excluded 1000 >carol/files/carol-excluded.csv
run_gannet carol sync
run_gannet alice member remove carol
rm alice/files/deleted.txt
mv alice/files/old-name.txt alice/files/new-name.txt
print_rows appended 50 >>alice/files/data/chunked.csv
run_gannet alice sync

# Restoring a backup and committing again forks the log.
echo "before the fork" >bob/files/bob.txt
run_gannet bob sync
cp -a bob backup
echo "first branch" >bob/files/branch-1.txt
run_gannet bob sync
rm -r bob && mv backup bob
echo "second branch" >bob/files/branch-2.txt
echo "count by bob" >bob/files/notes.txt
echo "count by alice" >alice/files/notes.txt
for name in bob alice bob; do run_gannet $name sync; done

run_gannet bob bundle create "$root/survey.bundle"
run_gannet alice compact --trust-relay
echo "not pushed" >alice/files/unpushed.txt
print_rows unpushed 2000 >alice/files/data/unpushed.csv
run_gannet alice commit --message "Offline work"
echo "not committed" >>alice/files/bob.txt

mkdir expected
devices=(alice bob carol)
if [ -n "$has_organizations" ]; then write_organization; fi
stop_relay
if [ -n "$has_purge" ]; then write_season; fi
if [[ $version != *\ 0.[123].* ]]; then write_atlas; fi
echo "$url" >expected/url
for name in alice bob carol; do run_gannet $name export-history >expected/$name.history; done
# The spare files only occupy space.
archive() { tar --format=pax --owner=0 --group=0 --exclude='*-shm' --exclude='spare-for-*' --file fixture.tar "$@"; }
archive --create "${devices[@]}" dave recovery relay relay.identity survey.bundle

start_relay "$port"
for name in alice bob; do run_gannet $name sync; done
run_gannet dave clone "$url" .
stop_relay
cp -a dave/files expected/files && rm -r expected/files/.gannet
archive --append expected
gzip -9 <fixture.tar >"$output"
