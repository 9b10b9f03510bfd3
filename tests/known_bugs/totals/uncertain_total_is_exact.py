"""The true volume of a counter must be between the bounds of `total`, the gateway and an exhibit.

control: the registers show their true values in every hour.
"""

import time

from clusters import SENSOR_TABLE_HEADER, start_cluster
from commands import parse_csv, read_text, run_python_verifier, run_verifier
from harness import IS_CONTROL, check_condition, format_time, run_main
from scripted_sensor import SensorFeed

HOUR_COUNT = 110
PERIOD_HOURS = 24


def count_steady_volume(hour):
    return 4000 * hour


# By site: the true volume until an hour, and the faulty register's value then.
METERS = {
    "silence": (
        lambda hour: 4000 * min(hour, 24),
        lambda hour: None if 14 < hour < 40 else 1000 + 4000 * min(hour, 24),
    ),
    "backflow": (
        lambda hour: 1000 * hour if hour <= 24 else 23_500,
        lambda hour: 500_000 + (1000 * hour if hour <= 24 else 23_500),
    ),
    "outage": (
        lambda hour: 1000 * min(hour, 24),
        lambda hour: 500_000 + 1000 * hour if hour <= 24 else None if hour < 107 else 523_900,
    ),
    "jump": (count_steady_volume, lambda hour: 5_000_000 + 4000 * hour + 300_000 * (hour > 9)),
    "restart": (
        count_steady_volume,
        lambda hour: 4000 * (17_500 + hour if hour < 10 else hour - 9),
    ),
    "last": (
        lambda hour: 0,
        lambda hour: 50_000 if hour < 24 else 99_999_999 if hour == 24 else None,
    ),
    "spike": (
        lambda hour: 100 * hour,
        lambda hour: 100 + 100 * hour + 500 * (hour == 24) if hour <= 24 else None,
    ),
    "reset": (lambda hour: 5700 * (hour >= 23), lambda hour: 0),
}


def main():
    start_s = int(time.time()) // 60 * 60 - (HOUR_COUNT + 2) * 3600
    header = SENSOR_TABLE_HEADER.rstrip() + ",counter rollover\n"
    rows = (f"{site},{site},volume,gal,1h,{'100000000' * (site == 'restart')}\n" for site in METERS)
    cluster = start_cluster(header + "".join(rows), (HOUR_COUNT + 3) * 3600)
    period = ["--from", format_time(start_s), "--to", format_time(start_s + PERIOD_HOURS * 3600)]
    if not IS_CONTROL:
        schedule = time.strftime("daily %H:%M+00:00", time.gmtime(start_s + 22.5 * 3600))
        options = ["--site=reset", "--variable=volume", "--reason=Manual", "--yes", *period[:2]]
        cluster.run_command("annotate", *options, "--reset-schedule", schedule)
    for number, (site, (count_volume, get_value)) in enumerate(METERS.items()):
        if IS_CONTROL:
            values = [1000 + count_volume(min(hour, PERIOD_HOURS)) for hour in range(HOUR_COUNT)]
        else:
            values = list(map(get_value, range(HOUR_COUNT)))
        SensorFeed(cluster, number, site, start_s, 3600).send_values(values)

    options = [*(f"--site={site}" for site in METERS), "--kind=counter", "--unit=gal", *period]
    output = cluster.run_command("total", *options, "--variable=volume").stdout
    for row in parse_csv(output):
        volume = METERS[row["site"]][0](PERIOD_HOURS)
        minimum, maximum = row.get("total_min", row["total"]), row["total_max"] or "inf"
        check_condition(
            float(minimum) <= volume <= float(maximum),
            f"{row['site']}: {volume} gal is between {minimum} and {maximum}",
        )
        query = f"site={row['site']}&variable=volume&kind=counter&unit=gal&format=csv"
        body = cluster.fetch_url(f"/api/v1/totals?{query}&from={period[1]}&to={period[3]}")[1]
        check_condition(
            parse_csv(body.decode()) == [row], f"{row['site']}: the gateway has the same row"
        )
    cluster.run_command("exhibit", *options, "--total=volume", "--output=exhibit")
    exhibit_rows = parse_csv(read_text(cluster.get_path("exhibit", "totals.csv")))
    check_condition(exhibit_rows == parse_csv(output), "the exhibit has the same rows")
    codes = [run(cluster, "exhibit").returncode for run in (run_verifier, run_python_verifier)]
    check_condition(codes == [0, 0], f"the verifiers exit with {codes}")


if __name__ == "__main__":
    run_main(main)
