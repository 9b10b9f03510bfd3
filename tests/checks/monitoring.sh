#!/usr/bin/env bash
# Checks the metrics of a running station and gateway, the alert rules and the systemd units with their own tools.
set -euo pipefail
source "$(dirname "$0")/../environment.sh"
cd "$REPOSITORY"
work_directory=$(mktemp -d)
export PASTNET_DEPLOYMENT=$work_directory/deployment
trap '"$PASTNET" down > /dev/null 2>&1 || true; rm -rf "$work_directory"' EXIT

if ! command -v promtool > /dev/null; then
    # Unpacked and not installed, because the package would start a server.
    run_installer apt-get update -qq || true
    (cd "$work_directory" && apt-get download -qq prometheus && dpkg -x prometheus_*.deb prometheus)
    PATH=$work_directory/prometheus/usr/bin:$PATH
fi
require_debian_packages systemd-analyze systemd

"$PASTNET" init --stations 7 --sensors 1 > /dev/null
"$PASTNET" up --no-gateway
address=$(sed -n 's/.*bound the metrics address //p' "$PASTNET_DEPLOYMENT/run/stations/station-0.log")
# No sensor runs, so nothing is sealed and the gateway sends this authority no request.
mkdir -p "$PASTNET_DEPLOYMENT/gateway"
cat > "$PASTNET_DEPLOYMENT/gateway/gateway.toml" << END
[[timestamp_authorities]]
name = "unused"
url = "http://$address/"
root_certificates = "$PWD/crates/anchor/tests/data/rsa-root.pem"
END
"$PASTNET" up
gateway_url=$("$PASTNET" status --json | grep -oP '"gateway_url": *"\K[^"]+' || true)
for url in "http://$address" "$gateway_url"; do
    curl --silent --fail --noproxy '*' "$url/metrics" | tee -a "$work_directory/metrics" | promtool check metrics
done
for name in $(grep -oP '(?<!:)pastnet_\w+' deploy/alerts.yml | sort -u); do
    # A station omits a metric that has no sample yet, such as the time of its last seal.
    grep -q "^# TYPE $name " "$work_directory/metrics" || grep -qF "(\"$name\"," crates/station/src/prometheus.rs ||
        grep -qF "\"${name#pastnet_gateway_}\"," crates/gateway/src/metrics.rs ||
        { echo "no process exports $name" >&2; exit 1; }
done
promtool test rules deploy/alerts-test.yml

for unit in deploy/*.service; do
    copy=$work_directory/$(basename "${unit/@/@station-0}")
    sed -E "s|/usr(/local)?/bin/pastnet|$PASTNET|" "$unit" > "$copy"
    # systemd-analyze only warns about an unknown setting.
    if { systemd-analyze verify "$copy" 2>&1 || true; } | grep pastnet; then exit 1; fi
done
# The gateway writes to an archive outside its state directory, and asks the kernel for each client's user.
grep -qx 'ProtectSystem=full' deploy/pastnet-gateway.service
grep -q '^RestrictAddressFamilies=.*AF_NETLINK' deploy/pastnet-gateway.service
