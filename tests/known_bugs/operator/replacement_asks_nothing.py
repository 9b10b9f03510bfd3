"""`replace-sensor` must not retire a device without a terminal or `--yes`. control: the command is `retire`."""

from clusters import SENSOR_TABLE_HEADER, start_cluster
from commands import describe_result
from harness import IS_CONTROL, check_condition, run_main


def main():
    cluster = start_cluster(SENSOR_TABLE_HEADER + "meter,weir,discharge,m3/s,1s\n")
    command = (
        "retire --sensor=meter --reason=Test"
        if IS_CONTROL
        else "replace-sensor --id=meter --new-id=spare"
    )
    result = cluster.run_command(*command.split(), check=False)
    check_condition(result.returncode != 0, describe_result(result))


run_main(main)
