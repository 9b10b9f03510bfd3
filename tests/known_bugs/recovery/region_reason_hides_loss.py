"""`replace-region` must replace a destroyed successor, also if an earlier replacement had the same --reason.

control: the second fire has another --reason.
"""

from commands import run_logged
from harness import IS_CONTROL, Cluster, check_condition, run_main, write_temporary_table


def main():
    table = "id,region\n" + "".join(
        f"mast-{index},{'north' if index == 0 else index}\n" for index in range(7)
    )
    cluster = Cluster(
        *("--stations-file", write_temporary_table(table), "--sensors", 1, "--sample-period", "1s"),
        *("--testimony-interval", "500ms", "--window-length", 1),
    )
    cluster.run_command("up", "--no-gateway")
    cluster.kill_stations("mast-0")
    cluster.run_command(
        "replace-station", "--id", "mast-0", "--new-id", "mast-0b", "--reason", "Wildfire", "--yes"
    )
    cluster.run_fleet("20s")
    cluster.kill_stations("mast-0b")
    reason = "Second wildfire" if IS_CONTROL else "Wildfire"
    result = run_logged(cluster, "replace-region", "--region", "north", "--reason", reason, "--yes")
    serving_count = cluster.get_status()["cells"][0]["serving_count"]
    check_condition(
        result.returncode != 0 or serving_count == 7,
        f"exit code {result.returncode} with {serving_count} of 7 members serving",
    )


run_main(main)
