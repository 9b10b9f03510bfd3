"""A local S3 server, for a check that has called `require_conda_package seaweedfs`."""

import json
import secrets
import socket
import subprocess
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection
from pathlib import Path
from typing import NamedTuple

from cluster import find_free_ports, wait_until


class S3Server(NamedTuple):
    process: subprocess.Popen[bytes]
    # The `AWS_*` variables of a client.
    environment: dict[str, str]
    filer_port: int

    def put_object(self, key: str, content: bytes) -> bool:
        """Returns false on failure, as in the first 15 s, while the server has no volume."""
        with closing(HTTPConnection("127.0.0.1", self.filer_port)) as connection:
            connection.request("PUT", f"/buckets/basin/{key}", content)
            return connection.getresponse().status < 300


@contextmanager
def run_s3_server(directory: Path) -> Iterator[S3Server]:
    """Runs SeaweedFS on loopback with the bucket `basin`, and its files in `directory`."""
    credentials = {"accessKey": "gateway", "secretKey": secrets.token_hex(16)}
    identity = {
        "name": "gateway",
        "credentials": [credentials],
        "actions": ["Admin", "Read", "Write", "List"],
    }
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    names = [
        f"{service}.port{suffix}"
        for service in ["master", "volume", "filer", "s3"]
        for suffix in ["", ".grpc"]
    ]
    ports = dict(zip(names, find_free_ports(len(names)), strict=True))
    options = (
        "-dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false"
        " -master.volumeSizeLimitMB=16 -volume.max=32"
    )
    options += " -s3 -s3.config=s3.json -s3.port.iceberg=0"
    command = [
        "weed",
        "server",
        *options.split(),
        *(f"-{name}={port}" for name, port in ports.items()),
    ]

    def create_bucket() -> bool:
        with suppress(ConnectionError), socket.create_connection(("127.0.0.1", ports["s3.port"])):
            connection = HTTPConnection("127.0.0.1", ports["filer.port"])
            connection.request("POST", "/buckets/basin/")
            with connection.getresponse() as response:
                return response.status < 400
        return False

    with (
        (directory / "weed.log").open("w") as log,
        subprocess.Popen(command, cwd=directory, stdout=log, stderr=log) as process,
    ):
        try:
            wait_until("SeaweedFS serves", create_bucket)
            environment = {
                "AWS_ENDPOINT": f"http://127.0.0.1:{ports['s3.port']}",
                "AWS_ALLOW_HTTP": "true",
                "AWS_ACCESS_KEY_ID": credentials["accessKey"],
                "AWS_SECRET_ACCESS_KEY": credentials["secretKey"],
            }
            yield S3Server(process, environment, ports["filer.port"])
        finally:
            process.kill()
