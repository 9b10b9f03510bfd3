"""`add` must refuse the row of the sensor 0100 with the id 100, as a spreadsheet saves it. control: the id keeps its zero."""

from clusters import SENSOR_TABLE_HEADER, start_cluster
from commands import parse_csv, run_logged, write_file
from harness import IS_CONTROL, check_condition, run_main

TABLE = SENSOR_TABLE_HEADER + "{},weir,discharge,m3/s,1s\n"


def main():
    cluster = start_cluster(TABLE.format("0100"))
    table = write_file(cluster, "master.csv", TABLE.format("0100" if IS_CONTROL else "100"))
    run_logged(cluster, "add", "--sensors-file", table)
    ids = [row["id"] for row in parse_csv(cluster.run_command("list", "sensors").stdout)]
    check_condition(ids == ["0100"], f"the sensors are {ids}")


run_main(main)
