"""A repeated `key revoke` must keep a rating that was added again (docs/ratings.md).

A revocation voids a genuine device and its site's rating. An operator adds a device and the rating again, and the revocation is repeated
with the same options. With `control`, another key has added the first device, so it stays valid.
"""

import sys
import time

from harness import (
    Cluster,
    check_condition,
    create_sensors_file,
    format_time,
    log_message,
    run_main,
)


def add_rating(cluster, from_s, coefficient, environment=None):
    options = "--site site-0 --variable stage --exponent 1 --max-stage 1000000 --unit m3/s"
    child = cluster.start_command(
        *f"rating add {options} --coefficient {coefficient} --reason survey --yes".split(),
        *("--from", format_time(from_s)),
        environment=environment,
    )
    if child.wait():
        raise RuntimeError(open(child.log_path).read())


def get_factors(cluster, from_s):
    selection = ["--site", "site-0", "--from", format_time(from_s), "--variable"]
    stages = cluster.query_rows(*selection, "stage")[1]
    discharges = cluster.query_rows(*selection, "discharge")[1]
    return {
        round(float(discharge["value"]) / float(stage["value"]))
        for stage, discharge in zip(stages, discharges, strict=False)
    }


def add_sensor(cluster, name, environment=None):
    with open(cluster.get_path("sensors.csv"), "w") as table:
        table.write(f"id,site,variables,units,sample period\n{name},site-0,stage,m,1s\n")
    child = cluster.start_command("add", "--sensors-file", "sensors.csv", environment=environment)
    if child.wait():
        raise RuntimeError(open(child.log_path).read())


def main():
    path = create_sensors_file([])
    with open(path, "a") as table:
        table.write("other,site-1,stage,m,1s\n")
    cluster = Cluster("--stations", 7, "--sensors-file", path, "--testimony-interval", "1s")
    cluster.run_command("up", "--no-gateway")
    issue = "key issue --role operator --name laptop --output laptop.key"
    cluster.run_command(*issue.split())
    start_s, laptop = time.time(), {"PASTNET_OPERATOR_KEY": "laptop.key"}
    add_sensor(cluster, "a", None if "control" in sys.argv else laptop)
    add_rating(cluster, start_s, 2, laptop)
    revoke = f"key revoke --name laptop --reason lost --yes --void-from {format_time(start_s - 1)}"
    cluster.run_command(*revoke.split())
    add_sensor(cluster, "b")
    add_rating(cluster, start_s, 2)
    cluster.run_fleet("4s")
    cluster.wait_until_verified()
    if (factors := get_factors(cluster, start_s)) != {2}:
        raise RuntimeError(f"discharge per stage before the repetition, expected 2: {factors}")
    result = cluster.run_command(*revoke.split())
    log_message(result.stdout, result.stderr)
    factors = get_factors(cluster, start_s)
    check_condition(factors == {2}, f"discharge per stage, expected 2: {factors or 'no discharge'}")


run_main(main)
