"""An RFC 3161 authority on loopback. The URL's path selects the form of its reply."""

import datetime
import hashlib
import http.server
import threading

from asn1crypto import core, tsp
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import padding, rsa
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

EXAMPLE_OID = "1.3.6.1.4.1.32473.1"
ROOT_KEY, SIGNER_KEY = (rsa.generate_private_key(65537, 2048) for _ in range(2))


def encode_element(tag, *parts):
    body = b"".join(parts)
    size = len(body).to_bytes(max(1, (len(body).bit_length() + 7) // 8), "big")
    return bytes([tag]) + (size if len(body) < 128 else bytes([128 + len(size)]) + size) + body


def encode_sequence(*parts):
    return encode_element(0x30, *parts)


def encode_integer(number):
    return core.Integer(number).dump()


def encode_oid(text):
    return core.ObjectIdentifier(text).dump()


def encode_certificate(certificate):
    return certificate.public_bytes(serialization.Encoding.DER)


def encode_digest(data):
    return encode_element(4, hashlib.sha256(data).digest())


def sign_data(key, data):
    return key.sign(data, padding.PKCS1v15(), hashes.SHA256())


def issue_certificate(subject, key, *critical_extensions):
    now = datetime.datetime.now(datetime.UTC)
    builder = x509.CertificateBuilder(
        *(x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name)]) for name in ("Root", subject)),
        key.public_key(),
        x509.random_serial_number(),
        now - datetime.timedelta(days=1),
        now + datetime.timedelta(days=30),
    )
    for extension in critical_extensions:
        builder = builder.add_extension(extension, critical=True)
    return builder.sign(ROOT_KEY, hashes.SHA256())


KEY_USAGE = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.TIME_STAMPING])
POLICY = x509.CertificatePolicies(
    [x509.PolicyInformation(x509.ObjectIdentifier(EXAMPLE_OID), None)]
)
ROOT = issue_certificate("Root", ROOT_KEY, x509.BasicConstraints(True, None))
SHA256 = encode_sequence(encode_oid("2.16.840.1.101.3.4.2.1"))
RSA_SHA256 = encode_sequence(encode_oid("1.2.840.113549.1.1.11"), b"\5\0")
TOKEN_INFO_TYPE = encode_oid("1.2.840.113549.1.9.16.1.4")


def create_attribute_certificate(signer):
    holder, issuer = (
        encode_sequence(encode_element(0xA4, item.subject.public_bytes()))
        for item in (signer, ROOT)
    )
    info = encode_sequence(
        encode_element(0xA1, holder),
        issuer,
        RSA_SHA256,
        encode_integer(7),
        encode_sequence(*(encode_element(24, b"%d0101000000Z" % year) for year in (2020, 2040))),
        encode_sequence(
            encode_sequence(encode_oid(EXAMPLE_OID), encode_element(0x31, encode_integer(1)))
        ),
    )
    signature = encode_element(3, b"\0" + sign_data(ROOT_KEY, info))
    return encode_element(0xA1, info, RSA_SHA256, signature)


def create_reply(form, request):
    extensions = [KEY_USAGE, POLICY] if form == "critical-policy" else [KEY_USAGE]
    signer = issue_certificate("Clock", SIGNER_KEY, *extensions)
    info = encode_sequence(
        encode_integer(1),
        encode_oid("1.2.3" if form == "short-policy" else EXAMPLE_OID),
        request["message_imprint"].dump(),
        encode_integer(x509.random_serial_number()),
        encode_element(24, f"{datetime.datetime.now(datetime.UTC):%Y%m%d%H%M%SZ}".encode()),
        request["nonce"].dump(),
    )
    signer_id = encode_sequence(encode_digest(encode_certificate(signer)))
    attributes = sorted(
        encode_sequence(encode_oid(oid), encode_element(0x31, value))
        for oid, value in [
            ("1.2.840.113549.1.9.3", TOKEN_INFO_TYPE),
            ("1.2.840.113549.1.9.4", encode_digest(info)),
            ("1.2.840.113549.1.9.16.2.47", encode_sequence(encode_sequence(signer_id))),
        ]
    )
    certificates = [encode_certificate(signer), encode_certificate(ROOT)]
    if form == "attribute-certificate":
        certificates.append(create_attribute_certificate(signer))
    if form == "repeated-certificate":
        certificates.append(encode_certificate(ROOT))
    signer_info = encode_sequence(
        encode_integer(1),
        encode_sequence(ROOT.subject.public_bytes(), encode_integer(signer.serial_number)),
        SHA256,
        encode_element(0xA0, *attributes),
        RSA_SHA256,
        encode_element(4, sign_data(SIGNER_KEY, encode_element(0x31, *attributes))),
    )
    signed_data = encode_sequence(
        encode_integer(3),
        encode_element(0x31, SHA256),
        encode_sequence(TOKEN_INFO_TYPE, encode_element(0xA0, encode_element(4, info))),
        encode_element(0xA0, *sorted(certificates)),
        encode_element(0x31, signer_info),
    )
    token = encode_sequence(encode_oid("1.2.840.113549.1.7.2"), encode_element(0xA0, signed_data))
    return encode_sequence(encode_sequence(encode_integer(0)), token)


class TimestampHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        request = tsp.TimeStampReq.load(self.rfile.read(int(self.headers["Content-Length"])))
        body = create_reply(self.path[1:], request)
        self.send_response(200)
        self.send_header("Content-Type", "application/timestamp-reply")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def start_timestamp_server():
    """Returns the URL and the root certificate in PEM."""
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), TimestampHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    root_text = ROOT.public_bytes(serialization.Encoding.PEM).decode()
    return f"http://127.0.0.1:{server.server_port}", root_text
