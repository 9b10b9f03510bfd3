#!/usr/bin/env python3
"""Writes WireGuard configurations for hosts that accept no inbound connection.

Each hub has a public address and forwards one overlay network. Every host joins all of them, so it
has one address per hub and depends on none. OUTPUT/NAME/ gets one wg-quick file per network. The
table on stdout has the `host` column for `pastnet init` and `pastnet move-station`.

Name every host on every run. A host that OUTPUT already holds keeps its key and its addresses. One
that is left out loses its key, and its access once the hubs load their new files.
"""

import argparse
import csv
import json
import os
import re
import shutil
import subprocess
import sys
from ipaddress import IPv4Network
from pathlib import Path

MAX_HUB_COUNT = 4
NETWORK_PREFIX_LENGTH = 20
# Below the 30 s after which many carriers forget a UDP mapping.
KEEPALIVE_S = 25
# Leaves room for WireGuard's headers on a cellular link with an MTU of 1,400.
MTU = 1320


def parse_name(text: str) -> str:
    if not re.fullmatch(r"\w[\w .-]*", text) or re.fullmatch(r"hub-\d+|keys\.json", text):
        raise argparse.ArgumentTypeError(f"{text!r} cannot be the name of a host's directory")
    return text


def parse_endpoint(text: str) -> str:
    if not re.fullmatch(r"([\w.-]+|\[[\da-fA-F:]+\]):\d{1,5}", text):
        raise argparse.ArgumentTypeError(f"{text!r} is not HOST:PORT")
    return text


def run_wg(command: str, standard_input: str = "") -> str:
    return subprocess.check_output(["wg", command], input=standard_input, text=True).strip()


def write_configuration(path: Path, sections: list[tuple[str, dict[str, object]]]) -> None:
    path.parent.mkdir(exist_ok=True)
    lines = []
    for title, settings in sections:
        lines += [f"[{title}]", *(f"{name} = {value}" for name, value in settings.items()), ""]
    path.write_text("\n".join(lines))


def update_keys(output: Path, names: list[str], captured_names: list[str]) -> dict[str, str | None]:
    """Returns the private keys. Their order numbers the hosts, so a removed one keeps its entry."""
    path = output / "keys.json"
    private_keys: dict[str, str | None] = json.loads(path.read_text()) if path.exists() else {}
    for name, key in private_keys.items():
        if key and (name not in names or name in captured_names):
            private_keys[name] = None
            shutil.rmtree(output / name, ignore_errors=True)
            print(f"The key of {name} is removed. Load the new file on each hub.", file=sys.stderr)
    for name in names:
        private_keys[name] = private_keys.get(name) or run_wg("genkey")
    path.write_text(json.dumps(private_keys, indent=1))
    return private_keys


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("names", nargs="+", type=parse_name, help="stations and readers' machines")
    parser.add_argument(
        "--hub", action="append", required=True, type=parse_endpoint, metavar="HOST:PORT"
    )
    parser.add_argument(
        "--rekey", action="append", default=[], metavar="NAME", help="give this host a new key"
    )
    parser.add_argument("--output", required=True, type=Path)
    parser.add_argument("--range", default="10.74.0.0/18", type=IPv4Network, help="a private /18")
    arguments = parser.parse_args()
    if not 2 <= len(arguments.hub) <= MAX_HUB_COUNT:
        parser.error(f"--hub is given {len(arguments.hub)} times; expected 2 to {MAX_HUB_COUNT}")
    if arguments.range.prefixlen != 18:
        parser.error(f"--range is {arguments.range}; expected a /18")
    if unknown_names := set(arguments.rekey) - set(arguments.names):
        parser.error(f"--rekey names {sorted(unknown_names)}, which are not among the hosts")

    os.umask(0o077)
    arguments.output.mkdir(parents=True, exist_ok=True)
    hub_names = [f"hub-{index}" for index in range(MAX_HUB_COUNT)]
    private_keys = update_keys(arguments.output, hub_names + arguments.names, arguments.rekey)
    networks = list(arguments.range.subnets(new_prefix=NETWORK_PREFIX_LENGTH))[: len(arguments.hub)]
    if len(private_keys) > networks[0].num_addresses - 2:
        parser.error(f"{len(private_keys)} hosts do not fit in {networks[0]}")
    public_keys = {name: run_wg("pubkey", key) for name, key in private_keys.items() if key}
    numbers = {name: number for number, name in enumerate(private_keys, 1)}
    host_names = list(public_keys)[MAX_HUB_COUNT:]

    for index, (endpoint, network) in enumerate(zip(arguments.hub, networks, strict=True)):
        hub_name = hub_names[index]
        for name in [hub_name, *host_names]:
            interface: dict[str, object] = {
                "PrivateKey": private_keys[name],
                "Address": f"{network[numbers[name]]}/{NETWORK_PREFIX_LENGTH}",
                "MTU": MTU,
            }
            peers: list[dict[str, object]]
            if name == hub_name:
                interface["ListenPort"] = endpoint.rpartition(":")[2]
                interface["PostUp"] = "echo 1 > /proc/sys/net/ipv4/conf/%i/forwarding"
                peers = [
                    {"PublicKey": public_keys[peer], "AllowedIPs": network[numbers[peer]]}
                    for peer in host_names
                ]
            else:
                peers = [
                    {
                        "PublicKey": public_keys[hub_name],
                        "AllowedIPs": network,
                        "Endpoint": endpoint,
                        "PersistentKeepalive": KEEPALIVE_S,
                    }
                ]
            sections = [("Interface", interface), *(("Peer", peer) for peer in peers)]
            write_configuration(arguments.output / name / f"pastnet{index}.conf", sections)

    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(["id", "host"])
    for name in arguments.names:
        writer.writerow([name, ";".join(str(network[numbers[name]]) for network in networks)])


if __name__ == "__main__":
    main()
