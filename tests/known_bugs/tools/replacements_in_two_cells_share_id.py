"""Two machines that replace stations of different cells at once must give the successors different station ids.

control: the second command starts after the first has ended.
"""

from exhibit_helpers import parse_csv
from harness import Cluster, check_condition, log_message, run_main
from machines import IS_CONTROL, copy_machine, read_text, stop_machines


def replace_stations(cluster, machines):
    def list_members(cell):
        rows = parse_csv(cluster.run_command("list", "stations").stdout)
        return [row["id"] for row in rows if cell in row["cells"].split(";")]

    stations = {cell: list_members(cell)[0] for cell in machines}
    cluster.stop_stations(*stations.values())
    children = {}
    for cell, machine in machines.items():
        children[cell] = cluster.start_command(
            *("replace-station", "--id", stations[cell], "--new-id", f"successor-{cell}"),
            *("--reason", "test", "--yes"),
            deployment=machine,
        )
        if IS_CONTROL:
            children[cell].wait()
    for child in children.values():
        log_message("exit code", child.wait(), read_text(child.log_path)[-400:])
    for cell, child in children.items():
        members = list_members(cell)
        check_condition(
            child.returncode or f"successor-{cell}" in members,
            f"the command for cell {cell} exits with {child.returncode}, and its members are {members}",
        )


def main():
    cluster = Cluster("--stations", 14, "--sensors", 2, "--testimony-interval", "1s")
    cluster.run_command("up", "--no-gateway")
    machines = {cell: copy_machine(cluster, f"machine-{cell}") for cell in "01"}
    try:
        replace_stations(cluster, machines)
    finally:
        stop_machines(cluster, *machines.values())


run_main(main)
