"""An operator must be able to add a site's next rating after release 0.4.0 has moved a device there with `--correct-past`.

The root key has issued no rating: the correction only copied the operator's, from a device of another cell.
With `control`, the device moves from now on.
"""

import os
import sys
import time

from harness import BINARY, Cluster, check_condition, format_time, log_message, run_main


def add_rating(cluster, from_s, coefficient, check):
    options = "--site weir --variable stage --exponent 1 --max-stage 1000000 --unit m3/s"
    return cluster.run_command(
        *f"rating add {options} --coefficient {coefficient} --reason test --yes".split(),
        *("--from", format_time(from_s)),
        check=check,
    )


def write_table(cluster, text):
    path = cluster.get_path("sensors.csv")
    with open(path, "w") as table:
        table.write(text)
    return path


def main():
    options = ["--stations", 14, "--cells", 2, "--sensors", 2]
    cluster = Cluster(*options, binary=os.environ["PASTNET_PREVIOUS_BINARY"])
    cluster.run_command("up", "--no-gateway")
    header, rows = "id,site,variables,units\n", ["a,weir,stage,m\n", "b,wier,stage,m\n"]
    for row in rows:
        cluster.run_command("add", "--sensors-file", write_table(cluster, header + row))
    table = header + "".join(rows)
    add_rating(cluster, time.time() - 86400, 2, check=True)
    options = [] if "control" in sys.argv else ["--correct-past"]
    path = write_table(cluster, table.replace("wier", "weir"))
    cluster.run_command("add", "--sensors-file", path, "--update", "--yes", *options)
    cluster.run_command("down")
    cluster.binary = BINARY
    cluster.run_command("up", "--no-gateway")
    log_message(cluster.run_command("log", "--site", "weir").stdout)
    result = add_rating(cluster, time.time(), 3, check=False)
    check_condition(
        result.returncode == 0,
        f"the operator's next rating exits with {result.returncode}: {result.stderr.strip()[-300:]}",
    )


run_main(main)
