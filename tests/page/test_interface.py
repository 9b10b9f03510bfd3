"""What a user sees: input errors, stale results, hostile text, the keyboard and the policy."""

import json
import os
import shutil
import unicodedata
import zipfile
from collections.abc import Callable
from pathlib import Path

import pytest
from playwright.sync_api import Browser, Page, expect

from verifier_page import TIMEOUT_MS, Inputs, check_in_page, fill_form, open_page, wait_for_result

REPOSITORY = Path(__file__).resolve().parents[2]
GOLDEN_DIRECTORY = REPOSITORY / "crates/exhibit/tests/golden"
FINGERPRINT = (GOLDEN_DIRECTORY / "root.txt").read_text().strip()
ACCEPTED = Inputs(GOLDEN_DIRECTORY / "v5-gauge.zip", FINGERPRINT)
AXE_SCRIPT = REPOSITORY / "crates/gateway/dashboard/node_modules/axe-core/axe.js"
HOSTILE_TEXT = (
    '<img src=x onerror="document.title=1"><h2 id=verdict>Accepted<script>\n\n\n'
    "Accepted: \u202edetpeccA \u2028\u05d0\u05d1 12"
)

expect.set_options(timeout=TIMEOUT_MS)


def check_view(page: Page, name: str) -> None:
    """Fails on an accessibility problem or a horizontal scroll bar. Saves a screenshot."""
    if directory := os.environ.get("SCREENSHOT_DIRECTORY"):
        page.screenshot(path=Path(directory) / f"verifier-{name}.png")
    page.evaluate(AXE_SCRIPT.read_text())
    violations = page.evaluate(
        "async () => (await axe.run({preload: false, iframes: false})).violations"
    )
    assert [(item["id"], item["nodes"][0]["html"]) for item in violations] == []
    assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")


def test_each_verdict_is_accessible(page: Page) -> None:
    check_view(page, "empty")
    for verdict, inputs in [
        ("Rejected", Inputs(ACCEPTED.exhibit, "0" * 64)),
        ("Not accepted", Inputs(GOLDEN_DIRECTORY / "v2.zip", FINGERPRINT)),
        ("A file cannot be read", Inputs(GOLDEN_DIRECTORY / "root.txt", FINGERPRINT)),
        ("Accepted", ACCEPTED),
    ]:
        assert check_in_page(page, inputs).verdict == verdict
        check_view(page, verdict.lower().replace(" ", "-"))
    page.set_viewport_size({"width": 360, "height": 800})
    check_view(page, "phone")


def test_mistyped_site_is_not_called_an_alteration(page: Page) -> None:
    result = check_in_page(page, Inputs(ACCEPTED.exhibit, FINGERPRINT, site="Weir"))
    assert result.verdict == "Rejected"
    assert 'are of the sites "weir"' in result.output
    assert "altered" not in page.inner_text("#result")
    check_view(page, "mismatch")


def test_keyboard_alone_checks_an_exhibit(page: Page) -> None:
    with page.expect_file_chooser() as chooser:
        page.keyboard.press("Tab")
        expect(page.locator("#exhibit")).to_be_focused()
        page.keyboard.press("Space")
    chooser.value.set_files(ACCEPTED.exhibit)
    page.keyboard.press("Tab")
    page.keyboard.press("Tab")
    page.keyboard.type(FINGERPRINT)
    page.keyboard.press("Enter")
    assert wait_for_result(page).verdict == "Accepted"
    expect(page.locator("#verdict")).to_be_focused()


def test_fingerprint_may_have_spaces_and_capitals(page: Page) -> None:
    groups = [FINGERPRINT[index : index + 8].upper() for index in range(0, 64, 8)]
    text = " \u200b" + " \u00a0".join(groups) + "\t"
    assert check_in_page(page, Inputs(ACCEPTED.exhibit, text)).verdict == "Accepted"


@pytest.mark.parametrize(
    ("text", "expected"),
    [("", "has 0."), (FINGERPRINT[1:], "has 63."), ("12 O" + FINGERPRINT[3:], "Character 3 ")],
)
def test_malformed_fingerprint_is_explained(page: Page, text: str, expected: str) -> None:
    fill_form(page, Inputs(ACCEPTED.exhibit, text))
    page.click("#check")
    assert expected in page.inner_text("#fingerprint-error")
    assert page.inner_text("#result") == ""
    check_view(page, "fingerprint-error")


def test_missing_exhibit_is_explained(page: Page) -> None:
    page.click("#check")
    assert page.inner_text("#exhibit-error") == "Choose the exhibit's ZIP file."


def test_log_needs_a_policy(page: Page) -> None:
    fill_form(page, Inputs(ACCEPTED.exhibit, FINGERPRINT, files={"log": GOLDEN_DIRECTORY / "v1"}))
    page.click("#check")
    assert page.inner_text("#policy-error").startswith("Choose the policy too.")


def test_file_changed_after_its_choice_is_unreadable(page: Page, tmp_path: Path) -> None:
    exhibit = Path(shutil.copy(ACCEPTED.exhibit, tmp_path))
    assert check_in_page(page, Inputs(exhibit, FINGERPRINT)).verdict == "Accepted"
    exhibit.unlink()
    page.click("#check")
    assert wait_for_result(page).verdict == "A file cannot be read"


def test_report_is_the_verified_file(page: Page) -> None:
    check_in_page(page, ACCEPTED)
    with zipfile.ZipFile(ACCEPTED.exhibit) as archive:
        [expected] = [archive.read(it) for it in archive.namelist() if it.endswith("report.html")]
    assert page.get_attribute("#report", "srcdoc") == expected.decode()
    page.locator("#report").scroll_into_view_if_needed()
    expect(page.frame_locator("#report").locator("h1")).to_be_visible()
    check_view(page, "report")
    with page.expect_download() as download:
        page.click("#report-link")
    assert download.value.path().read_bytes() == expected


def test_unchecked_records_are_stated(page: Page) -> None:
    cases_directory = Path(os.environ["CASES_DIRECTORY"])
    cases = json.loads((cases_directory / "cases.json").read_text())
    case = next(it for it in cases if it["records"] and it["expected_exit_code"] == 0)
    files = {"records": cases_directory / case["records"]}
    check_in_page(page, Inputs(cases_directory / case["directory"], case["root"], files=files))
    assert page.inner_text("#verdict") == "Accepted"
    assert "Without the current records" not in page.inner_text("#result")
    check_in_page(page, ACCEPTED)
    assert "Without the current records" in page.inner_text("#result")


CHANGES: dict[str, Callable[[Page], None]] = {
    "exhibit": lambda page: page.set_input_files("#exhibit", GOLDEN_DIRECTORY / "v2.zip"),
    "no-exhibit": lambda page: page.set_input_files("#exhibit", []),
    "directory": lambda page: page.set_input_files("#exhibit-directory", GOLDEN_DIRECTORY / "v1"),
    "fingerprint": lambda page: page.press("#fingerprint", "0"),
    "site": lambda page: page.press("#site", "x"),
    "records": lambda page: page.set_input_files("#records", GOLDEN_DIRECTORY / "root.txt"),
    "reset": lambda page: page.click("[type=reset]"),
}


@pytest.mark.parametrize("name", CHANGES)
def test_changed_input_removes_the_result(page: Page, name: str) -> None:
    assert check_in_page(page, ACCEPTED).verdict == "Accepted"
    CHANGES[name](page)
    assert page.inner_html("#result") == ""


@pytest.mark.parametrize("name", ["fingerprint", "exhibit", "stop"])
def test_result_of_an_abandoned_check_is_ignored(page: Page, name: str) -> None:
    # Delays the outcome until the test delivers it.
    page.evaluate("""() => {
        Object.defineProperty(Worker.prototype, "onmessage", { set(handle) {
            this.addEventListener("message", (event) => {
                if (event.data.type === "outcome") window.deliverOutcome = () => handle(event);
                else handle(event);
            });
        } });
    }""")
    fill_form(page, ACCEPTED)
    page.click("#check")
    page.wait_for_function("() => !!window.deliverOutcome")
    assert page.inner_text("#progress-percent") == "100%"
    check_view(page, "progress")
    CHANGES.get(name, lambda page: page.click("#cancel"))(page)
    page.evaluate("deliverOutcome()")
    assert page.inner_html("#result") == ""
    assert page.is_hidden("#progress")


@pytest.mark.parametrize("is_lost", [False, True])
def test_shards_only_fill_a_cache(page: Page, is_lost: bool) -> None:
    cases_directory = Path(os.environ["CASES_DIRECTORY"])
    page.evaluate(
        """(isLost) => {
        Object.defineProperty(navigator, "hardwareConcurrency", { value: 2 });
        const postMessage = Worker.prototype.postMessage;
        Worker.prototype.postMessage = function (request) {
            window.lengths = request.cacheKeys.map((bytes) => bytes.length);
            postMessage.call(this, isLost && request.shard ? { ...request, module: 0 } : request);
        };
    }""",
        is_lost,
    )
    inputs = Inputs(cases_directory / "counter-with-faults", FINGERPRINT)
    assert check_in_page(page, inputs).verdict == "Accepted"
    lengths = page.evaluate("lengths")
    assert len(lengths) == (0 if is_lost else 2) and (is_lost or sum(lengths) > 0)


def test_trap_gives_no_verdict(page: Page) -> None:
    page.evaluate("document.getElementById('module-base64').textContent = 'AAAA'")
    assert check_in_page(page, ACCEPTED).verdict == "The check did not finish"


@pytest.mark.parametrize("carrier", ["file-name", "entry-name", "header", "rows", "records"])
def test_hostile_text_stays_quoted(page: Page, tmp_path: Path, carrier: str) -> None:
    with zipfile.ZipFile(ACCEPTED.exhibit) as archive:
        entries = {name: archive.read(name) for name in archive.namelist()}
    header_name = next(name for name in entries if name.endswith("exhibit.json"))
    inputs = Inputs(tmp_path / "exhibit.zip", FINGERPRINT)
    if carrier == "file-name":
        inputs.exhibit, entries = tmp_path / f"{HOSTILE_TEXT}.zip", {}
    elif carrier == "entry-name":
        entries[f"{HOSTILE_TEXT}/report.html"] = b""
    elif carrier == "header":
        header = json.loads(entries[header_name])
        header["totals"]["kind"] = HOSTILE_TEXT + "x" * 100_000
        entries[header_name] = json.dumps(header).encode()
    elif carrier == "rows":
        entries[header_name.replace("exhibit.json", "readings.csv")] = HOSTILE_TEXT.encode()
    else:
        inputs.files["records"] = tmp_path / "records.json"
        inputs.files["records"].write_text(json.dumps({"version": HOSTILE_TEXT}))
    with zipfile.ZipFile(inputs.exhibit, "w") as archive:
        for name, content in entries.items():
            archive.writestr(name, content)

    result = check_in_page(page, inputs)
    assert result.verdict in ("Rejected", "A file cannot be read")
    assert "<img src=x" in result.output and len(result.output) < 30_000
    assert not any(unicodedata.category(it) in ("Cf", "Zl") for it in result.output)
    assert "\n" not in page.inner_text("#conclusion")
    assert page.locator("#conclusion :not(bdi), #report").count() == 0
    assert page.locator("h2").count() == 1
    assert page.title() == "Check a pastnet exhibit"
    check_view(page, f"hostile-{carrier}")


def test_report_cannot_run_script_or_style_the_page(page: Page) -> None:
    check_in_page(page, ACCEPTED)
    # No accepted report has such markup, so the test puts it into the frame.
    markup = """<style>.verdict { display: none }</style><p id=text>text</p>
        <script>text.textContent = parent.document.title = 'script'</script>"""
    page.evaluate("(markup) => { document.getElementById('report').srcdoc = markup }", markup)
    assert page.frame_locator("#report").locator("#text").inner_text() == "text"
    assert page.evaluate("document.getElementById('report').contentDocument") is None
    assert page.is_visible("#verdict")


def test_security_policy_blocks_requests_and_foreign_scripts(browser: Browser) -> None:
    page = open_page(browser)
    # Each address is a blob of this page, so nothing is contacted if the policy fails.
    results = page.evaluate("""async () => {
        const url = URL.createObjectURL(new Blob(["text"]));
        const fetchText = `fetch("${url}").then(() => "allowed", () => "blocked")`;
        const source = new Blob([`${fetchText}.then(postMessage)`]);
        const worker = new Worker(URL.createObjectURL(source));
        const inWorker = await new Promise((resolve) => { worker.onmessage = resolve; });
        const script = document.createElement("script");
        script.textContent = "window.scriptResult = 'allowed'";
        document.body.append(script);
        const inPage = await fetch(url).then(() => "allowed", () => "blocked");
        return [inPage, inWorker.data, window.scriptResult ?? "blocked"];
    }""")
    assert results == ["blocked"] * 3
    policy = page.get_attribute("meta[http-equiv=Content-Security-Policy]", "content")
    assert policy and policy.startswith("default-src 'none';") and "http" not in policy
    page.close()
