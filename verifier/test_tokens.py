"""Checks exhibit_tokens.py with the tokens that OpenSSL made for the tests of `pastnet-anchor`."""

import unittest
from pathlib import Path

from exhibit_encoding import hash_parts
from exhibit_tokens import TOKEN_ERRORS, TokenChecker, parse_element

DATA = Path(__file__).parent.parent / "crates/anchor/tests/data"
IMPRINT = bytes([7] * 32)
VALID_NAMES = {"p256-sha256", "p384-sha1", "p384-sha256", "p384-sha512"}
VALID_NAMES |= {"signer", "intermediate", "known-qualifiers"}
VALID_NAMES |= {"attribute-certificate", "repeated-certificate", "short-policy"}


def read_token(path: Path) -> bytes:
    data = path.read_bytes()
    return data if path.suffix == ".tst" else parse_element(data).list_members()[1].encoding


def create_checker(name: str) -> TokenChecker:
    return TokenChecker((DATA / name).read_bytes())


class TokenTest(unittest.TestCase):
    def test_only_tokens_within_the_profile_are_valid(self) -> None:
        paths, valid_names = sorted(DATA.glob("*/*.ts[tr]")), set()
        for path in paths:
            try:
                create_checker(f"{path.parent.name}/root.pem").verify_token(read_token(path))
            except TOKEN_ERRORS:
                continue
            valid_names.add(path.stem)
        self.assertEqual(valid_names, VALID_NAMES)
        self.assertEqual(len(paths), len(VALID_NAMES) + 10)

    def test_token_is_valid_only_for_its_own_root_and_digest(self) -> None:
        for name, other_name in ("rsa", "ecdsa"), ("ecdsa", "rsa"):
            token, checker = read_token(DATA / f"{name}.tsr"), create_checker(f"{name}-root.pem")
            self.assertEqual(checker.find_token(token, IMPRINT).authority, "CN=test-authority")
            self.assertIsNone(checker.find_token(token, bytes(32)))
            self.assertIsNone(create_checker(f"{other_name}-root.pem").find_token(token, IMPRINT))

    def test_no_changed_byte_gives_other_claims(self) -> None:
        token, checker = read_token(DATA / "rsa.tsr"), create_checker("rsa-root.pem")
        expected = checker.find_token(token, IMPRINT)
        self.assertEqual(expected.time_ms, 1799365013349 + 1000)
        for offset in range(len(token)):
            changed = token[:offset] + bytes([token[offset] ^ 1]) + token[offset + 1 :]
            self.assertIn(checker.find_token(changed, IMPRINT), (None, expected), offset)

    def test_token_of_a_batch_covers_only_its_own_digest(self) -> None:
        checker, digests = create_checker("rsa-root.pem"), [bytes([index] * 32) for index in (0, 1)]
        leaves = [hash_parts(b"\0", digest) for digest in digests]
        token = checker.verify_token(read_token(DATA / "rsa.tsr"))
        checker.verify_token = {
            b"der": token._replace(imprint=hash_parts(b"\1", *leaves))
        }.__getitem__
        encoded = bytes([2, 0, 0, 0, 1, 0, 0, 0, 2, 1]) + leaves[0] + b"der"
        results = [checker.find_token(encoded, digest) is not None for digest in digests]
        self.assertEqual(results, [False, True])
