"""The statements of an accepted exhibit's report.html must be true of its sites and its period.

The first argument selects a check, whose docstring names what `control` changes.
"""

import re
import time

from exhibit_helpers import read_report_text, run_verifier
from harness import check_condition, format_time, parse_time_ms, wait_until
from page_support import (
    HEADER,
    IS_CONTROL,
    SensorFeed,
    amend_sensors,
    require_condition,
    run_selected_check,
    start_cluster,
)

FLOW_TABLE = HEADER + "flow,weir,discharge,m3/s,1s\n"
COUNTER_TABLE = HEADER + "meter,weir,volume,m3,10s\n"
DISCHARGE_TOTAL = ("--total", "discharge")


def get_past_time(age_s):
    return int(time.time()) - age_s


def make_report(cluster, from_s, to_s, *arguments, exit_codes=(0,)):
    """Returns the text of the report for the site `weir`."""
    period = ("--from", format_time(from_s), "--to", format_time(to_s))
    cluster.run_command("exhibit", "--site", "weir", *period, "--output", "exhibit", *arguments)
    result = run_verifier(cluster, "exhibit")
    require_condition(result.returncode in exit_codes, f"verify: {result.stdout}{result.stderr}")
    return read_report_text(cluster, "exhibit")


def read_report_html(cluster):
    return open(cluster.get_path("exhibit", "report.html")).read()


def find_match(pattern, text):
    return require_condition(re.search(pattern, text), f"the report has no match of {pattern}")


def check_missing_statement(text):
    coverage = float(find_match(r"over ([\d.]+)% of the period", text)[1])
    statement = find_match(r"Missing: .*?\. ", text)[0]
    check_condition(
        coverage > 90 or "Missing: none" not in statement,
        f"the coverage is {coverage}%, and the report says: {statement}",
    )


def check_fork():
    """A fork of a stage sensor does not affect a total of measured discharge. control: no fork."""
    cluster = start_cluster(FLOW_TABLE + "stage,weir,stage,m,1s\n")
    start_s = get_past_time(60)
    SensorFeed(cluster, 0, "flow", start_s, 1).send_values([2] * 20)
    stage = SensorFeed(cluster, 1, "stage", start_s, 1)
    stage.send_values([1] * 20)
    if not IS_CONTROL:
        stage.sensor.next_index = 15
        block = stage.sensor.create_block((start_s + 15) * 1000, ["9"])

        def has_conflict():
            stage.sensor.send_blocks([block])
            return any(row["reason"] == "conflict" for row in stage.query_rows())

        require_condition(wait_until(has_conflict, 30), "no row has the reason conflict")
        time.sleep(5)
    text = make_report(cluster, start_s, start_s + 20, *DISCHARGE_TOTAL)
    require_condition(IS_CONTROL or "Forked: 1 reading" in text, "the report lists no fork")
    check_condition(
        "Those verified readings count in the volume" not in text,
        "the report must not say that the forked stage readings count in the volume",
    )


def check_past_definition():
    """A device is described as it was in the period. control: no later amendment."""
    header = HEADER.strip() + ",latitude,longitude,right\n"
    cluster = start_cluster(header + "flow,weir,discharge,m3/s,1s,44.5,-114.5,WR-1\n")
    start_s = get_past_time(60)
    SensorFeed(cluster, 0, "flow", start_s, 1).send_values([2] * 20)
    if not IS_CONTROL:
        amend_sensors(cluster, header + "flow,canal,discharge,m3/s,1s,45.5,-115.5,WR-2\n")
    text = make_report(cluster, start_s, start_s + 20)
    caption = find_match(r"Registered as installed .*? It takes a reading", text)[0]
    check_condition("latitude 44.5" in caption and "WR-1" in caption, caption)


def check_missing_values():
    """Readings without a value are missing time. control: all have a value."""
    cluster = start_cluster(FLOW_TABLE)
    start_s = get_past_time(60)
    SensorFeed(cluster, 0, "flow", start_s, 1).send_values(
        [2] * 10 + [2 if IS_CONTROL else None] * 15
    )
    check_missing_statement(make_report(cluster, start_s, start_s + 24, *DISCHARGE_TOTAL))


def check_amendment_in_period(row):
    cluster = start_cluster(FLOW_TABLE)
    start_s = get_past_time(5)
    feed = SensorFeed(cluster, 0, "flow", start_s, 1)
    if not IS_CONTROL:
        amend_sensors(cluster, HEADER + row)
    time.sleep(12)
    feed.send_until_now(2)
    check_missing_statement(make_report(cluster, start_s, feed.next_time_s - 1, *DISCHARGE_TOTAL))


def check_moved_sensor():
    """The time after the site's only sensor has moved away is missing. control: it stays."""
    check_amendment_in_period("flow,canal,discharge,m3/s,1s\n")


def check_renamed_variable():
    """The time after the totalled variable is renamed is missing. control: it keeps its name."""
    check_amendment_in_period("flow,weir,outflow,m3/s,1s\n")


def check_counter_margin():
    """Tainted readings after the period are not counted as the period's. control: no declaration."""
    cluster = start_cluster(COUNTER_TABLE)
    start_s = get_past_time(600)
    SensorFeed(cluster, 0, "meter", start_s, 10).send_values(range(100, 130))
    if not IS_CONTROL:
        # The compromise time is after the receipt of the earlier readings.
        time.sleep(3)
        compromise_s = int(time.time())
        later = SensorFeed(cluster, 0, "meter", compromise_s + 1, 0.1)
        later.sensor.next_index = 30
        time.sleep(3)
        later.send_values(range(130, 140))
        cluster.declare_sensor("meter", compromise_s)
    text = make_report(cluster, start_s, start_s + 200, "--total", "volume", "--kind", "counter")
    statement = re.search(r"Tainted: \d+ readings? at .*?\. ", text)
    check_condition(
        not statement, f"no reading of the period is tainted: {statement and statement[0]}"
    )


def check_short_stretch():
    """A mark needs a length, or PDF renderers omit it. control: the gap is 1/20 of the period."""
    cluster = start_cluster(FLOW_TABLE)
    start_s = get_past_time(6000)
    feed = SensorFeed(cluster, 0, "flow", start_s, 1)
    feed.send_values([2] * 11)
    feed.next_time_s += 250 if IS_CONTROL else 2
    feed.send_values([2] * 10)
    make_report(cluster, start_s, start_s + 5000)
    lane = find_match(
        r'>Missing</text><line[^>]*><path [^>]*d="([^"]*)"', read_report_html(cluster)
    )
    marks = require_condition(re.findall(r"M([\d.]+) \d+H([\d.]+)", lane[1]), lane[1])
    check_condition(all(start != end for start, end in marks), f"the gaps are drawn as {lane[1]}")


def check_axis_labels():
    """A figure's labels are its extreme values. control: values with 4 digits."""
    cluster = start_cluster(COUNTER_TABLE)
    start_s, first = get_past_time(600), 5431 if IS_CONTROL else 98765431
    SensorFeed(cluster, 0, "meter", start_s, 10).send_values(range(first, first + 7))
    make_report(cluster, start_s, start_s + 70)
    labels = re.findall(r'<text x="-14"[^>]*>([^<]*)<', read_report_html(cluster))
    require_condition(labels, "the report has no figure")
    check_condition(
        [label.replace(",", "") for label in labels] == [str(first + 6), str(first)],
        f"the values from {first} to {first + 6} have the labels {labels}",
    )


def check_empty_period():
    """An hour before the installation is stated as that hour. control: an hour after it."""
    cluster = start_cluster(FLOW_TABLE)
    start_s = get_past_time(4000 if IS_CONTROL else 20000)
    make_report(cluster, start_s, start_s + 3600, exit_codes=(0, 3))
    times = find_match(
        r'from <time datetime="([^"]*)">[^<]*</time> to <time datetime="([^"]*)">[^<]*</time>, which is',
        read_report_html(cluster),
    ).groups()
    check_condition(
        [*map(parse_time_ms, times)] == [start_s * 1000, (start_s + 3600) * 1000],
        f"the hour from {format_time(start_s)} is stated as {times}",
    )


run_selected_check(
    check_fork,
    check_past_definition,
    check_missing_values,
    check_moved_sensor,
    check_renamed_variable,
    check_counter_margin,
    check_short_stretch,
    check_axis_labels,
    check_empty_period,
)
