"""A read-only S3 server on loopback over a directory."""

import http.server
import os
import threading
import time
import urllib.parse
from xml.sax.saxutils import escape


class S3Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        url = urllib.parse.urlsplit(self.path)
        key = urllib.parse.unquote(url.path)[1:].partition("/")[2]
        if key:
            self.send_object(key)
        else:
            self.send_listing(dict(urllib.parse.parse_qsl(url.query)).get("prefix", ""))

    def send_head(self, status, length):
        self.send_response(status)
        self.send_header("Content-Length", str(length))
        self.send_header("ETag", '"1"')
        self.send_header("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT")
        self.end_headers()

    def send_object(self, key):
        path = os.path.join(self.server.directory, key)
        if not os.path.isfile(path):
            self.send_head(404, 0)
            return
        body = open(path, "rb").read()
        self.send_head(200, len(body))
        if path != self.server.slow_path:
            self.wfile.write(body)
            return
        start_s = time.monotonic()
        try:
            for index, byte in enumerate(body):
                due_s = start_s + self.server.transfer_duration_s * index / len(body)
                time.sleep(max(0, due_s - time.monotonic()))
                self.wfile.write(bytes([byte]))
        except ConnectionError:
            pass  # The client's result shows that it gave up.

    def send_listing(self, prefix):
        root = self.server.directory
        keys = [
            os.path.relpath(os.path.join(directory, name), root)
            for directory, _, names in os.walk(root)
            for name in names
        ]
        entries = {
            prefix + "".join(key[len(prefix) :].partition("/")[:2])
            for key in keys
            if key.startswith(prefix)
        }
        items = "".join(
            f"<CommonPrefixes><Prefix>{entry}</Prefix></CommonPrefixes>"
            if entry.endswith("/")
            else f"<Contents><Key>{entry}</Key><Size>0</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
            for entry in map(escape, sorted(entries))
        )
        body = f"<ListBucketResult><IsTruncated>false</IsTruncated>{items}</ListBucketResult>"
        self.send_head(200, len(body.encode()))
        self.wfile.write(body.encode())

    def log_message(self, *_):
        pass


def start_s3_server(directory, slow_path=None, transfer_duration_s=0):
    """Returns the environment of a client. The file slow_path arrives steadily over transfer_duration_s."""
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), S3Handler)
    server.directory, server.slow_path = directory, slow_path
    server.transfer_duration_s = transfer_duration_s
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return {
        "AWS_ENDPOINT": f"http://127.0.0.1:{server.server_port}",
        "AWS_ALLOW_HTTP": "true",
        "AWS_ACCESS_KEY_ID": "dummy",
        "AWS_SECRET_ACCESS_KEY": "dummy",
        "AWS_REGION": "us-east-1",
    }
