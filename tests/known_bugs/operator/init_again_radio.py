"""`init` run again must either leave the radio settings alone or say that it changed them, and must restore a lost radio.toml.

$PASTNET_REPOSITORY, by default the working directory, is the checkout with tests/upgrade. With `control`, the second
`init` has the same options, and the deployment is of release 0.3.0.
"""

import os
import subprocess
import sys

from harness import Cluster, check_condition, run_main

IS_CONTROL = "control" in sys.argv
OPTIONS = [
    "--stations",
    7,
    "--sensors",
    1,
    "--sample-period",
    "5m",
    "--radio",
    "lora-sf7",
    "--radio-region",
]


def main():
    cluster = Cluster(*OPTIONS, "US915")
    paths = [
        cluster.deployment + "/radio.toml",
        cluster.get_station_path("station-0", "station.toml"),
    ]
    before = [open(path).read() for path in paths]
    result = cluster.run_command("init", *OPTIONS, "US915" if IS_CONTROL else "EU868", check=False)
    is_changed = before != [open(path).read() for path in paths]
    check_condition(
        not (is_changed and "nothing changed" in result.stderr),
        f"settings changed: {is_changed}; message: {result.stderr.strip()[-60:]!r}",
    )

    release, region = ("0.3.0", "US915") if IS_CONTROL else ("0.2.0", "EU868")
    fixture = os.path.join(
        os.environ.get("PASTNET_REPOSITORY", "."), f"tests/upgrade/pastnet-{release}.tar.xz"
    )
    subprocess.run(["tar", "-C", cluster.directory, "-xf", fixture, "radio"], check=True)
    os.remove(cluster.get_path("radio", "radio.toml"))
    result = cluster.run_command(
        "init", *OPTIONS, region, deployment=cluster.get_path("radio"), check=False
    )
    check_condition(
        os.path.exists(cluster.get_path("radio", "radio.toml")),
        f"the same `init` restores radio.toml of {release}: {result.stderr.strip()[-130:]!r}",
    )


run_main(main)
