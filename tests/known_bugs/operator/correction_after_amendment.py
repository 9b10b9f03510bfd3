"""`add --update --correct-past` must correct the earlier readings, also after the same amendment without that option.

control: there is no earlier amendment.
"""

from clusters import SENSOR_TABLE_HEADER, start_cluster
from commands import describe_result, replay_values, write_file
from harness import IS_CONTROL, check_condition, run_main


def main():
    cluster = start_cluster(SENSOR_TABLE_HEADER + "gauge,weir,stage,ft,1s\n")
    replay_values(cluster, "gauge", [31])
    table = write_file(cluster, "unit.csv", "id,variables,units\ngauge,stage,cm\n")
    amendment = ("add", "--sensors-file", table, "--update", "--reason=Wrong unit", "--yes")
    if not IS_CONTROL:
        cluster.run_command(*amendment)
    result = cluster.run_command(*amendment, "--correct-past", check=False)
    [row] = cluster.query_rows("--sensor=gauge")[1]
    check_condition(
        result.returncode or row["unit"] == "cm",
        f"the earlier reading is in {row['unit']} after {describe_result(result)}",
    )


run_main(main)
