"""`publish` must not erase the keys of stations in service when it discards queued additions.

An `add --update` of the stations' and the sensors' tables stays in the outbox, because the stations stop while strace
delays its commit (adapted: the command now refreshes after its prompt). The operator then queues a sensor with `add --offline`. Another machine adds a sensor before
`publish` runs. With `control`, the other machine adds none.
"""

import os
import shutil
import subprocess

from harness import (
    BINARY,
    IS_CONTROL,
    STATIONS,
    Cluster,
    check_condition,
    get_verified_keys,
    log_message,
    read_history,
    run_main,
    wait_until,
)


def main():
    cluster = Cluster(
        "--stations", 7, "--sensors", 2, "--sample-period", "1s", "--testimony-interval", "1s"
    )
    laptop = cluster.get_path("laptop")
    shutil.copytree(cluster.deployment, laptop, ignore=shutil.ignore_patterns("stations"))
    cluster.run_command("up", "--no-gateway")
    cluster.run_fleet("5s")
    if not cluster.wait_until_verified():
        raise RuntimeError("the acked readings do not verify")
    acked = set(read_history(cluster.history)[1])
    with open(cluster.get_path("stations.csv"), "w") as table:
        table.write("id,owner\n" + "".join(f"{name},County\n" for name in STATIONS))
    with open(cluster.get_path("sensors.csv"), "w") as table:
        table.write("id,owner\nsensor-0,County\n")
    strace = [
        "strace",
        "-o",
        "/dev/null",
        "-e",
        "trace=rename,renameat,renameat2",
        "-e",
        "inject=rename,renameat,renameat2:delay_enter=5000000:when=1",
    ]
    update = subprocess.Popen(
        [
            *strace,
            BINARY,
            "add",
            "--stations-file",
            "stations.csv",
            "--sensors-file",
            "sensors.csv",
            "--update",
            "--yes",
        ],
        cwd=cluster.directory,
        env=cluster.create_environment(),
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    cluster.children.append(update)
    if not wait_until(lambda: os.path.exists(cluster.deployment + "/.staging"), 20, 0.05):
        raise RuntimeError("add did not reach its commit")
    cluster.run_command("down")
    log_message(
        "add --update exits",
        update.wait(),
        update.stdout.read().strip()[-120:],
        os.listdir(cluster.deployment + "/outbox"),
    )
    cluster.run_command("add", "--sensors", 1, "--sample-period", "1s", "--offline")
    cluster.run_command("up", "--no-gateway")
    if not IS_CONTROL:
        with open(cluster.get_path("spring.csv"), "w") as table:
            table.write("id,site\nspring,spring\n")
        cluster.run_command("add", "--sensors-file", "spring.csv", deployment=laptop)
    publish = cluster.run_command("publish", check=False)
    log_message("publish exits", publish.returncode, publish.stdout.strip(), publish.stderr.strip())
    signer_count = sum(
        os.path.exists(cluster.get_station_path(name, "keys", "signer")) for name in STATIONS
    )
    check_condition(
        signer_count == 7, f"{signer_count} of 7 stations in service still have their keys"
    )
    cluster.run_command("up", "--no-gateway", check=False)
    exit_code, rows = cluster.query_rows()
    verified = get_verified_keys(rows)
    check_condition(
        acked <= verified,
        f"{len(acked & verified)} of {len(acked)} verified readings can be read (query exits {exit_code})",
    )


run_main(main)
