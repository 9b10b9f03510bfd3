from collections.abc import Iterator

import pytest
from playwright.sync_api import Browser, Page

from verifier_page import launch_browser, open_page


@pytest.fixture(scope="session")
def browser() -> Iterator[Browser]:
    with launch_browser() as browser:
        yield browser


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    """Fails if the page raises an error, or requests anything after its own file."""
    problems: list[str] = []
    page = open_page(browser)
    page.on("pageerror", lambda error: problems.append(error.message))
    page.on("request", lambda it: None if it.url.startswith("blob:") else problems.append(it.url))
    yield page
    page.close()
    assert problems == []
