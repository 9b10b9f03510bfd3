"""Drives the dashboard in headless Chromium."""

import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from playwright.sync_api import Page, expect, sync_playwright

from cluster import TIMEOUT_S

AXE_SCRIPT = (
    Path(__file__).resolve().parents[2] / "crates/gateway/dashboard/node_modules/axe-core/axe.js"
)
CHROMIUM_ARGUMENTS = [
    "--disable-gpu",
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
]


@contextmanager
def open_dashboard(
    url: str, fragment: str = "", is_phone: bool = False, token: str = ""
) -> Iterator[Page]:
    """Fails on exit if the page raised an error or requested anything outside `url`."""
    problems: list[str] = []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(
            executable_path=shutil.which("chromium"), args=CHROMIUM_ARGUMENTS
        )
        width, height = (390, 844) if is_phone else (1440, 1000)
        page = browser.new_page(
            viewport={"width": width, "height": height},
            has_touch=is_phone,
            is_mobile=is_phone,
            http_credentials={"username": "", "password": token} if token else None,
        )
        expect.set_options(timeout=TIMEOUT_S * 1000)
        page.set_default_timeout(TIMEOUT_S * 1000)
        page.on("pageerror", lambda error: problems.append(error.message))
        page.on(
            "console",
            lambda message: (
                problems.append(message.text) if "Content Security" in message.text else None
            ),
        )
        page.on(
            "request",
            lambda request: (
                None
                if request.url.removeprefix("blob:").startswith(url)
                else problems.append(request.url)
            ),
        )
        page.goto(f"{url}#{fragment}")
        yield page
    assert problems == []


def check_view(page: Page, name: str) -> None:
    """Fails on a serious accessibility problem or a sideways scroll bar. Saves a screenshot."""
    if directory := os.environ.get("SCREENSHOT_DIRECTORY"):
        page.screenshot(path=Path(directory) / f"{name}.png", full_page=True)
    page.evaluate(AXE_SCRIPT.read_text())
    violations = page.evaluate("async () => (await axe.run({preload: false})).violations")
    serious = [item for item in violations if item["impact"] in ("serious", "critical")]
    assert [(item["id"], item["nodes"][0]["html"]) for item in serious] == []
    assert page.viewport_size
    assert page.evaluate("document.documentElement.scrollWidth") <= page.viewport_size["width"]


def get_point(page: Page, selector: str, fraction: float = 0.5) -> tuple[float, float]:
    """Returns the point at `fraction` of the element's width, at half its height."""
    page.locator(selector).first.scroll_into_view_if_needed()
    box = page.locator(selector).first.bounding_box()
    assert box
    return box["x"] + box["width"] * fraction, box["y"] + box["height"] / 2


def spread_fingers(page: Page, selector: str) -> None:
    """Makes the touch gesture that zooms in."""
    x, y = get_point(page, selector)
    session = page.context.new_cdp_session(page)
    for index, offset in enumerate(range(20, 70, 10)):
        points = [{"x": x - offset, "y": y, "id": 0}, {"x": x + offset, "y": y, "id": 1}]
        kind = "touchMove" if index else "touchStart"
        session.send("Input.dispatchTouchEvent", {"type": kind, "touchPoints": points})
        page.evaluate("new Promise(requestAnimationFrame)")
    session.send("Input.dispatchTouchEvent", {"type": "touchEnd", "touchPoints": []})
