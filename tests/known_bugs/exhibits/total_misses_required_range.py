"""`verify --from --to` must refuse a counter's exhibit whose total leaves out four days at each end of that range.

control: the exhibit totals the required range.
"""

import time

from aged_cluster import DAY_S, AgedCluster
from commands import get_last_line, get_total, parse_csv, read_text, run_verifier
from harness import IS_CONTROL, check_condition, format_time, run_main


def format_range(from_s, to_s):
    return ["--site", "site-2", "--from", format_time(from_s), "--to", format_time(to_s)]


def main():
    cluster = AgedCluster(45)
    cluster.run_command("up", "--no-gateway")
    from_s = (time.time() // DAY_S - 40) * DAY_S
    to_s, omitted_s = from_s + 30 * DAY_S, 0 if IS_CONTROL else 4 * DAY_S
    options = ["--kind", "counter", "--unit", "gal"]
    expected_total = get_total(
        cluster, *format_range(from_s, to_s), "--variable", "volume", *options
    )["total"]
    cluster.run_command(
        "exhibit",
        *format_range(from_s + omitted_s, to_s - omitted_s),
        "--total",
        "volume",
        *options,
        "--output",
        "exhibit",
    )
    row = parse_csv(read_text(cluster.get_path("exhibit", "totals.csv")))[0]
    result = run_verifier(cluster, "exhibit", *format_range(from_s, to_s))
    check_condition(
        (result.returncode == 0) == (row["total"] == expected_total),
        f"the exhibit totals {row['total']} gal with coverage {row['coverage']}, and the required range {expected_total} gal: {get_last_line(result)}",
    )


run_main(main)
