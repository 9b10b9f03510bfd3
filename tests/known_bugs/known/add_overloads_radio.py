"""`add` must refuse sensors that `init` refuses for the radio's load (S29; L33). control: the added sensors fit."""

from harness import Cluster, check_condition, run_main
from known_helpers import IS_CONTROL, get_last_line


def main():
    radio, count = ["--radio", "lora-sf7", "--radio-region", "EU868"], 5 if IS_CONTROL else 3000
    cluster = Cluster("--stations", 7, "--sensors", 10, "--sample-period", "5m", *radio)
    cluster.run_command("up", "--no-gateway")
    plan = cluster.run_command(
        "init",
        "--dry-run",
        "--stations",
        7,
        "--sensors",
        10 + count,
        "--sample-period",
        "5m",
        *radio,
        check=False,
        deployment=cluster.get_path("plan"),
    )
    addition = cluster.run_command("add", "--sensors", count, "--sample-period", "5m", check=False)
    check_condition(
        addition.returncode or not plan.returncode,
        f"init exits {plan.returncode}: {plan.stderr.strip()[:300]}; add exits {addition.returncode}: {get_last_line(addition)}",
    )


run_main(main)
