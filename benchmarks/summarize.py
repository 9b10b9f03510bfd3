"""Prints the main figures of `pastnet bench --json`, read from stdin, on one labelled line."""

import json
import sys


def main() -> None:
    report = json.load(sys.stdin)
    fleet, ack = report["fleet"], report["ack_latency_ms"]
    fields = [
        *sys.argv[1:],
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
    print(" ".join(fields))


if __name__ == "__main__":
    main()
