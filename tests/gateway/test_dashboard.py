"""Uses the dashboard in headless Chromium, on one real cluster. The tests run in order."""

import csv
import json
import os
import random
import re
import shlex
import shutil
import signal
import zipfile
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta
from math import sin
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs, urlencode, urlsplit

import pytest
from playwright.sync_api import Download, Page, Route, expect

from browser import check_view, get_point, open_dashboard, spread_fingers
from cluster import Cluster, create_cluster, wait_until

MARKUP_REASON = "<img src=x onerror=alert(1)>"
SENSOR, SITE = "gauge-150", "Río Frío"
# SENSOR has others around it, and so has the station.
SENSOR_POSITION, STATION_POSITION = (44.56, -114.0), (44.4, -114.3)
RECORD_CANVAS_TEXT = """() => {
window.canvasTexts = [];
const { fillText } = CanvasRenderingContext2D.prototype;
CanvasRenderingContext2D.prototype.fillText = function (text, ...rest) {
  canvasTexts.push(text);
  fillText.call(this, text, ...rest);
};
}"""

HAS_LINE_AT_FRACTION = """(chart, fraction) => {
const canvas = chart.querySelector("canvas");
const area = chart.querySelector(".u-over").getBoundingClientRect();
const x = area.left - canvas.getBoundingClientRect().left + fraction * area.width;
const { data } = canvas.getContext("2d").getImageData(Math.round(x), 0, 1, canvas.height);
// Everything but a line is grey.
return data.some((red, index) => index % 4 === 0 && data[index + 1] - red > 40);
}"""
STUB_START_MS = 1_600_000_000_000
STUB_RANGE = {"from": "2020-09-13T12:26:40Z", "to": "2020-09-13T12:26:50Z"}


def write_tables(directory: Path) -> None:
    """Writes sensors along a river with tributaries."""
    generator = random.Random(1)
    positions = [
        (44.5 + 0.16 * sin(step / 16) + (step % 3) * 0.1 * sin(step / 37), -114 + step / 250)
        for step in range(-150, 151)
    ]
    positions = [(latitude + generator.gauss(0, 0.012), east) for latitude, east in positions]
    stations = [STATION_POSITION] + [(north + 0.03, east) for north, east in positions[31::21]]
    for index, (latitude, longitude) in [(150, SENSOR_POSITION), (100, STATION_POSITION)]:
        for offset in range(-2, 3):
            positions[index + offset] = (latitude, longitude + offset / 120)
    sites = {150: SITE, 15: "gauge-15 weir"}
    tables = {
        "stations.csv": ["id,latitude,longitude"]
        + [f"relay-{index},{north},{east}" for index, (north, east) in enumerate(stations)],
        "sensors.csv": ["id,site,latitude,longitude,variables,units,right"]
        + [
            f"gauge-{index},{sites.get(index, f'reach-{index}')},{north},{east},flow;stage,cfs;ft"
            f",WR-{7000 + index}"
            for index, (north, east) in enumerate(positions)
        ],
        "spare.csv": [
            "id,site,latitude,longitude,variables,units",
            "spare,=1+1,44.3,-114,flow,cfs",
        ],
    }
    for name, lines in tables.items():
        (directory / name).write_text("\n".join(lines))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp("dashboard")
    write_tables(directory)
    tables = ["--stations-file", "stations.csv", "--sensors-file", "sensors.csv"]
    with create_cluster(directory, *tables, "--sample-period", "500ms") as cluster:
        cluster.run_command("up")
        for duration in ["12s", "24s"]:
            cluster.run_command("fleet", "--duration", duration)
            cluster.wait_until_verified("--sensor", SENSOR)
        yield cluster


@pytest.fixture(scope="module")
def url(cluster: Cluster) -> str:
    return cluster.get_status()["gateway_url"]


@pytest.fixture(scope="module")
def rows(cluster: Cluster) -> list[Any]:
    return cluster.query_rows("--sensor", SENSOR, "--variable", "flow")


def format_fragment(rows: list[Any], **subject: str) -> str:
    """Returns the fragment for `subject` over the time of `rows`."""
    end = datetime.fromisoformat(rows[-1]["timestamp"]) + timedelta(seconds=1)
    return urlencode({**subject, "from": rows[0]["timestamp"], "to": end.isoformat()})


def get_parameters(page: Page) -> dict[str, list[str]]:
    return parse_qs(urlsplit(page.evaluate("location.href")).fragment)


def declare(cluster: Cluster, time: str, reason: str, *subjects: str) -> str:
    arguments = ["--at", time, "--reason", reason, "--yes"]
    return cluster.run_command("declare", *subjects, *arguments).split()[-1]


def download_file(page: Page, label: str) -> Download:
    with page.expect_download() as download:
        page.get_by_role("button", name=label).click()
    return download.value


def search_for(page: Page, text: str) -> None:
    page.get_by_role("combobox", name="Search").fill(text)
    page.keyboard.press("Enter")


def edit_responses(page: Page, path: str, edit: Callable[[Any, str], None]) -> None:
    """Calls `edit` with the body and the URL of each later response of the endpoint `path`."""

    def handle_route(route: Route) -> None:
        body = route.fetch().json()
        edit(body, route.request.url)
        route.fulfill(body=json.dumps(body))

    page.route(f"**/{path}?*", handle_route)


def create_point(offset_s: int, value: str, unit: str, verdict: str = "verified") -> dict[str, Any]:
    """Returns a plot's point at `offset_s` in STUB_RANGE."""
    return dict.fromkeys(["claimed_value", "qualifier", "rating"]) | {
        "index": offset_s,
        "timestamp_ms": STUB_START_MS + offset_s * 1000,
        "value": value,
        "corrected_value": value,
        "unit": unit,
        "verdict": verdict,
    }


def test_map_to_sensor_to_tainted_reading_to_exhibit(
    cluster: Cluster, url: str, rows: list[Any]
) -> None:
    mistake = declare(cluster, "now", "Cable cut", "--sensor", "gauge-41")
    cluster.run_command("withdraw", mistake, "--reason", "Rodent damage; the lid was shut", "--yes")
    fragment = format_fragment(rows, map="{},{},9".format(*SENSOR_POSITION))
    with open_dashboard(url, fragment) as page:
        expect(page.locator("#map h2")).to_contain_text("301 sensors, 14 stations")
        expect(page.locator("#health h2")).to_contain_text("healthy")
        fingerprint = cluster.get_status()["root_fingerprint"]
        expect(page.locator("footer")).to_contain_text(fingerprint)
        check_view(page, "healthy")
        title, legend = page.locator("#series .title"), page.locator(".plot .legend")
        page.mouse.click(*get_point(page, ".map"))
        expect(title).to_have_text(SENSOR)
        expect(legend).to_contain_text(f"{len(rows)} verified")

        reason = "Enclosure found open on a site visit"
        declaration = declare(cluster, rows[-20]["timestamp"], reason, "--sensor", SENSOR)
        all_rows = cluster.query_rows("--sensor", SENSOR)
        tainted_count = sum(row["verdict"] == "tainted" for row in all_rows)
        expect(legend).to_contain_text(f"{tainted_count // 2} tainted")
        expect(page.locator("#declarations")).to_contain_text(
            re.compile(f"{reason}.*{declaration}")
        )

        # The map refreshes on its own timer. Its list starts with the topmost marker.
        expect(page.locator("#map li").first).to_have_text(f"{SENSOR} sensor, declared compromised")

        # The edge of the red dot lies over the centre of a neighbour.
        page.goto(f"{url}#{fragment}&sensor=gauge-7")
        expect(title).to_have_text("gauge-7")
        x, y = get_point(page, ".map")
        page.mouse.click(x + 3, y)
        expect(title).to_have_text(SENSOR)

        page.mouse.move(*get_point(page, ".u-over", 0.9))
        expect(page.locator(".readout")).to_contain_text(re.compile(r"\d cfs at .* UTC tainted"))
        page.mouse.click(*get_point(page, ".u-over", 0.9))
        expect(page.locator(".explanation")).to_contain_text("declared compromised")
        expect(page.locator("#reading")).to_contain_text(re.compile(r"Clock bound± [\d.]+ m?s"))
        assert page.locator("#reading tr").count() > 5
        check_view(page, "dashboard")

        exhibit = cluster.directory / "exhibit.zip"
        download_file(page, "Download exhibit").save_as(exhibit)
        cluster.run_command("verify", str(exhibit), "--root", fingerprint)
        text = zipfile.ZipFile(exhibit).read("exhibit/readings.csv").decode()
        verdicts = [row["verdict"] for row in csv.DictReader(text.splitlines())]
        assert (len(verdicts), verdicts.count("tainted")) == (len(all_rows), tainted_count)

        page.mouse.move(*get_point(page, ".u-over", 0.02))
        page.mouse.down()
        page.mouse.move(*get_point(page, ".u-over", 0.2), steps=4)
        page.mouse.up()
        expect(legend).to_contain_text("pending 0 tainted")


def test_click_on_a_station_does_not_hit_the_sensors_beneath(url: str) -> None:
    with open_dashboard(url, "map={},{},9".format(*STATION_POSITION)) as page:
        expect(page.locator("#map .legend")).to_contain_text("14 stations healthy")
        x, y = get_point(page, ".map")
        page.mouse.click(x + 3, y)
        expect(page.locator("#panel h2").first).to_contain_text("relay-0 serving")
        page.locator("#panel").get_by_role("button", name="show all").click()
        expect(page.locator("#panel").get_by_role("link", name="gauge-100")).to_be_visible()
        page.get_by_role("link", name=re.compile("^cell-")).click()
        expect(page.locator("#panel")).to_contain_text("7 of 7 stations serve")
        check_view(page, "cell")


def test_search_opens_the_exact_match_of_the_present_text(url: str) -> None:
    with open_dashboard(url) as page:
        title = page.locator("#panel .title")
        for text, expected in [
            ("gauge-15", "gauge-15"),
            ("RIO FRIO", SITE),
            ("relay-1", "relay-1"),
            ("wr-7033", "gauge-33"),
        ]:
            page.get_by_role("combobox", name="Search").fill("gauge-2")
            search_for(page, text)
            expect(title).to_have_text(expected)
        page.get_by_role("combobox", name="Search").fill("reach-29")
        page.keyboard.press("ArrowDown")
        check_view(page, "search")
        page.keyboard.press("Enter")
        expect(title).to_have_text("reach-290")


def test_map_follows_search_back_and_a_pasted_url(url: str) -> None:
    def expect_at_centre(expected: str) -> None:
        def is_hovered() -> bool:
            x, y = get_point(page, ".map")
            page.mouse.move(x + 1, y)
            page.mouse.move(x, y)
            return page.locator(".tooltip").inner_text().startswith(expected)

        wait_until(f"{expected} is at the centre", is_hovered)

    with open_dashboard(url, "map={},{},9".format(*STATION_POSITION)) as page:
        expect_at_centre("relay-0:")
        search_for(page, "gauge-280")
        expect_at_centre("gauge-280 at")
        page.go_back()
        expect_at_centre("relay-0:")
        page.goto(url + "#map={},{},12".format(*SENSOR_POSITION))
        expect_at_centre(f"{SENSOR} at")


def test_download_is_of_the_present_sensor_and_variable(url: str) -> None:
    with open_dashboard(url) as page:
        held_routes: list[Route] = []
        page.route("**/sensors/gauge-1?*", lambda route: held_routes.append(route))
        search_for(page, "gauge-1")
        expect(page.locator("#series .title")).to_have_text("gauge-1")
        search_for(page, "gauge-2")
        page.get_by_label("Variable").select_option("stage")
        expect(page.locator(".chart")).to_have_attribute("aria-label", re.compile("^stage"))
        download = download_file(page, "Download CSV")
        assert re.fullmatch(r"gauge-2_stage_20.*Z_20.*Z\.csv", download.suggested_filename)
        file_rows = csv.DictReader(download.path().read_text().splitlines())
        assert {(row["sensor"], row["variable"]) for row in file_rows} == {("gauge-2", "stage")}

        page.route("**/readings?*", lambda route: route.abort())
        page.get_by_role("button", name="Download CSV").click()
        expect(page.get_by_role("alert")).to_contain_text("The download failed")

        page.goto(f"{url}#sensor=absent")
        expect(page.get_by_role("alert")).to_contain_text("absent")
        assert page.get_by_role("button", name="Download CSV").count() == 0


def test_plot_has_the_whole_range_and_distinct_ticks(
    cluster: Cluster, url: str, rows: list[Any]
) -> None:
    def scale_values(plot: Any, _url: str) -> None:  # noqa: ANN401
        for index, point in enumerate(plot["points"]):
            point["value"] = point["corrected_value"] = ["0.0009", "0.0015"][index % 2]

    last_time = datetime.fromisoformat(rows[-1]["timestamp"])
    outage_time = last_time + timedelta(seconds=5)
    wait_until("the outage has begun", lambda: datetime.now(last_time.tzinfo) > outage_time)
    declare(cluster, outage_time.isoformat(), "Found missing", "--sensor", "gauge-8")
    with open_dashboard(url) as page:
        page.evaluate(RECORD_CANVAS_TEXT)
        edit_responses(page, "plot", scale_values)
        page.clock.set_system_time(last_time + timedelta(minutes=10))
        search_for(page, "gauge-8")
        page.wait_for_function("() => canvasTexts.includes('compromised')")
        assert {"0.0010", "0.0012", "0.0014"} <= set(page.evaluate("canvasTexts"))
        description = page.locator(".chart").get_attribute("aria-label") or ""
        ends = re.fullmatch(
            r"flow from .* to (.{16}).*\. The last gap .* to (.{16}).*", description
        )
        assert ends and ends[1] == ends[2]
        page.unroute_all(behavior="ignoreErrors")


def test_line_breaks_while_the_sensor_has_another_unit(url: str) -> None:
    units = ["l/s"] * 4 + ["cfs"] * 2 + ["l/s"] * 4
    points = [create_point(offset_s, "18", unit) for offset_s, unit in enumerate(units)]
    with open_dashboard(url) as page:
        edit_responses(page, "plot", lambda plot, _: plot.update(points=points))
        page.goto(f"{url}#{urlencode({'sensor': 'gauge-2', **STUB_RANGE})}")
        chart = page.locator(".chart").first
        wait_until("the line is drawn", lambda: chart.evaluate(HAS_LINE_AT_FRACTION, 0.15))
        assert not chart.evaluate(HAS_LINE_AT_FRACTION, 0.45)
        page.unroute_all(behavior="ignoreErrors")


def test_download_ends_at_the_shown_time_after_a_field_had_the_focus(url: str) -> None:
    with open_dashboard(url, "sensor=gauge-2&range=1+h") as page:
        field = page.get_by_label("To", exact=True)
        field.focus()
        field.blur()
        end = (datetime.now(UTC) + timedelta(minutes=10)).replace(second=1, microsecond=0)
        page.clock.set_fixed_time(end)
        expect(field).to_have_value(f"{end:%Y-%m-%dT%H:%M:%S}")
        name = download_file(page, "Download CSV").suggested_filename
        assert name.endswith(f"_{end:%Y-%m-%dT%H%M%S}Z.csv")


def test_abandoned_start_does_not_return_with_its_range(url: str) -> None:
    fragment = "sensor=gauge-2&from=2020-01-07T00:00:00Z&to=2020-01-08T00:00:00Z&zone=UTC"
    with open_dashboard(url, fragment) as page:
        field = page.get_by_label("From", exact=True)
        field.fill("2020-01-01T00:00")
        page.get_by_text("Zoom out").click()
        expect(field).to_have_value(re.compile("2020-01-06T12:00"))
        page.evaluate("new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)))")
        page.go_back()
        expect(field).to_have_value(re.compile("2020-01-07T00:00"))
        assert "_2020-01-07T000000Z_" in download_file(page, "Download CSV").suggested_filename


def test_download_error_disappears_when_the_range_is_corrected(url: str) -> None:
    with open_dashboard(url, "sensor=gauge-2") as page:
        field = page.get_by_label("From", exact=True)
        field.fill("2090-01-01T00:00")
        page.get_by_role("button", name="Download CSV").click()
        error = page.get_by_text("The download failed")
        expect(error).to_be_visible()
        field.fill("2020-01-01T00:00")
        expect(error).to_have_count(0)


def test_search_says_that_more_match(url: str) -> None:
    with open_dashboard(url) as page:
        page.get_by_role("combobox", name="Search").fill("gauge")
        expect(page.get_by_role("listbox").first).to_contain_text("More match")
        check_view(page, "many-results")


def test_download_error_disappears_when_the_quorum_returns(url: str) -> None:
    with open_dashboard(url, "sensor=gauge-2") as page:
        edit_responses(page, "map", lambda body, _: body["cell_health"][0].update(serving_count=0))
        page.route("**/readings?*", lambda route: route.fulfill(status=503))
        for _ in range(2):
            with page.expect_response("**/map?*"):
                pass
        page.get_by_role("button", name="Download CSV").click()
        expect(page.get_by_role("alert")).to_contain_text("a cell has no quorum")
        page.unroute_all(behavior="ignoreErrors")
        expect(page.get_by_role("alert")).to_have_count(0)


def test_opened_enclosure_has_no_advice_to_withdraw(url: str) -> None:
    declaration = {"id": "gauge-2", "cause": "tamper", "remedy": ["declare"]}
    times = {"suspect_from_ms": STUB_START_MS, "compromised_at_ms": STUB_START_MS + 1000}
    with open_dashboard(url, "sensor=gauge-2") as page:
        edit_responses(
            page, "map", lambda body, _: body.update(cell_declarations=[declaration | times])
        )
        notice = page.locator("#series .notice", has_text="enclosure was opened")
        expect(notice).to_contain_text("pastnet declare")
        assert "withdraw" not in notice.inner_text()
        page.unroute_all(behavior="ignoreErrors")


def test_sites_are_compared_over_a_typed_range_with_totals(
    cluster: Cluster, url: str, rows: list[Any]
) -> None:
    start, end = (rows[index]["timestamp"][:19] for index in (4, -1))
    with open_dashboard(url, "site=reach-3") as page:
        page.set_viewport_size({"width": 1280, "height": 800})
        for label, text in [("From", start), ("To", end)]:
            page.get_by_label(label, exact=True).fill(text.removesuffix(":00"))
        # A download applies the typed range, as Show does.
        name = download_file(page, "Download CSV").suggested_filename
        assert name == f"reach-3_flow_{start}Z_{end}Z.csv".replace(":", "")
        expect(page.locator(".readout")).to_contain_text(f"From {start.replace('T', ' ')} UTC")
        page.get_by_role("combobox", name="Compare").fill("reach-4")
        page.keyboard.press("Enter")
        expect(page.locator(".chart")).to_have_count(2)
        page.get_by_label("Unit of the totals").select_option("m3")
        arguments = ["--variable=flow", "--unit=m3", f"--from={start}Z", f"--to={end}Z"]
        output = cluster.run_command("total", "--site=reach-4", "--format=csv", *arguments)
        expected = next(csv.DictReader(output.splitlines()))["total"]
        expect(page.locator("#totals")).to_contain_text(f"{expected} m3")
        totals = page.get_by_role("group", name="Totals")
        assert totals.evaluate("element => element.scrollWidth <= element.clientWidth")
        check_view(page, "sites")

        page.goto(f"{url}#site=reach-3&zone=America/Boise")
        page.get_by_label("From", exact=True).fill("2026-11-01T01:30")
        page.get_by_role("button", name="Show", exact=True).click()
        expect(page.get_by_role("alert")).to_contain_text("skip or repeat")


def test_refresh_keeps_focus_and_selected_text(url: str) -> None:
    with open_dashboard(url, "sensor=gauge-2") as page:
        page.get_by_text("List what is in view").focus()
        page.keyboard.press("Enter")
        page.keyboard.press("Tab")
        link = page.locator("#map li a").first
        expect(link).to_be_focused()
        page.locator("#declarations li p").first.select_text()
        link.focus()
        selection = page.evaluate("getSelection().toString()")
        for _ in range(2):
            with page.expect_response("**/declarations?*"):
                pass
        expect(link).to_be_focused()
        assert page.evaluate("getSelection().toString()") == selection != ""


def test_phone_shows_the_chosen_sensor_and_zooms_by_touch(url: str, rows: list[Any]) -> None:
    fragment = format_fragment(rows, map="{},{},9".format(*SENSOR_POSITION))
    with open_dashboard(url, fragment, is_phone=True) as page:
        spread_fingers(page, ".map")
        wait_until(
            "the map zooms", lambda: float(get_parameters(page)["map"][0].split(",")[2]) > 10
        )
        page.touchscreen.tap(*get_point(page, ".map"))
        expect(page.locator("#series .title")).to_have_text(SENSOR)
        expect(page.locator("#series .title")).to_be_in_viewport()
        expect(page.locator(".plot .legend")).to_contain_text("verified")
        check_view(page, "phone")
        start = get_parameters(page)["from"]
        spread_fingers(page, ".u-over")
        wait_until("the plot zooms", lambda: get_parameters(page)["from"] > start)


def test_silence_of_every_sensor_is_not_green_and_the_list_is_exact_and_sortable(
    cluster: Cluster, url: str
) -> None:
    with open_dashboard(url, "list=silent") as page:
        expect(page.locator("#health h2 .badge")).to_have_text("sensors silent")
        expect(page.get_by_role("link", name="301 silent sensors")).to_be_visible()
        expect(page.locator("#panel")).to_contain_text("301 sensors.")
        page.get_by_role("link", name="Sensor ▲").click()
        first_row = page.locator("#panel tbody tr").first
        expect(first_row.locator("td").first).to_have_text("gauge-300")
        last_time = cluster.query_rows("--sensor", "gauge-300")[-1]["timestamp"]
        shown_time = first_row.locator("time").get_attribute("datetime") or ""
        # The blocks that close the sensor's windows follow its last reading at once.
        offset = datetime.fromisoformat(shown_time) - datetime.fromisoformat(last_time)
        assert abs(offset) <= timedelta(seconds=1.5)
        check_view(page, "all-silent")


def test_amended_sensor_keeps_its_old_unit_name_and_site(cluster: Cluster, url: str) -> None:
    rows = cluster.query_rows("--sensor", "gauge-60", "--variable", "flow")
    text = "id,site,variables,units\ngauge-60,new weir,flow;level,m3/s;ft\n"
    (cluster.directory / "amended.csv").write_text(text)
    cluster.run_command("add", "--sensors-file=amended.csv", "--update", "--yes")
    with open_dashboard(url, format_fragment(rows, sensor="gauge-60")) as page:
        expect(page.locator(".plot .legend")).to_contain_text(f"{len(rows)} verified")
        page.mouse.move(*get_point(page, ".u-over", 0.9))
        expect(page.locator(".readout")).to_contain_text(re.compile(r"\d cfs at"))
        page.get_by_label("Variable").select_option("stage")
        expect(page.locator(".chart")).to_have_attribute("aria-label", re.compile("^stage"))
        lines = download_file(page, "Download CSV").path().read_text().splitlines()
        assert len(lines) == len(rows) + 1
        page.get_by_role("link", name="reach-60").click()
        expect(page.locator("#series")).to_contain_text("has moved to new weir")
        expect(page.locator(".plot .legend")).to_contain_text(f"{len(rows)} verified")
        page.get_by_role("link", name="new weir").click()
        expect(page.locator(".plot .legend")).to_contain_text(re.compile("^0 verified"))


def test_former_site_is_found_and_its_sensor_is_marked_as_moved(url: str) -> None:
    with open_dashboard(url, "site=reach-60&site=new+weir") as page:
        expect(page.locator(".plot")).to_have_count(2)
        assert page.locator("#series").inner_text().count("has moved to new weir") == 1
        search_for(page, "reach-60")
        expect(page.locator("#series .title")).to_have_text("reach-60")


def test_derived_variable_and_qualifiers_are_marked(cluster: Cluster, url: str) -> None:
    rows = cluster.query_rows("--sensor", "gauge-80", "--variable", "stage")

    def sign_record(from_index: int, to_index: int, *arguments: str) -> str:
        options = ["--site=reach-80", "--variable=stage", "--reason=Survey", "--yes"]
        options += ["--from", rows[from_index]["timestamp"], "--to", rows[to_index]["timestamp"]]
        return cluster.run_command(*arguments, *options).split()[-1]

    formula = ["--coefficient=4", "--exponent=1.522", "--max-stage=400", "--unit=cfs"]
    rating = sign_record(0, -1, "rating", "add", *formula)
    sign_record(5, 10, "annotate", "--exclude")
    sign_record(-21, -1, "annotate", "--offset=0.1")
    sign_record(-21, -1, "annotate", "--flag", MARKUP_REASON)
    row = cluster.query_rows("--sensor", "gauge-80", "--variable", "discharge")[-1]
    with open_dashboard(url, format_fragment(rows, site="reach-80")) as page:
        page.get_by_label("Variable").select_option(label="discharge (derived)")
        adjustments = page.locator(".adjustments")
        expect(adjustments).to_contain_text(f"Derived from stage with 1 rating: {rating}")
        expect(adjustments).to_contain_text(
            f"excluded (5 readings), offset; {MARKUP_REASON} (20 readings)"
        )
        records = page.locator("#series-records li")
        expect(records.filter(has_text="offset 0.1 for stage")).to_contain_text("by operator")
        page.get_by_label("Unit of the totals").select_option("m3")
        expect(page.locator("#totals")).to_contain_text(
            re.compile(r"m3 without annotations.* s excluded")
        )
        page.get_by_text("Latest readings in this range").click()
        page.get_by_role("group", name="Latest readings").get_by_role("link").first.click()
        expect(page.locator("#reading")).to_contain_text(
            f"{row['value']} cfs, corrected to {row['corrected_value']} cfs "
            f"(offset; {MARKUP_REASON}), derived with the rating {rating}"
        )
        assert page.locator("#panel img").count() == 0
        check_view(page, "derived")
        page.get_by_label("Kind of the totals").select_option("counter")
        expect(page.get_by_role("alert")).to_contain_text("cfs")


def test_totals_name_voided_devices_and_records(url: str) -> None:
    def add_voided(body: Any, _url: str) -> None:  # noqa: ANN401
        site = {"site": "reach-4"}
        body["devices"].append(site | {"id": 7, "name": MARKUP_REASON, "volume": "30.000000 m3"})
        body["records"].append(site | {"id": "ab" * 32, "kind": "offset", "variable": "flow"})

    with open_dashboard(url, "site=reach-4&variable=flow") as page:
        edit_responses(page, "voided", add_voided)
        page.get_by_label("Unit of the totals").select_option("m3")
        expect(page.locator("#totals .notice")).to_contain_text(
            [
                f"{MARKUP_REASON} of reach-4 is voided, and is not in the total. "
                "Its volume alone: 30.000000 m3",
                "The offset abababababab of flow at reach-4 is voided",
            ]
        )


def test_rating_that_the_plot_has_before_the_sensor_gets_its_stage(url: str) -> None:
    def remove_ratings(sensor: Any, _url: str) -> None:  # noqa: ANN401
        for span in sensor["spans"]:
            span["ratings"] = []

    with open_dashboard(url) as page:
        edit_responses(page, "sensors/gauge-80", remove_ratings)
        page.goto(f"{url}#sensor=gauge-80&variable=discharge")
        expect(page.locator(".adjustments")).to_contain_text("Derived with 1 rating")
        page.unroute_all(behavior="ignoreErrors")
        expect(page.locator(".adjustments")).to_contain_text("Derived from stage with 1 rating")


def test_cloned_sensor_has_a_link_a_warning_and_a_remedy(cluster: Cluster, url: str) -> None:
    ignored = shutil.ignore_patterns("stations", "gateway", "run")
    shutil.copytree(cluster.directory / "deployment", cluster.directory / "clone", ignore=ignored)
    for value, deployment in [("999", "clone"), ("1", "deployment")]:
        (cluster.directory / "values.csv").write_text("flow\n" + f"{value}\n" * 20)
        options = ["--sensor=gauge-70", "--column=flow", "--variable=flow"]
        result = cluster.try_command("replay", "values.csv", f"--deployment={deployment}", *options)
        assert "Saved 20 readings" in result.stdout + result.stderr, result.stderr
    with open_dashboard(url) as page:
        page.locator("#health").get_by_role("link", name="gauge-70").click()
        expect(page.locator("#series")).to_contain_text("may be a thief's")
        check_view(page, "clone")
        command = shlex.split(page.locator("#series .notice code").inner_text())
        cluster.run_command(*command[1:], "--yes")
        expect(page.locator("#series")).not_to_contain_text("may be a thief's")


def test_registry_changes_are_marked(cluster: Cluster, url: str) -> None:
    cluster.run_command("add", "--sensors-file", "spare.csv")
    cluster.run_command("replace-sensor", "--id", "gauge-20", "--new-id", "gauge-20b")
    sensors = [f"--sensor=gauge-{index}" for index in range(200, 230)]
    declare(cluster, "now", MARKUP_REASON, *sensors)
    cluster.run_command("key", "issue", "--role=operator", "--name=visitor", "--output=visitor.key")
    cluster.environment["PASTNET_OPERATOR_KEY"] = "visitor.key"
    declare(cluster, "now", "Malice", "--sensor=gauge-9")
    del cluster.environment["PASTNET_OPERATOR_KEY"]
    cluster.run_command(
        "key",
        "revoke",
        "--name=visitor",
        "--reason=Lost",
        "--void-from=2020-01-01T00:00:00Z",
        "--yes",
    )
    with open_dashboard(url, "site=reach-20") as page:
        log = page.locator("#declarations")
        expect(page.locator("#series")).to_contain_text(re.compile("gauge-20 retired.*gauge-20b"))
        expect(page.locator("#map .legend")).to_contain_text("2 sensors never heard")
        expect(log).to_contain_text("voided gauge-9")
        expect(log).to_contain_text(MARKUP_REASON)
        assert log.locator("img").count() == 0
        for button in log.get_by_role("button", name="show all").all()[::-1]:
            button.click()
        expect(log.get_by_role("link", name=re.compile(r"gauge-2\d\d"))).to_have_count(30)

        page.get_by_role("link", name="silent sensors").first.click()
        expect(page.locator("#panel")).to_contain_text("44.30000°, -114.00000°never")
        check_view(page, "silent")
        text = download_file(page, "Download CSV").path().read_text()
        assert "\nspare,'=1+1,44.3,-114,,silent\n" in text


def test_pointer_selects_among_devices_with_readings_at_one_time(url: str) -> None:
    def replace_points(plot: Any, request_url: str) -> None:  # noqa: ANN401
        value, verdict = ("97", "verified") if "gauge-20b" in request_url else ("11", "tainted")
        plot["points"] = [create_point(offset_s, value, "cfs", verdict) for offset_s in range(10)]

    with open_dashboard(url) as page:
        edit_responses(page, "plot", replace_points)
        page.goto(f"{url}#{urlencode({'site': 'reach-20', **STUB_RANGE})}")
        x, y = get_point(page, ".u-over")
        for offset_y, device, text in [
            (60, "gauge-20", "^11 cfs at .* tainted"),
            (-60, "gauge-20b", "^97 cfs at .* verified"),
        ]:

            def is_hovered(offset_y: int = offset_y, text: str = text) -> bool:
                page.mouse.move(x + 1, y + offset_y)
                page.mouse.move(x, y + offset_y)
                return bool(re.match(text, page.locator(".readout").inner_text()))

            wait_until(f"the readout is of {device}", is_hovered)
        page.mouse.click(x, y - 60)
        expect(page.locator("#reading .title")).to_have_text("Reading 5 of gauge-20b")
        page.unroute_all(behavior="ignoreErrors")


def test_gateway_of_one_cell_says_so_and_names_a_successor(tmp_path: Path) -> None:
    with create_cluster(tmp_path, "--stations", "14", "--sensors", "2") as cluster:
        cluster.write_gateway_file("gateway.toml", "cells = [0]")
        cluster.run_command("up")
        status = cluster.get_status()
        station = status["cells"][0]["stations"][0]
        options = ["--id", station, "--reason=Flood", "--yes"]
        successor = cluster.run_command("replace-station", *options).strip()
        with open_dashboard(status["gateway_url"], f"station={station}") as page:
            expect(page.locator("#panel")).to_contain_text(f"Replaced in cell-0 by {successor}.")
            expect(page.locator("#health")).to_contain_text("This page covers only cell-0")
            expect(page.locator("#map h2")).to_contain_text("1 sensor,")
            check_view(page, "one-cell")


def test_paused_gateway_makes_the_page_out_of_date(cluster: Cluster, url: str) -> None:
    pid = cluster.get_status()["gateway_pid"]
    with open_dashboard(url, "sensor=gauge-2&variable=stage&range=30+d") as page:
        expect(page.locator(".plot .legend")).to_contain_text("verified")
        os.kill(pid, signal.SIGSTOP)
        try:
            expect(page.locator("#health h2")).to_contain_text("out of date")
            expect(page.locator("#series .out-of-date")).to_contain_text("Out of date: as of")
            check_view(page, "out-of-date")
        finally:
            os.kill(pid, signal.SIGCONT)
        expect(page.locator(".out-of-date")).to_have_count(0)


def test_stopped_stations_are_named_and_make_readings_pending(
    cluster: Cluster, url: str, rows: list[Any]
) -> None:
    status = cluster.get_status()
    pids = {station["id"]: station["pid"] for station in status["stations"]}
    reading = {"index": rows[0]["index"], "timestamp": rows[0]["timestamp"]}
    with open_dashboard(url, urlencode({"sensor": SENSOR, "range": "30 d", **reading})) as page:
        health, legend = page.locator("#health"), page.locator(".plot .legend")
        signer = page.locator("#reading td a").first.inner_text()
        cells = [cell["stations"] for cell in status["cells"]]
        other_cell, own_cell = sorted(cells, key=lambda stations: signer in stations)
        declare(cluster, rows[0]["timestamp"], "Mast climbed", "--station", signer)
        expect(page.locator("#reading tr", has_text=signer).first).to_contain_text("declared")

        for name in other_cell[:2]:
            os.kill(pids[name], signal.SIGKILL)
        expect(health).to_contain_text("one more failure would stop: cell")
        for name in other_cell[:2]:
            expect(health.get_by_role("link", name=name, exact=True).first).to_be_visible()
        expect(health).to_contain_text("no readings arrive from")
        check_view(page, "degraded")

        os.kill(pids[other_cell[2]], signal.SIGKILL)
        expect(health).to_contain_text("unavailable")
        expect(legend).to_contain_text(re.compile(r"^[1-9]\d* verified"))
        # No later plot arrives, so the page itself must stop showing the last one as verified.
        page.route("**/plot?*", lambda _: None)
        for name in sorted(own_cell, key=lambda name: name != signer)[:3]:
            os.kill(pids[name], signal.SIGKILL)
        expect(legend).to_contain_text(re.compile(r"^0 verified [1-9]\d* pending"))
        expect(page.locator(".explanation .badge")).to_have_text("pending")
        expect(page.locator("#map .legend")).to_contain_text("6 stations unreachable")
        check_view(page, "no-quorum")
        page.unroute_all(behavior="ignoreErrors")
        search_for(page, other_cell[3])
        expect(page.locator("#panel h2").first).to_contain_text("running, without a quorum")
        expect(health).to_contain_text("0 silent sensors, not counting 302 sensors")
        health.get_by_role("link", name="0 silent sensors").click()
        expect(page.locator("#panel")).to_contain_text("302 further sensors may be silent")
