#!/bin/bash
# Runs the main job of docs/fleet-benchmark.md on this machine, with each host in its own network namespace.
# Usage, as root: rehearse-fleet-faults.sh BINARY_DIRECTORY OUTPUT_DIRECTORY [--set KEY=VALUE]...
# It needs SeaweedFS as `weed` or in GANNET_SEAWEEDFS, loop devices, 6 cores and 4 minutes.
set -euo pipefail

if [ "$$" != 1 ]; then
    # Every process, mount and link ends with this script.
    exec unshare --net --mount --pid --fork --kill-child --mount-proc bash "$0" "$@"
fi
binary_directory=$(realpath "$1")
workload_path=$(realpath "$(dirname "$0")/../workloads/field-season.toml")
mkdir "$2"
cd "$2"
shift 2
export PATH="$binary_directory:$PATH" GANNET_TRANSPORT=udp
export AWS_ENDPOINT=http://10.9.0.3:8333 AWS_ACCESS_KEY_ID=bench AWS_SECRET_ACCESS_KEY=bench-secret NO_PROXY=10.9.0.3
workload=("$workload_path" --set scale=0.004 --set history_operation_count=5_000_000 --set run_duration_s=130
    --set 'arrival_s=[0,15]' --set 'online_s=[15,25]' --set 'offline_s=[4,8]' --set media_count=0.3
    --set 'recording_bytes=[5000000,9000000]' --set=group.later_{wifi,camp}.{,full_}device_count=1 "$@")
relay_address=10.9.0.1:7447 mirror_address=10.9.0.2:7447 host_count=5
declare -A process_ids

create_machine() {
    ip netns add "$1"
    ip link add "$1" master switch up type veth peer name eth0 netns "$1"
    ip -n "$1" address add "$2/24" dev eth0
    ip -n "$1" link set eth0 up
    ip -n "$1" link set lo up
}

# Starts a command on the machine $1. It gets a PID namespace, so that kill_machine ends its children too.
start_program() {
    local name=$1
    shift
    nsenter --net="/run/netns/$name" unshare --pid --fork --mount-proc --propagation slave "$@" >> "$name.log" 2>&1 &
    process_ids[$name]=$!
}

kill_machine() {
    kill -KILL "$(pgrep --parent "${process_ids[$1]}")"
    wait "${process_ids[$1]}" || true
}

start_bucket() {
    mkdir -p bucket
    start_program bucket "${GANNET_SEAWEEDFS:-weed}" -logdir=bucket server -dir=bucket -ip=127.0.0.1 \
        -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=4000 -volume.max=1000 \
        -s3 -s3.ip.bind=0.0.0.0 -s3.port.iceberg=0
}

start_relay() {
    start_program relay sh -c "$(cat relay.sh) --metrics 10.9.0.1:9100 --object-store s3://gannet/relay"
}

start_host() {
    local index=$1
    shift
    start_program "host$index" gannet-bench run-host "${workload[@]}" --directory "host$index/run" \
        --host-index "$index" --host-count "$host_count" --relays "$relay_address" --mirrors "$mirror_address" \
        --start-time-file start --push-seconds 45 --skip-baseline "$@"
}

# Drops what the host $1 has not flushed, with EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH.
cut_power() {
    kill_machine "$1"
    [[ $(findmnt --noheadings --output SOURCE --mountpoint "$1") == /dev/loop* ]]
    python3 -c 'import fcntl, os, sys; fcntl.ioctl(os.open(sys.argv[1], 0), 0x8004587D, (2).to_bytes(4, sys.byteorder))' "$1"
    umount "$1"
    mount -o loop "$1.img" "$1"
}

# Waits until the log of the machine $1 has the text $2.
wait_for_log() {
    until grep -qs "$2" "$1.log"; do
        kill -0 "${process_ids[$1]}" || { tail "$1.log"; exit 1; }
        sleep 0.2
    done
}

wait_until_second() {
    while [ $(($(date +%s) - start_time)) -lt "$1" ]; do sleep 0.1; done
    echo "$1 s: $2"
}

# An unmount must reach the mount namespaces of all machines.
mount --make-rshared /
mount -t tmpfs tmpfs /run
ip link add switch up type bridge
ip address add 10.9.0.254/24 dev switch
create_machine relay 10.9.0.1
create_machine mirror 10.9.0.2
create_machine bucket 10.9.0.3
start_bucket
gannet-bench prepare-relay "${workload[@]}" --directory relay --listen 0.0.0.0:7447 --follow "$mirror_address" > relay.sh
gannet-bench prepare-relay "${workload[@]}" --directory mirror --listen 0.0.0.0:7447 --mirror --follow "$relay_address" > mirror.sh
until curl -s -o /dev/null "$AWS_ENDPOINT"; do sleep 0.2; done
start_relay
start_program mirror sh mirror.sh
wait_for_log relay 'relay started'
nsenter --net=/run/netns/relay gannet relay flush --data relay/data/relay

for index in $(seq 0 $((host_count - 1))); do
    create_machine "host$index" "10.9.0.$((10 + index))"
    truncate -s 3G "host$index.img"
    mkfs.ext4 -q "host$index.img"
    mkdir "host$index"
    mount -o loop "host$index.img" "host$index"
    start_host "$index"
done
for index in $(seq 0 $((host_count - 1))); do wait_for_log "host$index" 'setup: complete'; done
start_time=$(($(date +%s) + 3))
echo "$start_time" > start

wait_until_second 20 'the relay is killed'
kill_machine relay
wait_until_second 28 'it restarts'
start_relay
wait_until_second 40 'its machine is lost'
kill_machine relay
rm -r relay
wait_until_second 48 'an empty one replaces it'
gannet-bench prepare-relay "${workload[@]}" --directory relay --listen 0.0.0.0:7447 --follow "$mirror_address" --empty > relay.sh
start_relay
wait_until_second 62 'the object store stops'
kill_machine bucket
wait_until_second 76 'it restarts'
start_bucket
wait_until_second 80 'host 0 is cut off'
ip link set host0 nomaster
wait_until_second 94 'it is connected again'
ip link set host0 master switch
wait_until_second 100 'hosts 1 and 2 lose power, and only host 1 returns'
cut_power host1
cut_power host2
start_host 1 --resume

for index in 0 1 3 4; do wait "${process_ids[host$index]}" || echo "host $index has failed"; done
nsenter --net=/run/netns/relay gannet relay flush --data relay/data/relay
curl -s 10.9.0.1:9100/metrics > relay-metrics.txt
for index in $(seq 0 $((host_count - 1))); do
    cp -r "host$index/run/logs" "host$index-logs"
    for name in record.json progress.jsonl; do
        [ ! -e "host$index/run/$name" ] || cp "host$index/run/$name" "host$index-$name"
    done
    rm "host$index.img"
done
gannet-bench merge host*-record.json --max-lost-hosts 1 --progress host*-progress.jsonl --violations violations \
    --interval before=0..20 --interval kill=20..34 --interval replace=40..60 --interval bucket=62..78 \
    --interval cut=80..98 --interval power=100..115
