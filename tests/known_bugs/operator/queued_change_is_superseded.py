"""An interrupted command's change must show in `status`, and must not be published over a newer one.

Cases: `rating` (default), `hidden`, `owner`, `successor`. control: the first command is not interrupted (in `hidden`: not run). Needs strace.
"""

import os
import signal
import sys

from clusters import copy_operator_machine, start_cluster
from commands import parse_csv, read_text, replay_values, run_logged, write_file
from harness import BINARY, IS_CONTROL, check_condition, require_condition, run_main, wait_until

HEADER = "id,site,variables,units,sample period,owner\n"
FROM = ("--from", "2026-01-01T00:00:00Z")


def interrupt_command(cluster, *arguments):
    """Sends SIGTERM once the change is in the outbox. The delay of fsync only makes the signal timely."""
    if IS_CONTROL:
        return cluster.run_command(*arguments)
    outbox = os.path.join(cluster.deployment, "outbox")
    tracer = cluster.start_command(
        "-o",
        os.devnull,
        "-e",
        "trace=fsync",
        "-e",
        "inject=fsync:delay_exit=300ms",
        BINARY,
        *arguments,
        binary="strace",
    )
    require_condition(
        wait_until(lambda: os.path.isdir(outbox) and os.listdir(outbox), 60, 0.005),
        read_text(tracer.log_path),
    )
    os.kill(
        int(read_text(f"/proc/{tracer.pid}/task/{tracer.pid}/children").split()[0]), signal.SIGTERM
    )
    tracer.wait()


def main():
    cluster = start_cluster(HEADER + "a,weir,stage,m,200ms,North\nb,other,stage,m,200ms,North\n")
    replay_values(cluster, "a", [1])
    second = copy_operator_machine(cluster, "second")
    unrelated = (
        "annotate",
        "--site=other",
        "--variable=stage",
        *FROM,
        "--to=2026-01-02T00:00:00Z",
        "--flag=ice",
        "--reason=Ice",
        "--yes",
    )

    def get_values():
        return [
            (it["variable"], it["corrected_value"]) for it in cluster.query_rows("--sensor", "a")[1]
        ]

    def get_owners():
        return {
            it["id"]: it["owner"] for it in parse_csv(cluster.run_command("list", "sensors").stdout)
        }

    amend = (
        "add",
        "--update",
        "--yes",
        "--sensors-file",
        write_file(cluster, "sold.csv", HEADER + "a,weir,stage,m,200ms,South\n"),
    )
    replace = ("replace-sensor", "--id=a", "--new-id=a2")
    if "hidden" in sys.argv:
        if not IS_CONTROL:
            interrupt_command(
                cluster,
                "annotate",
                "--site=weir",
                "--variable=stage",
                *FROM,
                "--to=2030-01-01T00:00:00Z",
                "--exclude",
                "--reason=Mistake",
                "--yes",
            )
        is_listed = "record_unpublished" in cluster.get_status()["problems"]
        before = get_values()
        result = run_logged(cluster, *unrelated)
        check_condition(
            (is_listed and "earlier command" in result.stderr) or before == get_values(),
            f"`status` lists the change: {is_listed}; values {before}, and after an unrelated command {get_values()}",
        )
    elif "owner" in sys.argv or "successor" in sys.argv:
        first, later = (amend, replace) if "owner" in sys.argv else (replace, amend)
        interrupt_command(cluster, *first)
        results = [run_logged(cluster, *later, deployment=second), run_logged(cluster, "publish")]
        owners = get_owners()
        check_condition(
            any(it.returncode for it in results) or owners["a2"] == "South",
            f"all commands exit with 0, and the owners are {owners}",
        )
    else:
        rating = (
            "rating",
            "add",
            "--site=weir",
            "--variable=stage",
            "--exponent=1",
            "--max-stage=5",
            "--unit=m3/s",
            *FROM,
            "--yes",
        )
        interrupt_command(cluster, *rating, "--coefficient=40", "--reason=Typo")
        cluster.run_command(*rating, "--coefficient=4", "--reason=Corrected", deployment=second)
        expected = [
            (it["variable"], it["corrected_value"])
            for it in cluster.query_rows("--sensor", "a", deployment=second)[1]
        ]
        result = run_logged(cluster, *unrelated)
        check_condition(
            result.returncode or get_values() == expected,
            f"after the corrected rating {expected}; after an unrelated command {get_values()}",
        )


run_main(main)
