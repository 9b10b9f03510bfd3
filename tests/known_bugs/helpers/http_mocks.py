"""Mock servers on loopback: plain HTTP, S3 and a cosigner of the public log."""

import email.utils
import hashlib
import http.server
import os
import re
import sys
import threading
import urllib.parse
from base64 import b64encode
from xml.sax.saxutils import escape

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

S3_SETTINGS = 'archive = "s3://basin/archive"\n'


def start_http_server(respond):
    """Serves `respond(method, target, headers, body)`, which returns (status, headers, body). Returns the URL."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def handle_request(self):
            request_body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, headers, body = respond(self.command, self.path, self.headers, request_body)
            self.send_response(status)
            for name, value in {"Content-Length": len(body), **headers}.items():
                self.send_header(name, str(value))
            self.end_headers()
            if self.command != "HEAD":
                self.wfile.write(body)

        do_GET = do_HEAD = do_PUT = do_POST = handle_request

        def log_message(self, *_):
            pass

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 128

        def handle_error(self, request, client_address):
            if not isinstance(sys.exc_info()[1], ConnectionError):
                super().handle_error(request, client_address)

    server = Server(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def create_s3_error(status, code):
    return status, {}, f"<Error><Code>{code}</Code></Error>".encode()


class MockS3:
    """The bucket of S3_SETTINGS, in memory. Processes that start afterwards use it.

    `intercept(method, key, headers)` can return a response that replaces the normal one.
    """

    def __init__(self, intercept=lambda *request: None):
        self.objects, self.version_counts, self.lock, self.intercept = (
            {},
            {},
            threading.Lock(),
            intercept,
        )
        os.environ.update(AWS_ENDPOINT=start_http_server(self.respond), AWS_ALLOW_HTTP="true")
        os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test")
        os.environ.update(AWS_REGION="us-east-1", NO_PROXY="127.0.0.1")

    def respond(self, method, target, headers, body):
        url = urllib.parse.urlsplit(target)
        key = urllib.parse.unquote(url.path).removeprefix("/basin").removeprefix("/")
        return self.intercept(method, key, headers) or self.execute_request(
            method, key, url.query, headers, body
        )

    def execute_request(self, method, key, query, headers, body):
        with self.lock:
            if method == "PUT":
                if headers.get("If-None-Match") == "*" and key in self.objects:
                    return create_s3_error(412, "PreconditionFailed")
                if headers.get("If-Match") not in (None, compute_etag(self.objects.get(key, b""))):
                    return create_s3_error(412, "PreconditionFailed")
                self.objects[key] = body
                self.version_counts[key] = self.version_counts.get(key, 0) + 1
                return 200, {"ETag": compute_etag(body)}, b""
            if not key:
                return 200, {}, self.format_listing(dict(urllib.parse.parse_qsl(query)))
            if key not in self.objects:
                return create_s3_error(404, "NoSuchKey")
            content = self.objects[key]
        response_headers = {
            "ETag": compute_etag(content),
            "Last-Modified": email.utils.formatdate(usegmt=True),
        }
        if match := re.fullmatch(r"bytes=(\d+)-(\d*)", headers.get("Range", "")):
            first, last = int(match[1]), min(int(match[2] or len(content)), len(content) - 1)
            if first > last:
                return create_s3_error(416, "InvalidRange")
            response_headers["Content-Range"] = f"bytes {first}-{last}/{len(content)}"
            return 206, response_headers, content[first : last + 1]
        return 200, response_headers, content

    def format_listing(self, parameters):
        prefix, directories, items = parameters.get("prefix", ""), set(), []
        for key in sorted(self.objects):
            if not key.startswith(prefix) or key <= parameters.get("start-after", ""):
                continue
            name, separator, _ = key[len(prefix) :].partition("/")
            if separator and "delimiter" in parameters:
                directories.add(
                    f"<CommonPrefixes><Prefix>{escape(prefix + name)}/</Prefix></CommonPrefixes>"
                )
            else:
                items.append(
                    f"<Contents><Key>{escape(key)}</Key><Size>{len(self.objects[key])}</Size>"
                    "<LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
                )
        return (
            f"<ListBucketResult>{''.join(items + sorted(directories))}</ListBucketResult>".encode()
        )

    def find_keys(self, pattern):
        with self.lock:
            return sorted(key for key in self.objects if re.search(pattern, key))


def compute_etag(content):
    return f'"{hashlib.md5(content).hexdigest()}"'


class MockCosigner:
    """A `tlog-witness` server for one log. It checks sizes and no proof.

    `get_time_s(size)` dates its signature of a tree head with that size. It signs while `is_available`.
    """

    NAME = "example.org/cosigner"

    def __init__(self, get_time_s, private_key=None):
        self.get_time_s, self.is_available, self.size, self.signature_count = get_time_s, True, 0, 0
        self.lock, self.private_key = threading.Lock(), private_key or Ed25519PrivateKey.generate()
        public_key = b"\4" + self.private_key.public_key().public_bytes_raw()
        self.key_id = hashlib.sha256(self.NAME.encode() + b"\n" + public_key).digest()[:4]
        key = f"{self.NAME}+{self.key_id.hex()}+{b64encode(public_key).decode()}"
        self.settings = f'[[cosigners]]\nkey = "{key}"\nurl = "{start_http_server(self.respond)}"\n'

    def respond(self, method, target, headers, body):
        if not self.is_available:
            return 503, {}, b""
        proof, text, _ = body.decode().split("\n\n", 2)
        old_size, size = int(proof.split()[1]), int(text.split("\n")[1])
        with self.lock:
            if old_size > size:
                return 400, {}, b""
            if old_size != self.size:
                return 409, {"Content-Type": "text/x.tlog.size"}, f"{self.size}\n".encode()
            self.size, self.signature_count = size, self.signature_count + 1
        time_s = int(self.get_time_s(size))
        signature = self.private_key.sign(f"cosignature/v1\ntime {time_s}\n{text}\n".encode())
        encoded = b64encode(self.key_id + time_s.to_bytes(8, "big") + signature).decode()
        return 200, {}, f"\u2014 {self.NAME} {encoded}\n".encode()
