"""Additional gateways, and a change feed client that follows docs/spec/api.md."""

import http.client
import json
import os
import shutil
import socket
import urllib.error
import urllib.parse
import urllib.request

from harness import wait_until


def find_free_port():
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return listener.getsockname()[1]


def send_request(address, path, timeout_s=130, token=None):
    """Returns the status, the headers and the body."""
    connection = http.client.HTTPConnection(address, timeout=timeout_s)
    try:
        connection.request(
            "GET", path, headers={"Authorization": f"Bearer {token}"} if token else {}
        )
        response = connection.getresponse()
        return response.status, response.headers, response.read()
    finally:
        connection.close()


def is_listening(address):
    try:
        return send_request(address, "/healthz", 5)[0] == 200
    except OSError:
        return False


def start_additional_gateway(cluster, name, port=None, environment=None):
    """Runs a gateway in its own directory, with the three files that docs/spec/api.md names. Returns its address and process."""
    directory = cluster.get_path(name)
    if not os.path.exists(directory):
        os.mkdir(directory)
        for file_name in ("deployment.toml", "registry", "reader.key"):
            shutil.copy2(os.path.join(cluster.deployment, file_name), directory)
    address = f"127.0.0.1:{port or find_free_port()}"
    process = cluster.start_command(
        "gateway", "--listen", address, deployment=directory, environment=environment
    )
    if not wait_until(lambda: is_listening(address), 30, 0.02):
        raise RuntimeError(
            f"the gateway does not listen on {address}: {open(process.log_path).read()[-1000:]}"
        )
    return address, process


def get_upsert_key(row):
    return (
        row["sensor"],
        row["index"],
        row["timestamp"],
        row["variable"],
        row["value"] or row["claimed_value"],
    )


class FeedClient:
    """Applies `removed` and then `rows` of each response of /api/v1/changes."""

    def __init__(self, parameters=""):
        self.parameters, self.cursor, self.rows_by_sensor, self.response = (
            parameters,
            None,
            {},
            None,
        )
        self.verdicts = ",".join(urllib.parse.parse_qs(parameters).get("verdict", []))

    def request_changes(self, address):
        """Returns `has_more`, or None if the status is not 200."""
        query = "&".join(filter(None, [self.parameters, self.cursor and "cursor=" + self.cursor]))
        self.status, _, body = send_request(address, "/api/v1/changes?" + query)
        if self.status != 200:
            self.error = body
            return None
        return self.apply_response(body)

    def apply_response(self, body):
        self.response = response = json.loads(body, parse_float=str, parse_int=str)
        for removed in response["removed"]:
            rows = self.rows_by_sensor.get(removed["sensor"], {})
            for key in [
                key
                for key in rows
                if removed["from"] <= key[2] and (removed["to"] is None or key[2] < removed["to"])
            ]:
                del rows[key]
        for row in response["rows"]:
            rows = self.rows_by_sensor.setdefault(row["sensor"], {})
            rows[get_upsert_key(row)] = row
            if self.verdicts and row["verdict"] not in self.verdicts:
                del rows[get_upsert_key(row)]
        self.cursor = response["cursor"]
        return response["has_more"]

    def synchronize_rows(self, address, timeout_s=60):
        """Returns whether `has_more` became false within timeout_s."""
        return wait_until(lambda: self.request_changes(address) is False, timeout_s, 0.05)

    def get_rows(self):
        return {key: row for rows in self.rows_by_sensor.values() for key, row in rows.items()}
