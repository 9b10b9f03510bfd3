#!/usr/bin/env python3
"""Updates a copy of the change feed, as docs/spec/api.md describes, and prints its verdicts.

Usage: update_feed_copy.py GATEWAY_URL COPY_FILE [TOKEN_FILE]
"""

import json
import sys
import urllib.parse
import urllib.request
from collections import defaultdict
from pathlib import Path
from typing import Any

Row = dict[str, Any]


def get_key(row: Row) -> tuple[Any, ...]:
    return (
        row["sensor"],
        row["index"],
        row["timestamp"],
        row["variable"],
        row["value"] or row["claimed_value"],
    )


def is_removed(row: Row, removed: Row) -> bool:
    return bool(
        removed["from"] <= row["timestamp"]
        and (removed["to"] is None or row["timestamp"] < removed["to"])
    )


def main() -> None:
    url, path = sys.argv[1], Path(sys.argv[2])
    copy: Row = json.loads(path.read_text()) if path.exists() else {"parameters": {}, "rows": []}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    if len(sys.argv) > 3:
        opener.addheaders = [("Authorization", f"Bearer {Path(sys.argv[3]).read_text().strip()}")]
    sensor_rows: defaultdict[str, dict[tuple[Any, ...], Row]] = defaultdict(dict)
    for row in copy["rows"]:
        sensor_rows[row["sensor"]][get_key(row)] = row
    has_more = True
    while has_more:
        with opener.open(
            f"{url}/api/v1/changes?{urllib.parse.urlencode(copy['parameters'])}", timeout=60
        ) as response:
            changes = json.load(response, parse_float=str, parse_int=str)
        for removed in changes["removed"]:
            items = sensor_rows[removed["sensor"]].items()
            kept_rows = {key: row for key, row in items if not is_removed(row, removed)}
            sensor_rows[removed["sensor"]] = kept_rows
        for row in changes["rows"]:
            sensor_rows[row["sensor"]][get_key(row)] = row
        copy["parameters"]["cursor"], has_more = changes["cursor"], changes["has_more"]
    copy["rows"] = [row for rows in sensor_rows.values() for row in rows.values()]
    path.write_text(json.dumps(copy))
    for row in copy["rows"]:
        print(
            row["sensor"], row["index"], row["timestamp"], row["variable"], row["verdict"], sep=","
        )


if __name__ == "__main__":
    main()
