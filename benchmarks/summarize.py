"""Prints the main figures of a JSON report of `bench` or `scenario` on one labelled line."""

import json
import sys
from typing import Any


def summarize_scenario(report: dict[str, Any]) -> list[str]:
    counts = report["all_sensors"]
    taken_count = counts["taken"]
    return [
        "passed" if report["passed"] else f"FAILED {report['missed_expectations']}",
        f"violations {report['violation_counts']}",
        *(f"{counts[name]} {name}" for name in ("taken", "verified", "skipped", "lost")),
        f"{counts['verified_within_60s'] / taken_count:.4%} in 60 s",
        f"verification p99 {report['verification_latency']['p99_ms']}",
        f"ack p99 {report['ack_latency']['p99_ms']}",
        f"{report['radio']['bytes'] / taken_count:.1f} B radio",
        f"{report['read_bytes_per_reading']:.1f} B read",
        f"{max(usage['resident_bytes'] for usage in report['peak_usage']) / 1e6:.1f} MB",
    ]


def summarize_benchmark(report: dict[str, Any]) -> list[str]:
    fleet, ack = report["fleet"], report["ack_latency_ms"]
    fields = [
        "correct" if report["is_correct"] else f"INCORRECT {report['audit']}",
        f"{report['readings_per_second']:.0f}/s",
        f"{report['readings_per_station_cpu_second']:.0f}/cpu-s",
        f"{report['station_cores']:.2f}+{report['generator_cores']:.1f} cores",
        f"ack {ack['p50']}/{ack['p99']}/{ack['p999']}",
        f"{report['mean_fsyncs_per_second']:.1f} fsync/s",
        f"{report['max_resident_mb']:.1f} MB",
        f"{report['backhaul_bytes_per_reading']:.0f} B",
        f"{report['wakeups_per_reading']:.2f} wake",
        f"{fleet['retransmission_count'] / fleet['frame_count']:.1%} retx",
    ]
    for label in ("quiet_ack_latency_ms", "ack_latency_after_kill_ms", "verification_latency_ms"):
        if report[label]:
            fields.append(f"{label.split('_latency')[0]} p99 {report[label]['p99']}")
    if report["share_verified_within_60s"] is not None:
        fields.append(f"{report['share_verified_within_60s']:.3%} in 60 s")
    return fields


def main() -> None:
    report = json.load(sys.stdin)
    summarize = summarize_benchmark if "fleet" in report else summarize_scenario
    print(*sys.argv[1:], *summarize(report))


if __name__ == "__main__":
    main()
