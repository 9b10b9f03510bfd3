"""Recorded requests to the gateway, which may be down or have a damaged replica."""

import csv
import http.client
import json
import time
import urllib.error
import urllib.parse
from collections import Counter
from collections.abc import Sequence
from typing import Any, NamedTuple

from feed_copy import HTTP_CLIENT, FeedCopy
from history import DERIVED_VARIABLE, PROOF_AGE_MS, parse_time_ms
from recorded_cluster import COMMAND_TIMEOUT_S, Cluster, get_time_ms

FEED_TIMEOUT_MS = 60_000
Parameters = Sequence[tuple[str, object]]


class Response(NamedTuple):
    is_complete: bool
    body: bytes
    as_of_ms: int


class GatewayClient:
    def __init__(self, cluster: Cluster, url: str) -> None:
        self.cluster = cluster
        self.url = url
        self.feed_cursor: str | None = None
        self.feed_copy = FeedCopy()

    def fetch_response(self, endpoint: str, parameters: Parameters) -> Response:
        """A failed response has a body only if that holds CSV rows."""
        url = f"{self.url}/api/v1/{endpoint}?{urllib.parse.urlencode(parameters)}"
        oldest_proof_ms = get_time_ms() - PROOF_AGE_MS
        try:
            try:
                with HTTP_CLIENT.open(url, timeout=COMMAND_TIMEOUT_S) as response:
                    as_of = response.headers["Pastnet-As-Of"]
                    return Response(True, response.read(), parse_time_ms(as_of) if as_of else 0)
            except urllib.error.HTTPError as error:
                body = error.read()
                if error.code not in (429, 503):
                    self.cluster.record_violation("gateway", f"{url[:200]}: {error.code} {body!r}")
                if error.headers.get_content_type() == "text/csv":
                    return Response(False, body, oldest_proof_ms)
        except (http.client.HTTPException, urllib.error.URLError, ConnectionError):
            pass
        return Response(False, b"", oldest_proof_ms)

    def fetch_sensors_by_cell(self) -> dict[int, list[str]]:
        sensors_by_cell: dict[int, list[str]] = {}
        after: Parameters | None = []
        while after is not None:
            page = json.loads(self.fetch_response("sensors", [("limit", 1000), *after]).body)
            for sensor in page["items"]:
                sensors_by_cell.setdefault(int(sensor["cell"]), []).append(sensor["id"])
            after = [("after", page["next_after"])] if page["next_after"] else None
        return sensors_by_cell

    def read_rows(self, endpoint: str, parameters: Parameters, **fields: object) -> bool:
        """Records the rows of `readings` or `latest`, and returns whether they are complete."""
        path, start_ms = self.cluster.create_response_path(endpoint), get_time_ms()
        response = self.fetch_response(endpoint, [*parameters, ("format", "csv")])
        path.write_bytes(response.body)
        is_complete = response.is_complete and endpoint == "readings"
        self.cluster.record_response(
            path, start_ms, as_of_ms=response.as_of_ms, is_complete=is_complete, **fields
        )
        return is_complete

    def update_copy(self, sensors: list[str]) -> bool:
        """Applies the change feed of `sensors`. Records the copy and returns True if current."""
        page: dict[str, Any] = {"has_more": True}
        deadline_ms = get_time_ms() + FEED_TIMEOUT_MS
        while page["has_more"]:
            start_ms = get_time_ms()
            if start_ms > deadline_ms:
                return False
            cursor = [("cursor", self.feed_cursor)] if self.feed_cursor else []
            response = self.fetch_response("changes", [("sensor", s) for s in sensors] + cursor)
            if not response.is_complete:
                return False
            page = json.loads(response.body, parse_float=str)
            self.feed_cursor = page["cursor"]
            self.feed_copy.apply_page(page)
        if page["cells_without_quorum"]:
            return False
        path = self.cluster.create_response_path("changes")
        self.feed_copy.write_rows(path)
        self.cluster.record_response(
            path,
            start_ms,
            sensors=sensors,
            as_of_ms=response.as_of_ms,
            is_complete=True,
            is_default_output=True,
        )
        return True

    def read_final_state(self, sensors_by_cell: dict[int, list[str]], feed: list[str]) -> None:
        """Reads all rows and summaries from the replica, and the change feed of `feed`."""
        time.sleep(PROOF_AGE_MS / 1000)
        if not self.update_copy(feed):
            self.cluster.record_violation("liveness", "the final read of the change feed failed")
        for cell, sensors in sensors_by_cell.items():
            selection = [("cell", cell)]
            has_rows = self.read_rows(
                "readings", selection, sensors=sensors, is_default_output=True
            )
            response = self.fetch_response("summaries", [*selection, ("format", "csv")])
            if not has_rows or not response.is_complete:
                detail = f"cell {cell}: readings: {has_rows}, summaries: {response.is_complete}"
                self.cluster.record_violation("liveness", f"the gateway failed to read {detail}")
                continue
            counts: Counter[tuple[str, str]] = Counter()
            for row in csv.DictReader(response.body.decode().splitlines()):
                if row["variable"] != DERIVED_VARIABLE:
                    counts[row["sensor"], row["variable"]] += int(row["verified_count"])
            verified_counts = dict.fromkeys(sensors, 0) | {k[0]: n for k, n in counts.items()}
            self.cluster.record_event("summarized", verified_counts=verified_counts)
