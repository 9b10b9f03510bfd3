"""Drives the verifier page in Chromium, and runs `pastnet-verify` on the same inputs."""

import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from playwright.sync_api import Browser, Page, sync_playwright

TIMEOUT_MS = 900_000
CHROMIUM_ARGUMENTS = [
    "--disable-gpu",
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
]
VERDICTS = {0: "Accepted", 1: "Rejected", 3: "Not accepted", 4: "A file cannot be read"}


@dataclass
class Inputs:
    exhibit: Path
    fingerprint: str
    site: str | None = None
    # The keys are options of `pastnet-verify`, which are also the ids of the page's inputs.
    files: dict[str, Path] = field(default_factory=dict)


@dataclass
class Result:
    verdict: str
    output: str


@contextmanager
def launch_browser() -> Iterator[Browser]:
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(
            executable_path=shutil.which("chromium"), args=CHROMIUM_ARGUMENTS
        )


def open_page(browser: Browser) -> Page:
    page = browser.new_page(viewport={"width": 1100, "height": 900})
    page.set_default_timeout(TIMEOUT_MS)
    page.goto(Path(os.environ["VERIFIER_PAGE"]).resolve().as_uri())
    return page


def fill_form(page: Page, inputs: Inputs) -> None:
    page.evaluate("document.forms[0].reset()")
    input_id = "exhibit-directory" if inputs.exhibit.is_dir() else "exhibit"
    page.set_input_files(f"#{input_id}", inputs.exhibit)
    page.fill("#fingerprint", inputs.fingerprint)
    page.fill("#site", inputs.site or "")
    for name, path in inputs.files.items():
        page.set_input_files(f"#{name}", path)


def wait_for_result(page: Page) -> Result:
    verdict = page.inner_text("#verdict")
    texts = [page.locator(it).all_text_contents() for it in ("#findings", "#conclusion")]
    return Result(verdict, "\n".join(texts[0] + texts[1]))


def check_in_page(page: Page, inputs: Inputs) -> Result:
    fill_form(page, inputs)
    page.click("#check")
    return wait_for_result(page)


def check_natively(inputs: Inputs) -> Result:
    """Gives each input the path that it has in the page, because messages quote paths."""
    with tempfile.TemporaryDirectory() as directory:
        for name, path in {"exhibit": inputs.exhibit, **inputs.files}.items():
            Path(directory, name).symlink_to(path.resolve().parent)
        command = [
            str(Path(os.environ["PASTNET"]).with_name("pastnet-verify")),
            f"exhibit/{inputs.exhibit.name}",
            f"--root={inputs.fingerprint}",
            *([f"--site={inputs.site}"] if inputs.site else []),
            *(f"--{name}={name}/{path.name}" for name, path in inputs.files.items()),
        ]
        process = subprocess.run(command, cwd=directory, capture_output=True)
    # A browser has no error numbers.
    output = (process.stdout + process.stderr).decode().replace(" (os error 2)", "")
    return Result(VERDICTS[process.returncode], output.removesuffix("\n"))
