#!/usr/bin/env bash
# Runs a cell whose stations and readers are all behind NAT, in network namespaces, over the
# WireGuard overlay of deploy/generate_overlay.py. Under load, every public address changes, and
# then each hub in turn is lost. Every reading must verify, and a declaration must take effect.
# Last, a station is removed from the overlay.
set -euo pipefail
source "$(dirname "$0")/../environment.sh"
require_debian_packages ip iproute2
require_debian_packages nft nftables
require_debian_packages wg-quick wireguard-tools
require_debian_packages wireguard-go wireguard-go

work_directory=$(mktemp -d)
cd "$work_directory"
prefix=nat$$
stations=(mast-{1..7})
hosts=("${stations[@]}" office)
clean_up() {
    for namespace in $(ip netns list | grep -o "^$prefix-[^ ]*"); do
        ip netns pids "$namespace" | xargs --no-run-if-empty kill -KILL || true
        ip netns delete "$namespace"
    done
    rm -rf "$work_directory"
}
trap clean_up EXIT

run_in() { ip netns exec "$prefix-$1" "${@:2}"; }
run_pastnet() { run_in office "$PASTNET" "$@"; }
create_namespace() { ip netns add "$prefix-$1" && run_in "$1" ip link set lo up; }
# Arguments: a namespace, its new device, the device's address, and a bridge in `internet`.
attach_to_bridge() {
    run_in "$1" ip link add "$2" type veth peer name "${4:0:1}-$1" netns "$prefix-internet"
    run_in internet ip link set "${4:0:1}-$1" master "$4" up
    run_in "$1" ip address add "$3" dev "$2"
    run_in "$1" ip link set "$2" up
}
# wireguard-go names its control socket after the interface, so each host gets its own /run.
start_overlay() {
    run_in "$1" sh -c 'mount -t tmpfs tmpfs /run && for file; do wg-quick up "$file"; done' - \
        "$PWD/overlay/$1"/*.conf >> overlay.log 2>&1 || { cat overlay.log >&2; exit 1; }
}
wait_until() {
    for _ in $(seq 180); do "$@" && return; sleep 1; done
    echo "timed out waiting for $*" >&2
    exit 1
}
count_events() { grep -c "\"$1\"" history.jsonl || true; }
count_rows() { run_pastnet query --all | grep -c -- "$1" || true; }
has_row_count() { [ "$(count_rows "$1")" -ge "$2" ]; }
# Waits until readings that are taken from now on verify.
wait_for_progress() {
    SECONDS=0
    wait_until has_row_count ,verified, $(($(count_events taken) + 20))
    echo "$1: new readings verified after $SECONDS s"
}

generate_overlay() {
    python3 "$REPOSITORY/deploy/generate_overlay.py" --output overlay \
        --hub 198.51.100.251:51820 --hub 198.51.100.252:51820 "$@"
}
generate_overlay "${hosts[@]}" > overlay.csv
create_namespace internet
for bridge in public air; do run_in internet ip link add $bridge up type bridge; done
for index in 0 1; do
    create_namespace hub-$index
    attach_to_bridge hub-$index wan 198.51.100.$((251 + index))/24 public
    start_overlay hub-$index
done
echo 'id,host,radio address' > stations.csv
for index in "${!hosts[@]}"; do
    host=${hosts[index]} router=router-$index
    create_namespace "$host"
    create_namespace "$router"
    attach_to_bridge "$router" wan 198.51.100.$((index + 1))/24 public
    run_in "$router" ip link add lan up type veth peer name modem netns "$prefix-$host"
    run_in "$router" ip address add 100.64.0.1/24 dev lan
    run_in "$router" sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward'
    run_in "$router" nft 'table ip carrier {
        chain nat { type nat hook postrouting priority 100; oifname wan masquerade fully-random; }
        chain filter { type filter hook forward priority 0; iifname wan ct state new drop; }
    }'
    run_in "$host" ip address add 100.64.0.2/24 dev modem
    run_in "$host" ip link set modem up
    run_in "$host" ip route add default via 100.64.0.1
    # The sensors, in `office`, reach the stations' radios directly. No TCP gets through there.
    attach_to_bridge "$host" radio 203.0.113.$((index + 1))/24 air
    run_in "$host" nft 'table ip radio {
        chain input { type filter hook input priority 0; iifname radio ip protocol tcp drop; }
    }'
    start_overlay "$host"
    [ "$host" = office ] || echo "$(grep "^$host," overlay.csv),203.0.113.$((index + 1))" >> stations.csv
done

run_pastnet init --stations-file stations.csv --sensors 20 --sample-period 1s > /dev/null
for station in "${stations[@]}"; do
    run_pastnet export-station --id "$station" --output "$station" > /dev/null
    run_in "$station" "$PASTNET" station --directory "$station" 2> "$station.log" &
    disown
done
for station in "${stations[@]}"; do wait_until grep -q 'caught up' "$station.log"; done
touch history.jsonl
ip netns exec "$prefix-office" "$PASTNET" fleet --duration 1h --history history.jsonl &
fleet_pid=$!
wait_for_progress 'behind NAT'

for index in "${!hosts[@]}"; do
    run_in router-$index ip address flush dev wan
    run_in router-$index ip address add 198.51.100.$((index + 101))/24 dev wan
done
wait_for_progress 'every public address changed'

for index in 0 1; do
    run_in internet ip link set p-hub-$((1 - index)) up
    run_in internet ip link set p-hub-$index down
    wait_for_progress "hub $index lost"
done

kill -INT $fleet_pid
wait $fleet_pid
taken_count=$(count_events taken)
wait_until has_row_count ,verified, "$taken_count"
run_pastnet declare --sensor sensor-0 --at 2020-01-01T00:00:00Z --reason check --yes > /dev/null
has_row_count ,tainted, "$(grep '"taken"' history.jsonl | grep -c '"sensor-0"')"
echo "All $taken_count readings verified, and the declaration took effect."

generate_overlay "${hosts[@]:1}" > reduced.csv
diff <(grep -v "^${hosts[0]}," overlay.csv) reduced.csv
run_in internet ip link set p-hub-1 up
for index in 0 1; do
    ip netns pids "$prefix-hub-$index" | xargs --no-run-if-empty kill -KILL
    run_in hub-$index ip link delete pastnet$index 2> /dev/null || true
    start_overlay hub-$index
done
list_unknown_stations() {
    { run_pastnet status --json || true; } | python3 -c 'import json, sys
print(*(s["id"] for s in json.load(sys.stdin)["stations"] if s["state"] == "unknown"), sep="\n")'
}
is_only_first_station_unknown() { [ "$(list_unknown_stations)" = "${hosts[0]}" ]; }
wait_until is_only_first_station_unknown
for _ in $(seq 15); do
    sleep 2
    list_unknown_stations | grep -Fx "${hosts[0]}" > /dev/null
done
wait_until is_only_first_station_unknown
echo "${hosts[0]} has lost its access, and the other hosts have kept their addresses."
