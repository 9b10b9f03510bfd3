"""Each engine gives the rows of a query, for each snapshot of a seeded history."""

import json
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from engine_rows import ENGINES, SELECTED_ENGINES, Row, normalize_rows

GUIDE = Path(__file__).resolve().parents[2] / "docs/guide/read.md"
ALL_READINGS = "SELECT * FROM readings"
# The first seed passes snapshot 100, which has a Delta checkpoint.
STEP_COUNTS = {1: 103} | dict.fromkeys(range(2, int(os.environ.get("HISTORY_SEEDS", 2)) + 1), 26)


@pytest.fixture(scope="module", params=STEP_COUNTS)
def directory(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory, seed = tmp_path_factory.mktemp("history"), request.param
    command = [os.environ["GENERATE_SNAPSHOTS"], directory, str(seed), str(STEP_COUNTS[seed])]
    subprocess.run(command, check=True)
    return directory


def find_location(directory: Path) -> str:
    return str(next(directory.glob("archive/v1/*/history")))


def list_versions(directory: Path) -> list[int]:
    return sorted(int(path.stem) for path in directory.glob("*.jsonl"))


def load_expected_rows(directory: Path, version: int) -> list[Row]:
    lines = (directory / f"{version}.jsonl").read_text().splitlines()
    return normalize_rows(map(json.loads, lines))


def assert_rows_equal(actual: list[Row], expected: list[Row]) -> None:
    for actual_row, expected_row in zip(actual, expected, strict=False):
        assert actual_row == expected_row
    assert len(actual) == len(expected) > 0


@pytest.mark.parametrize("engine", SELECTED_ENGINES)
def test_each_snapshot_keeps_the_rows_of_its_query(directory: Path, engine: str) -> None:
    last, verdicts = list_versions(directory)[-1], set()
    for version in [0, 9, 22, None]:
        expected = load_expected_rows(directory, last if version is None else version)
        rows = ENGINES[engine](find_location(directory), version, ALL_READINGS)
        assert_rows_equal(normalize_rows(rows), expected)
        verdicts |= {row["verdict"] for row in expected}
    assert verdicts == {"verified", "tainted", "unverifiable", "pending"}
    assert any(row["rating"] and row["value"] for row in expected)


@pytest.mark.parametrize("engine", SELECTED_ENGINES)
def test_a_filter_on_time_skips_no_row(directory: Path, engine: str) -> None:
    start, end = "2027-01-31 23:00:00+00:00", "2027-03-05 00:00:00.777+00:00"
    literals = {
        "clickhouse": "parseDateTime64BestEffort('{}', 3)",
        "polars": "STRPTIME('{}', '%Y-%m-%d %H:%M:%S%.f%:z')",
        "spark": "TIMESTAMP '{}'",
    }
    bounds = [literals.get(engine, "TIMESTAMPTZ '{}'").format(time) for time in (start, end)]
    sql = f"{ALL_READINGS} WHERE timestamp >= {bounds[0]} AND timestamp <= {bounds[1]}"
    start_ms, end_ms = (normalize_rows([{"timestamp": it}])[0]["timestamp"] for it in (start, end))
    expected = load_expected_rows(directory, list_versions(directory)[-1])
    expected = [row for row in expected if start_ms <= row["timestamp"] <= end_ms]
    assert_rows_equal(
        normalize_rows(ENGINES[engine](find_location(directory), None, sql)), expected
    )


@pytest.mark.parametrize("engine", SELECTED_ENGINES)
def test_the_query_of_the_guide_finds_the_sites_above_their_right(
    directory: Path, engine: str
) -> None:
    sql = re.findall(r"```sql\n(SELECT.*?)```", GUIDE.read_text(), re.DOTALL)[0].rstrip(";\n")
    sql = sql.replace("2027-07-01", "2027-02-01").replace("2027-08-01", "2027-03-01")
    location, totals = find_location(directory), dict[str, float]()
    for row in ENGINES["duckdb"](location, 22, "FROM daily_volumes WHERE month(day) = 2"):
        totals[row["site"]] = totals.get(row["site"], 0) + (row["total_m3"] or 0)
    attributes = ENGINES["duckdb"](location, 22, "FROM site_attributes WHERE name = 'right_m3'")
    rights = {row["site"]: float(row["value"]) for row in attributes}
    expected = {site: total for site, total in totals.items() if total > rights[site]}
    actual = {row["site"]: row["july_m3"] for row in ENGINES[engine](location, 22, sql)}
    assert actual == pytest.approx(expected)
    assert 0 < len(expected) < len(totals)


@pytest.mark.parametrize("engine", SELECTED_ENGINES)
def test_a_flipped_bit_in_a_page_is_an_error(directory: Path, engine: str, tmp_path: Path) -> None:
    import pyarrow.parquet

    location = shutil.copytree(find_location(directory), tmp_path / "history")
    for path in location.glob("facts/cell-*/*/*.parquet"):
        column = pyarrow.parquet.read_metadata(path).row_group(0).column(7)
        assert column.path_in_schema == "mantissa"
        content = bytearray(path.read_bytes())
        # The page's checksum takes the last four bytes.
        content[column.data_page_offset + column.total_compressed_size - 6] ^= 4
        path.write_bytes(content)
    # The bit can change a length in the page, and Zstandard then fails before the checksum.
    pattern = r"(?i)zstd|checksum|corrupt|FAILED_READ_FILE|buffer is too small|size is incorrect"
    with pytest.raises(Exception, match=pattern):
        ENGINES[engine](str(location), None, ALL_READINGS)
