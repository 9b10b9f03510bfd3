"""Third-party clients get the same rows as `pastnet query`."""

import io
import json
import os
import re
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from urllib.request import urlretrieve

import duckdb
import frost_sta_client
import pandas
import pyarrow.parquet
import pytest
import requests

from cluster import SAMPLE_FILE, Cluster, create_cluster, wait_until

PROOF_EXPIRY_S = 5
MANUAL = (Path(__file__).resolve().parents[2] / "docs/spec/api.md").read_text()


@dataclass
class Basin:
    cluster: Cluster
    url: str
    expected: pandas.DataFrame
    """The rows of sensor-0: real discharge with missing values, the last 1,000 or more tainted."""


@pytest.fixture(scope="module")
def basin(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Basin]:
    arguments = [
        "--stations",
        "7",
        "--sensors",
        "5",
        "--sample-period",
        "1s",
        "--seal-interval",
        "5s",
    ]
    with create_cluster(tmp_path_factory.mktemp("clients"), *arguments) as cluster:
        cluster.run_command("up")
        cluster.run_command("fleet", "--duration", "3s")
        cluster.wait_until_verified("--all")
        cluster.run_command(
            "replay", str(SAMPLE_FILE), "--sensor", "sensor-0", "--column", "02_00060"
        )
        # Sealing fixes `received_at`, which later testimony could lower between two reads.
        wait_until(
            "the readings are sealed",
            lambda: cluster.get_status()["cells"][0]["unsealed_readings"] < 100,
        )
        compromise_time = cluster.query_rows("--sensor", "sensor-0")[-1000]["timestamp"]
        cluster.run_command(
            "declare",
            "--sensor",
            "sensor-0",
            "--at",
            compromise_time,
            "--reason",
            "opened",
            "--yes",
        )
        expected = pandas.read_csv(
            io.StringIO(cluster.run_command("query", "--sensor", "sensor-0"))
        )
        assert len(expected) > 6871 and expected["value"].isna().sum() == 272
        assert (expected["verdict"] == "tainted").sum() >= 1000
        cluster.wait_for_new_proofs(PROOF_EXPIRY_S)
        yield Basin(cluster, cluster.get_status()["gateway_url"], expected)


def assert_same_rows(actual: pandas.DataFrame, expected: pandas.DataFrame) -> None:
    def normalize_types(frame: pandas.DataFrame) -> pandas.DataFrame:
        times = {
            name: pandas.to_datetime(frame[name], utc=True).dt.as_unit("ms")
            for name in ["timestamp", "received_at"]
        }
        texts = {
            name: frame[name].astype(object).fillna("").astype(str)
            for name in ["unit", "reason", "qualifier", "rating"]
        }
        frame = frame.assign(**times, **texts).drop(columns="exact_value", errors="ignore")
        return frame.astype({"value": float, "claimed_value": float}).reset_index(drop=True)

    pandas.testing.assert_frame_equal(
        normalize_types(actual), normalize_types(expected), check_dtype=False, check_exact=True
    )


def test_pandas_reads_every_format(basin: Basin) -> None:
    url = f"{basin.url}/api/v1/readings?sensor=sensor-0"
    pandas.testing.assert_frame_equal(pandas.read_csv(url), basin.expected)
    parquet = pandas.read_parquet(f"{url}&format=parquet")
    assert_same_rows(parquet, basin.expected)
    pandas.testing.assert_series_equal(parquet["value"] * 0.5, basin.expected["value"] * 0.5)
    assert_same_rows(
        pandas.read_json(f"{url}&format=jsonl", lines=True, precise_float=True), basin.expected
    )


def test_summaries_equal_those_that_pandas_computes(basin: Basin) -> None:
    for verdicts in [["verified"], ["verified", "tainted"]]:
        parameter = f"&verdict={','.join(verdicts)}" if len(verdicts) > 1 else ""
        summary = pandas.read_csv(
            f"{basin.url}/api/v1/summaries?site=site-0&interval=36500d{parameter}"
        ).iloc[0]
        rows = basin.expected[basin.expected["verdict"].isin(verdicts)].dropna(subset="value")
        values, times = rows["value"], pandas.to_datetime(rows["timestamp"])
        weights = (times.shift(-1) - times).dt.total_seconds().clip(1e-9, 1).ffill()
        mean = (values * weights).sum() / weights.sum()
        expected = [values.count(), values.min(), mean, values.max(), 272]
        assert list(summary[["count", "min", "mean", "max", "missing_count"]]) == pytest.approx(
            expected, nan_ok=True
        )


def test_duckdb_reads_the_daily_export_and_csv(basin: Basin, tmp_path: Path) -> None:
    expected = pandas.read_csv(io.StringIO(basin.cluster.run_command("query", "--all")))
    for day in expected["timestamp"].str[:10].unique():
        path, _ = urlretrieve(f"{basin.url}/api/v1/export?day={day}", tmp_path / f"{day}.parquet")
        assert (
            pyarrow.parquet.read_metadata(path).metadata[b"pastnet.as_of"].decode()
            > expected["timestamp"].max()
        )
    urlretrieve(f"{basin.url}/api/v1/readings?variable=value", tmp_path / "readings.csv")
    with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
        for pattern in ["*.parquet", "readings.csv"]:
            actual = connection.sql(
                f"SELECT * FROM '{tmp_path / pattern}' ORDER BY sensor, index"
            ).df()
            assert_same_rows(actual, expected.sort_values(["sensor", "index"]))


def test_frost_client_pages_through_all_observations(basin: Basin) -> None:
    service = frost_sta_client.SensorThingsService(f"{basin.url}/sta/v1.1")
    things = service.things().query().expand("Locations").top(2).list()
    assert [thing.id for thing in things] == [f"site-{number}" for number in range(5)]
    (datastream,) = service.things().find("site-0").get_datastreams().query().list()
    verified = datastream.get_observations().query().top(1).count().list()
    assert verified.count == (basin.expected["verdict"] == "verified").sum()
    every_verdict = datastream.get_observations().query().filter("parameters/verdict ne null")
    observations = every_verdict.top(1000).count().list()
    assert len(observations.entities) == 1000 and observations.count == len(basin.expected)
    actual = pandas.DataFrame(
        {
            "timestamp": observation.phenomenon_time,
            "value": observation.result,
            **observation.parameters,
            "qualifier": float("nan"),
            "corrected_value": observation.result,
            "rating": float("nan"),
            **(observation.result_quality or {}),
        }
        for observation in observations
    )
    actual = actual.assign(site="site-0", sensor="sensor-0", variable="value", unit="")
    assert_same_rows(actual[list(basin.expected.columns)], basin.expected)
    tainted = (
        datastream.get_observations()
        .query()
        .filter("parameters/verdict eq 'tainted'")
        .top(700)
        .list()
    )
    assert len(list(tainted)) == (basin.expected["verdict"] == "tainted").sum()


@pytest.fixture(scope="module")
def gauges(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Two sites whose ids are equal as numbers, each with two variables."""
    directory = tmp_path_factory.mktemp("gauges")
    (directory / "sensors.csv").write_text(
        "id,site,latitude,longitude,variables,units\n"
        "1,03287500,38.2,-84.9,stage;temperature,m;degC\n"
        "2,3287500,38.4,-84.7,stage;temperature,m;degC\n"
    )
    arguments = ["--stations", "7", "--sensors-file", "sensors.csv", "--sample-period", "1s"]
    with create_cluster(directory, *arguments) as cluster:
        cluster.write_gateway_file("gateway.toml", 'cors_origins = ["https://maps.example"]')
        cluster.run_command("up")
        cluster.run_command("fleet", "--duration", "3s")
        cluster.wait_until_verified("--all")
        cluster.wait_for_new_proofs(PROOF_EXPIRY_S)
        yield cluster


def test_the_examples_of_the_manual_keep_sites_and_variables_apart(
    gauges: Cluster, tmp_path: Path
) -> None:
    variables = {"url": gauges.get_status()["gateway_url"]}
    exec(re.findall(r"```python\n(.*?)```", MANUAL, re.DOTALL)[0], variables)
    assert list(variables["rows"]["site"].unique()) == ["03287500", "3287500"]
    day = gauges.query_rows("--all")[0]["timestamp"][:10]
    urlretrieve(f"{variables['url']}/api/v1/export?day={day}", tmp_path / "readings-0.parquet")
    query = re.findall(r'duckdb -c "(.*)"', MANUAL)[0].replace("FROM '", f"FROM '{tmp_path}/")
    assert len(duckdb.sql(query).fetchall()) == 4


def test_qgis_loads_map_layers_and_expansions(gauges: Cluster) -> None:
    script = Path(__file__).with_name("qgis_layers.py")
    result = subprocess.run(
        [os.environ["QGIS_PYTHON"], script, gauges.get_status()["gateway_url"]],
        env={**os.environ, "QT_QPA_PLATFORM": "offscreen"},
        capture_output=True,
        text=True,
        check=True,
    )
    row_count = len(gauges.query_rows("--all"))
    assert json.loads(result.stdout) == {
        "locations": [[-84.9, 38.2], [-84.7, 38.4]],
        "locations_in_box": 1,
        "features_of_interest": 2,
        "locations_with_observations": row_count,
        "observations_with_things": row_count,
        "geojson": ["03287500", "3287500"],
    }


def test_ids_need_no_single_quotes(gauges: Cluster) -> None:
    root = f"{gauges.get_status()['gateway_url']}/sta/v1.1"
    for path in [
        "Things(03287500)/Datastreams",
        'Things("03287500")/Datastreams',
        "Sensors(1)/Datastreams",
        "Datastreams?$filter=Thing/id eq 03287500",
    ]:
        ids = [item["@iot.id"] for item in requests.get(f"{root}/{path}").json()["value"]]
        assert ids == ["1:0", "1:1"], path
    assert requests.get(f"{root}/Datastreams(1:0)/Observations").json()["value"]


def test_only_the_configured_origin_may_read_responses(gauges: Cluster) -> None:
    url = f"{gauges.get_status()['gateway_url']}/api/v1/latest"
    for origin, expected in [("https://maps.example",) * 2, ("https://other.example", None)]:
        headers = {"Origin": origin, "Access-Control-Request-Method": "GET"}
        for response in requests.get(url, headers=headers), requests.options(url, headers=headers):
            assert response.ok and response.headers.get("Access-Control-Allow-Origin") == expected


def test_schemathesis_finds_no_server_error_or_schema_violation(
    basin: Basin, tmp_path: Path
) -> None:
    checks = "not_a_server_error,status_code_conformance,"
    checks += "content_type_conformance,response_schema_conformance"
    options = ["--checks", checks, "--max-examples", "60", "--phases", "examples,coverage,fuzzing"]
    # A generated token would get 401 before it reaches any handler.
    options += ["--generation-with-security-parameters", "false"]
    subprocess.run(
        ["schemathesis", "run", f"{basin.url}/openapi.json", *options], cwd=tmp_path, check=True
    )
