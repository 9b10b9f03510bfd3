"""Checks of the dashboard in headless Chromium.

The first argument selects a check, whose docstring names what `control` changes.
"""

import re
import shutil
import time
from contextlib import contextmanager
from urllib.parse import urlencode

from playwright.sync_api import sync_playwright

from gateway_support import get_default_address
from harness import STATIONS, check_condition, format_time, wait_until
from page_support import (
    HEADER,
    IS_CONTROL,
    SensorFeed,
    amend_sensors,
    fetch_json,
    require_condition,
    run_selected_check,
    start_cluster,
)

CHROMIUM_ARGUMENTS = [
    "--disable-gpu",
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
]
COUNT_VERIFIED_PIXELS = """(chart, fraction) => {
  const canvas = chart.querySelector("canvas");
  const plot = chart.querySelector(".u-over").getBoundingClientRect();
  const x = plot.left - canvas.getBoundingClientRect().left + fraction * plot.width;
  const probe = document.createElement("canvas").getContext("2d");
  probe.fillStyle = getComputedStyle(document.documentElement).getPropertyValue("--verified");
  probe.fillRect(0, 0, 1, 1);
  const color = probe.getImageData(0, 0, 1, 1).data;
  const { data } = canvas.getContext("2d").getImageData(Math.round(x), 0, 1, canvas.height);
  const isVerified = (y) => [0, 1, 2].every((part) => Math.abs(data[4 * y + part] - color[part]) < 40);
  return [...Array(canvas.height).keys()].filter(isVerified).length;
}"""


@contextmanager
def open_dashboard(cluster, **route):
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(
            executable_path=shutil.which("chromium"), args=CHROMIUM_ARGUMENTS
        )
        page = browser.new_page(viewport={"width": 1440, "height": 1400})
        page.set_default_timeout(60_000)
        page.goto(f"http://{get_default_address(cluster)}/#{urlencode(route)}")
        yield page


def format_range(from_s, to_s):
    return {"from": format_time(from_s), "to": format_time(to_s)}


def wait_for_text(page, selector, pattern):
    """Returns the text of the first element of `selector` that matches `pattern`."""
    return page.locator(selector, has_text=re.compile(pattern)).first.inner_text()


def check_unit_break():
    """The l/s line has a break while the unit was cfs. control: the sensor is silent instead."""
    cluster = start_cluster(HEADER + "flow,weir,discharge,l/s,1s\n")
    start_s = int(time.time()) - 10
    feed = SensorFeed(cluster, 0, "flow", start_s, 1)
    feed.send_until_now(18)
    amend_sensors(cluster, HEADER + "flow,weir,discharge,cfs,1s\n")
    middle_s = time.time() + 5
    time.sleep(10)
    amend_sensors(cluster, HEADER + "flow,weir,discharge,l/s,1s\n")
    if IS_CONTROL:
        feed.next_time_s = int(time.time()) + 3
    time.sleep(7)
    feed.send_until_now(19)
    end_s = feed.next_time_s
    with open_dashboard(cluster, sensor="flow", **format_range(start_s, end_s)) as page:
        wait_for_text(page, ".plot .legend", rf"^{len(feed.query_rows())} verified")

        def count_pixels(time_s):
            fraction = (time_s - start_s) / (end_s - start_s)
            return page.locator(".chart").first.evaluate(COUNT_VERIFIED_PIXELS, fraction)

        require_condition(wait_until(lambda: count_pixels(start_s + 4.5), 20), "no l/s line")
        pixel_count = count_pixels(middle_s)
    check_condition(not pixel_count, f"the l/s line has {pixel_count} pixels at a time in cfs")


def check_hovered_device():
    """The readout is of the point under the pointer. control: the devices send at different times."""
    cluster = start_cluster(HEADER + "low,weir,discharge,m3/s,10s\nhigh,weir,discharge,m3/s,10s\n")
    start_s, offset_s = int(time.time()) - 600, 5 if IS_CONTROL else 0
    SensorFeed(cluster, 0, "low", start_s, 10).send_values([11] * 10)
    SensorFeed(cluster, 1, "high", start_s + offset_s, 10).send_values([97] * 10)
    with open_dashboard(cluster, site="weir", **format_range(start_s, start_s + 100)) as page:
        wait_for_text(page, ".plot .legend", "^20 verified")
        box = page.locator(".u-over").bounding_box()
        for value, time_s, height in (11, 50, 0.9), (97, 50 + offset_s, 0.1):
            page.mouse.move(0, 0)
            wait_for_text(page, ".readout", "^From")
            page.mouse.move(
                box["x"] + box["width"] * time_s / 100, box["y"] + box["height"] * height
            )
            text = wait_for_text(page, ".readout", "m3/s at")
            check_condition(text.startswith(f"{value} "), f"the point {value} reads: {text}")


def check_focused_range():
    """A download ends at the time in the field To. control: that field never has the focus."""
    cluster = start_cluster(HEADER + "flow,weir,discharge,m3/s,10s\n")
    SensorFeed(cluster, 0, "flow", int(time.time()) - 600, 10).send_values([2] * 10)
    with open_dashboard(cluster, sensor="flow", range="1 h") as page:
        wait_for_text(page, ".plot .legend", "^10 verified")
        field = page.get_by_label("To", exact=True)
        if not IS_CONTROL:
            field.focus()
            field.blur()
        page.clock.set_fixed_time(time.time() + 600)
        for _ in range(2):
            with page.expect_response("**/plot?*"):
                pass
        page.get_by_role("button", name="Show", exact=True).click()
        with page.expect_download() as download:
            page.get_by_role("button", name="Download CSV").click()
        shown, name = field.input_value(), download.value.suggested_filename
    check_condition(
        name.split("_")[-1].startswith(shown.replace(":", "")), f"To is {shown}; the file is {name}"
    )


def check_former_site():
    """The search finds a site with readings whose sensor has moved. control: it stays."""
    cluster = start_cluster(HEADER + "a,site-79,stage,m,10s\nb,site-794,stage,m,10s\n")
    SensorFeed(cluster, 0, "a", int(time.time()) - 600, 10).send_values([2] * 10)
    site = "site-79" if IS_CONTROL else "canal"
    if not IS_CONTROL:
        amend_sensors(cluster, HEADER + f"a,{site},stage,m,10s\n")
    is_current = wait_until(lambda: fetch_json(cluster, "sensors/a")["site"] == site, 30)
    require_condition(is_current, "the gateway lacks the amendment")
    with open_dashboard(cluster) as page:
        wait_for_text(page, "#map h2", "2 sensors")
        page.get_by_role("combobox", name="Search").fill("site-79")
        page.keyboard.press("Enter")
        title = wait_for_text(page, "#series .title", ".")
    check_condition(title == "site-79", f"the search for site-79 opens {title}")


def check_excluded_time():
    """The page states the time that an exclusion removes from a counter. control: a rate."""
    unit, kind = ("m3/s", "rate") if IS_CONTROL else ("m3", "counter")
    cluster = start_cluster(HEADER + f"meter,weir,volume,{unit},10s\n")
    start_s = int(time.time()) - 600
    SensorFeed(cluster, 0, "meter", start_s, 10).send_values(range(100, 111))
    from_s, to_s = (50, 60) if IS_CONTROL else (48, 52)
    excluded = format_range(start_s + from_s, start_s + to_s)
    cluster.run_command(
        *("annotate", "--site=weir", "--variable=volume", "--exclude", "--reason=Ice", "--yes"),
        *(f"--{name}={value}" for name, value in excluded.items()),
    )
    route = {"site": "weir", "kind": kind, "unit": "m3", **format_range(start_s, start_s + 100)}
    with open_dashboard(cluster, **route) as page:
        text = wait_for_text(page, "#totals", "s excluded")
    expected = "10 s excluded" if IS_CONTROL else "20 s excluded"
    check_condition(expected in text, f"expected {expected!r} in {text!r}")


def read_health_text(stopped_stations, state):
    """Returns the top line of the page of 10 silent sensors, once it shows `state`."""
    cluster = start_cluster(HEADER + "".join(f"s{n},site-{n},stage,m,1s\n" for n in range(10)))
    with open_dashboard(cluster) as page:
        wait_for_text(page, "#health", "no readings arrive from 10 of 10")
        if not IS_CONTROL:
            cluster.kill_stations(*stopped_stations)
            wait_for_text(page, "#health h2", state)
        return page.locator("#health").inner_text()


def check_partial_silent_count():
    """A count that omits a stopped cell's sensors is marked as partial. control: the cell runs."""
    text = read_health_text(STATIONS, "unavailable")
    check_condition(
        not re.search(r"(?m)^0 silent sensors · as of", text), f"10 sensors are silent: {text!r}"
    )


def check_silence_warning():
    """The warning about silent sensors stays while a station is off. control: all run."""
    text = read_health_text(STATIONS[:1], "degraded|attention")
    check_condition("no readings arrive" in text, f"10 of 10 sensors are silent: {text!r}")


run_selected_check(
    check_unit_break,
    check_hovered_device,
    check_focused_range,
    check_former_site,
    check_excluded_time,
    check_partial_silent_count,
    check_silence_warning,
)
