"""`token issue --attribute owner:North` must find the column `Owner`, since column names ignore case. control: it is `owner`."""

from commands import describe_result
from harness import IS_CONTROL, Cluster, check_condition, run_main, write_temporary_table


def main():
    table = write_temporary_table(f"id,{'owner' if IS_CONTROL else 'Owner'}\nmeter,North\n")
    cluster = Cluster("--stations", 7, "--sensors-file", table)
    result = cluster.run_command(
        "token", "issue", "--name=north", "--attribute=owner:North", check=False
    )
    check_condition(
        result.returncode == 0 and "no sensor" not in result.stderr, describe_result(result)
    )


run_main(main)
