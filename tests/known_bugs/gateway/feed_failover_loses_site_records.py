"""A feed client that changes gateways must get the ratings and annotations whose home is another cell.

A site's first device is in one cell, which stores the site's records, and its second device in another.
Gateway B cannot reach the first cell for 80 s, in which an operator excludes readings and adds a rating.
The client polls B, and then fails over to gateway A. control: there is no partition.
"""

import time

from clusters import SENSOR_TABLE_HEADER
from commands import parse_csv
from gateways import FeedClient, get_upsert_key
from harness import (
    IS_CONTROL,
    check_condition,
    format_time,
    log_message,
    require_condition,
    run_main,
    write_temporary_table,
)
from partitions import (
    SECOND_GATEWAY_ADDRESS,
    disconnect_second_gateway,
    reconnect_second_gateway,
    start_second_gateway,
    start_two_cells,
)


def describe_rows(rows):
    return (
        f"{len(rows)} rows, {sum(row['qualifier'] == 'excluded' for row in rows)} excluded, "
        f"{sum(row['variable'] == 'discharge' for row in rows)} derived"
    )


def main():
    cluster = start_two_cells(
        "--sensors-file", write_temporary_table(SENSOR_TABLE_HEADER + "old,weir,stage,m,1s\n")
    )
    period = ("--site", "weir", "--variable", "stage")
    cluster.run_command(
        "annotate",
        *period,
        "--from",
        "2020-01-01T00:00:00Z",
        "--to",
        "2020-01-02T00:00:00Z",
        "--flag",
        "test",
        "--reason",
        "Test",
        "--yes",
    )
    cluster.run_command(
        "add",
        "--sensors-file",
        write_temporary_table(SENSOR_TABLE_HEADER + "new,weir,stage,m,1s\n"),
    )
    cluster.run_command("retire", "--sensor", "old", "--reason", "Broken", "--yes")
    cells = {
        row["id"]: int(row["cell"])
        for row in parse_csv(cluster.run_command("list", "sensors").stdout)
    }
    require_condition(cells["old"] != cells["new"], f"both devices are in one cell: {cells}")
    start_second_gateway(cluster)
    from_s = time.time()
    cluster.run_command("sensor", "--id", "new", "--duration", "20s")
    to_s = time.time()
    cluster.start_command("sensor", "--id", "new")
    time.sleep(5)
    feeds = [FeedClient(), FeedClient("site=weir")]

    def poll_feeds(address, duration_s):
        deadline = time.time() + duration_s
        while time.time() < deadline:
            for feed in feeds:
                feed.synchronize_rows(address, 20)
            time.sleep(2)

    poll_feeds(SECOND_GATEWAY_ADDRESS, 3)
    if not IS_CONTROL:
        disconnect_second_gateway(cluster, cells["old"])
    cluster.run_command(
        "annotate",
        *period,
        "--from",
        format_time(from_s),
        "--to",
        format_time(from_s + 10),
        "--exclude",
        "--reason",
        "Ice",
        "--yes",
    )
    cluster.run_command(
        "rating",
        "add",
        *period,
        "--from",
        format_time(from_s),
        "--coefficient",
        2,
        "--exponent",
        1,
        "--max-stage",
        100_000,
        "--unit",
        "m3/s",
        "--reason",
        "Survey",
        "--yes",
    )
    poll_feeds(SECOND_GATEWAY_ADDRESS, 80)
    log_message("gateway B: cells_without_quorum is", feeds[0].response["cells_without_quorum"])
    poll_feeds(cluster.get_gateway_address(), 10)
    reconnect_second_gateway()
    poll_feeds(cluster.get_gateway_address(), 30)

    exit_code, rows = cluster.query_rows("--site", "weir", "--to", format_time(to_s))
    require_condition(
        exit_code == 0 and any(row["qualifier"] == "excluded" for row in rows),
        "query lacks the exclusion",
    )
    expected = {get_upsert_key(row): row for row in rows}
    for feed in feeds:
        response = feed.response
        require_condition(
            not response["has_more"] and not response["cells_without_quorum"],
            "the feed is not complete",
        )
        copy = {
            key: row for key, row in feed.get_rows().items() if row["timestamp"] < format_time(to_s)
        }
        check_condition(
            copy == expected,
            f"changes?{feed.parameters}, complete as of {response['as_of']}, has {describe_rows(copy.values())}; "
            f"query has {describe_rows(rows)}",
        )


run_main(main)
