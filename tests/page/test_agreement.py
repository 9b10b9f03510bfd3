"""The page and `pastnet-verify` give the same verdict and the same output."""

import json
import os
import random
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from playwright.sync_api import Page

from verifier_page import VERDICTS, Inputs, check_in_page, check_natively

CASES_DIRECTORY = Path(os.environ["CASES_DIRECTORY"])
CASES = json.loads((CASES_DIRECTORY / "cases.json").read_text())
GOLDEN_DIRECTORY = Path(__file__).resolve().parents[2] / "crates/exhibit/tests/golden"
GOLDEN_FINGERPRINT = (GOLDEN_DIRECTORY / "root.txt").read_text().strip()
SHARD_COUNT = 8
MAX_ZIP_BYTES = 64 << 20


def check_agreement(page: Page, inputs: Inputs) -> str:
    """Returns the verdict."""
    result = check_in_page(page, inputs)
    assert result == check_natively(inputs), inputs
    assert page.locator("#report").count() == (result.verdict == "Accepted"), inputs
    return result.verdict


@pytest.mark.parametrize("shard_index", range(SHARD_COUNT))
def test_every_test_exhibit(page: Page, tmp_path: Path, shard_index: int) -> None:
    assert len(CASES) >= SHARD_COUNT
    for case in CASES[shard_index::SHARD_COUNT]:
        exhibit = CASES_DIRECTORY / case["directory"]
        # Some cases have sparse files that are too large to compress.
        if exhibit.is_dir() and all(it.stat().st_size < MAX_ZIP_BYTES for it in exhibit.iterdir()):
            name = str(tmp_path / exhibit.name)
            exhibit = Path(shutil.make_archive(name, "zip", exhibit.parent, exhibit.name))
        files = {it: CASES_DIRECTORY / case[it] for it in ("records", "policy", "log") if case[it]}
        verdict = check_agreement(page, Inputs(exhibit, case["root"], case["site"], files))
        assert verdict == VERDICTS[case["expected_exit_code"]], case


def test_unpacked_exhibit(page: Page, tmp_path: Path) -> None:
    shutil.unpack_archive(GOLDEN_DIRECTORY / "v5-gauge.zip", tmp_path / "parent")
    directory = next(tmp_path.rglob("report.html")).parent
    for exhibit in [directory, tmp_path / "parent", GOLDEN_DIRECTORY / "v1"]:
        assert check_agreement(page, Inputs(exhibit, GOLDEN_FINGERPRINT)) == "Accepted"
    (directory / "readings.csv").unlink()
    assert check_agreement(page, Inputs(directory, GOLDEN_FINGERPRINT)) == VERDICTS[4]


@pytest.mark.parametrize(
    ("certificate", "expected"),
    [("authority-root.pem", "2 verified rows existed by"), ("other-root.pem", "only 0 of 4")],
)
def test_timestamp_tokens(page: Page, certificate: str, expected: str) -> None:
    files = {"timestamp-roots": GOLDEN_DIRECTORY / certificate}
    check_agreement(page, Inputs(GOLDEN_DIRECTORY / "v1", GOLDEN_FINGERPRINT, files=files))
    assert expected in page.inner_text("#findings")


def test_damaged_zip_files(page: Page, tmp_path: Path) -> None:
    original, generator = (GOLDEN_DIRECTORY / "v5-counter.zip").read_bytes(), random.Random(0)
    variants = [b"", b"%PDF-1.7\n", original[:-1], original[: len(original) // 2], original[100:]]
    for _ in range(30):
        # The central directory is at the end.
        index = len(original) - 1 - generator.randrange(generator.choice([1500, len(original)]))
        variants.append(original[:index] + bytes([original[index] ^ 0x80]) + original[index + 1 :])
    verdicts = set()
    for index, content in enumerate(variants):
        exhibit = tmp_path / f"{index}.zip"
        exhibit.write_bytes(content)
        verdicts.add(check_agreement(page, Inputs(exhibit, GOLDEN_FINGERPRINT)))
    assert VERDICTS[4] in verdicts


def test_count_above_32_bits(page: Page, tmp_path: Path) -> None:
    case = next(case for case in CASES if case["directory"] == "counter-with-faults")
    exhibit = shutil.copytree(CASES_DIRECTORY / case["directory"], tmp_path / "exhibit")
    magic = (exhibit / "evidence.bin").read_bytes().splitlines(keepends=True)[0]
    # The sensor, the range and 2^32 excerpts, in a record of a page.
    record = bytes([0, 0, 1, 0x80, 0x80, 0x80, 0x80, 0x10])
    (exhibit / "evidence.bin").write_bytes(magic + bytes([2, 0, 0, 0, len(record)]) + record)
    assert check_agreement(page, Inputs(exhibit, case["root"])) == "Rejected"
    assert "expanded size" in page.inner_text("#conclusion")


def test_demo_exhibit_is_accepted(page: Page, tmp_path: Path) -> None:
    output = subprocess.check_output([os.environ["PASTNET"], "demo"], cwd=tmp_path, text=True)
    [(name, fingerprint)] = re.findall(r"verify (\S+\.zip) --root (\w{64})", output)
    assert check_agreement(page, Inputs(tmp_path / name, fingerprint)) == "Accepted"
    assert "after_compromise" in page.inner_text("#findings")
