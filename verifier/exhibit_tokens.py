"""The timestamp tokens of report-format.md: RFC 3161 over CMS (RFC 5652), with RFC 5816."""

import hashlib
import re
from collections.abc import Iterator
from contextlib import suppress
from datetime import UTC, datetime
from functools import lru_cache
from typing import NamedTuple

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec, padding, rsa
from cryptography.hazmat.primitives.serialization import Encoding
from cryptography.x509.oid import ExtendedKeyUsageOID

from exhibit_encoding import compute_proof_root, require

MAX_TOKEN_BYTES = 64 << 10
MAX_INTERMEDIATE_COUNT = 6
MAX_SIGNATURE_CHECKS = 100
MIN_RSA_BITS = 2048
INTEGER, OCTET_STRING, OID, GENERALIZED_TIME, SEQUENCE, SET, TAGGED = 2, 4, 6, 24, 48, 49, 160
# Object identifiers, as the hexadecimal content of their DER encoding.
SIGNED_DATA, TST_INFO = "2a864886f70d010702", "2a864886f70d0109100104"
CONTENT_TYPE, MESSAGE_DIGEST = "2a864886f70d010903", "2a864886f70d010904"
CERTIFICATE_ID_1, CERTIFICATE_ID_2 = "2a864886f70d010910020c", "2a864886f70d010910022f"
POLICY_QUALIFIERS = "2b06010505070201", "2b06010505070202"
SHA_256, RSA = "608648016503040201", "2a864886f70d010101"
DIGESTS: dict[str, hashes.HashAlgorithm] = {
    SHA_256: hashes.SHA256(),
    "608648016503040202": hashes.SHA384(),
    "608648016503040203": hashes.SHA512(),
}
RSA_SIGNATURES = {"2a864886f70d01010b": 32, "2a864886f70d01010c": 48, "2a864886f70d01010d": 64}
ECDSA_SIGNATURES = {"2a8648ce3d040302": 32, "2a8648ce3d040303": 48, "2a8648ce3d040304": 64}
UNDERSTOOD_EXTENSIONS = (
    x509.BasicConstraints,
    x509.KeyUsage,
    x509.ExtendedKeyUsage,
    x509.SubjectAlternativeName,
    x509.CRLDistributionPoints,
    x509.CertificatePolicies,
)
TOKEN_ERRORS = (
    ValueError,
    LookupError,
    TypeError,
    InvalidSignature,
    UnsupportedAlgorithm,
    x509.InvalidVersion,
    x509.ExtensionNotFound,
    x509.DuplicateExtension,
    x509.UnsupportedGeneralNameType,
)


class Element(NamedTuple):
    tag: int
    content: bytes
    encoding: bytes

    def get_content(self, tag: int) -> bytes:
        require(self.tag == tag, f"a DER element has the tag {self.tag}; expected {tag}")
        return self.content

    def list_members(self, tag: int = SEQUENCE) -> list["Element"]:
        return list(parse_elements(self.get_content(tag)))

    def get_oid(self) -> str:
        return self.get_content(OID).hex()

    def get_algorithm(self) -> str:
        return self.list_members()[0].get_oid()


class Token(NamedTuple):
    imprint: bytes
    time_ms: int  # Includes the accuracy.
    authority: str


def parse_elements(data: bytes) -> Iterator[Element]:
    offset = 0
    while offset < len(data):
        tag, length, start = data[offset], data[offset + 1], offset + 2
        if length > 127:
            length_bytes = data[start : start + length - 128]
            start, length = start + length - 128, int.from_bytes(length_bytes)
            require(length > 127 and length_bytes[0], "a DER length is not in its shortest form")
        require(tag & 31 != 31 and start + length <= len(data), "a DER element is malformed")
        yield Element(tag, data[start : start + length], data[offset : start + length])
        offset = start + length


def parse_element(data: bytes) -> Element:
    (element,) = parse_elements(data)
    return element


def parse_token_info(data: bytes) -> tuple[bytes, datetime, int]:
    """Returns the imprint and genTime of a TSTInfo, and the latest time that it allows."""
    version, _, imprint, _, time, *others = parse_element(data).list_members()
    algorithm, digest = imprint.list_members()
    require(version.get_content(INTEGER) == b"\1", "the TSTInfo has an unknown version")
    require(algorithm.get_algorithm() == SHA_256, "the imprint is not SHA-256")
    match = re.fullmatch(rb"(\d{14})(?:\.(\d+))?Z", time.get_content(GENERALIZED_TIME))
    if match is None:
        raise ValueError("genTime is malformed")
    generated = datetime.strptime(match[1].decode(), "%Y%m%d%H%M%S").replace(tzinfo=UTC)
    fraction = match[2] or b"0"
    microseconds = -(-int(fraction) * 10**6 // 10 ** len(fraction))
    for part in others[0].list_members() if others and others[0].tag == SEQUENCE else []:
        microseconds += int.from_bytes(part.content) * {INTEGER: 10**6, 128: 1000, 129: 1}[part.tag]
    time_ms = int(generated.timestamp()) * 1000 - (-microseconds // 1000)
    return digest.get_content(OCTET_STRING), generated, time_ms


def has_certificate_id(attributes: dict[str, Element], certificate: x509.Certificate) -> bool:
    """Returns whether there is an ESSCertID or ESSCertIDv2, and each identifies certificate."""
    results = []
    for oid, name in (CERTIFICATE_ID_1, "sha1"), (CERTIFICATE_ID_2, "sha256"):
        if oid in attributes:
            members = attributes[oid].list_members()[0].list_members()[0].list_members()
            if oid == CERTIFICATE_ID_2 and members[0].tag == SEQUENCE:
                name = DIGESTS[members.pop(0).get_algorithm()].name
            expected = hashlib.new(name, certificate.public_bytes(Encoding.DER)).digest()
            results.append(members[0].get_content(OCTET_STRING) == expected)
    return bool(results) and all(results)


def verify_signer(signer: Element, info: bytes, candidates: list[x509.Certificate]) -> int:
    """Checks a SignerInfo over the TSTInfo info. Returns the index of its certificate."""
    _, _, digest_algorithm, signed, algorithm, signature, *_ = signer.list_members()
    digest, attributes = DIGESTS[digest_algorithm.get_algorithm()], {}
    for attribute in signed.list_members(TAGGED):
        oid, values = attribute.list_members()
        require(oid.get_oid() not in attributes, "a signed attribute occurs twice")
        (attributes[oid.get_oid()],) = values.list_members(SET)
    require(attributes[CONTENT_TYPE].get_oid() == TST_INFO, "the signed content is no TSTInfo")
    stated_digest = attributes[MESSAGE_DIGEST].get_content(OCTET_STRING)
    require(stated_digest == hashlib.new(digest.name, info).digest(), "the TSTInfo is altered")
    indices = [i for i, item in enumerate(candidates) if has_certificate_id(attributes, item)]
    require(indices, "no ESSCertID identifies an enclosed certificate")
    key, oid_hex = candidates[indices[0]].public_key(), algorithm.get_algorithm()
    arguments = signature.get_content(OCTET_STRING), bytes([SET]) + signed.encoding[1:]
    if isinstance(key, rsa.RSAPublicKey) and key.key_size >= MIN_RSA_BITS:
        is_matching = oid_hex == RSA or RSA_SIGNATURES[oid_hex] == digest.digest_size
        key.verify(*arguments, padding.PKCS1v15(), digest)
    elif isinstance(key, ec.EllipticCurvePublicKey) and key.curve.key_size in (256, 384):
        is_matching = ECDSA_SIGNATURES[oid_hex] == digest.digest_size
        key.verify(*arguments, ec.ECDSA(digest))
    else:
        is_matching = False
    require(is_matching, f"the signature algorithm {oid_hex} or its key is not supported")
    return indices[0]


def check_policies(policies: x509.CertificatePolicies) -> None:
    """Raises ValueError unless there is a policy, and all qualifiers are CPS or user notices."""
    require(len(policies), "a critical certificatePolicies is empty")
    for policy in parse_element(policies.public_bytes()).list_members():
        for qualifiers in policy.list_members()[1:]:
            kinds = {item.list_members()[0].get_oid() for item in qualifiers.list_members()}
            require(kinds.issubset(POLICY_QUALIFIERS), "a policy qualifier is unknown")


def check_certificate(certificate: x509.Certificate, time: datetime, depth: int) -> None:
    """Checks a certificate with depth others below it in the chain, apart from its signature."""
    is_current = certificate.not_valid_before_utc <= time <= certificate.not_valid_after_utc
    require(is_current, "a certificate is not valid at the token's time")
    require(certificate.signature_hash_algorithm in DIGESTS.values(), "a digest is not supported")
    is_authority, has_usage = False, depth > 0
    for extension in certificate.extensions:
        value = extension.value
        is_understood = isinstance(value, UNDERSTOOD_EXTENSIONS) or not extension.critical
        require(is_understood, f"the critical extension {extension.oid} is not supported")
        if isinstance(value, x509.BasicConstraints):
            is_authority = value.ca
            require(value.path_length is None or depth <= value.path_length + 1, "a long chain")
        elif isinstance(value, x509.KeyUsage):
            may_sign = value.digital_signature or value.content_commitment
            require(value.key_cert_sign if depth else may_sign, "a key usage permits no signature")
        elif isinstance(value, x509.ExtendedKeyUsage):
            is_exclusive = extension.critical and len(value) == 1
            has_usage = ExtendedKeyUsageOID.TIME_STAMPING in value and (depth > 0 or is_exclusive)
        elif isinstance(value, x509.CertificatePolicies) and extension.critical:
            check_policies(value)
        elif isinstance(value, x509.NameConstraints):
            raise ValueError("name constraints are not supported")
    require(has_usage, "a certificate is not for timeStamping")
    require(is_authority == (depth > 0), "a certificate has the wrong basic constraints")


class TokenChecker:
    """Checks tokens against the root certificates in pem."""

    def __init__(self, pem: bytes) -> None:
        self.roots = x509.load_pem_x509_certificates(pem)
        self.verify_token = lru_cache(maxsize=256)(self.compute_token)

    def check_chain(
        self, signer: x509.Certificate, others: list[x509.Certificate], time: datetime
    ) -> None:
        """Searches breadth first, so each certificate is reached by its shortest chain."""
        check_certificate(signer, time, 0)
        pending, unused, check_count = [(signer, 0)], list(others), 0
        for certificate, depth in pending:
            for issuer in self.roots + unused * (depth < MAX_INTERMEDIATE_COUNT):
                if issuer.subject != certificate.issuer:
                    continue
                check_count += 1
                require(check_count <= MAX_SIGNATURE_CHECKS, "there are too many possible chains")
                with suppress(*TOKEN_ERRORS):
                    certificate.verify_directly_issued_by(issuer)
                    if issuer in self.roots:
                        return
                    check_certificate(issuer, time, depth + 1)
                    unused.remove(issuer)
                    pending.append((issuer, depth + 1))
        raise ValueError("the signer's certificate has no chain to a given root")

    def compute_token(self, der: bytes) -> Token:
        """Returns what the TimeStampToken der proves, or raises one of TOKEN_ERRORS."""
        require(len(der) <= MAX_TOKEN_BYTES, f"a token exceeds {MAX_TOKEN_BYTES} bytes")
        content_type, content = parse_element(der).list_members()
        require(content_type.get_oid() == SIGNED_DATA, "a token is no SignedData")
        signed_data = parse_element(content.get_content(TAGGED))
        _, _, encapsulated, certificate_set, *_, signers = signed_data.list_members()
        info_type, wrapped = encapsulated.list_members()
        require(info_type.get_oid() == TST_INFO, "a token holds no TSTInfo")
        info = parse_element(wrapped.get_content(TAGGED)).get_content(OCTET_STRING)
        certificates = []
        for item in certificate_set.list_members(TAGGED):
            with suppress(*TOKEN_ERRORS):  # An unused one can have any form.
                certificates.append(x509.load_der_x509_certificate(item.encoding))
        (signer_info,) = signers.list_members(SET)
        signer = certificates.pop(verify_signer(signer_info, info, certificates))
        imprint, generated, time_ms = parse_token_info(info)
        self.check_chain(signer, certificates, generated)
        return Token(imprint, time_ms, signer.subject.rfc4514_string())

    def find_token(self, encoded: bytes, digest: bytes) -> Token | None:
        """Returns the token of an excerpt, if it is valid and covers the statement's digest."""
        with suppress(*TOKEN_ERRORS):
            if encoded[0] == 2:
                index, count = int.from_bytes(encoded[1:5]), int.from_bytes(encoded[5:9])
                end = 10 + 32 * encoded[9]
                digest = compute_proof_root(digest, index, count, encoded[10:end])
                encoded = encoded[end:]
            token = self.verify_token(encoded)
            return token if token.imprint == digest else None
        return None
