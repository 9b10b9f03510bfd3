"""Checks the relative links of the Markdown files, and that each index lists its directory."""

import re
import subprocess
import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
# These record the past, and are never edited.
FROZEN_PATTERN = re.compile(r"^journal/bugs/|/fixtures/|/golden/")


def read_prose(path: Path) -> str:
    return re.sub(r"^```.*?^```", "", path.read_text(), flags=re.DOTALL | re.MULTILINE)


def list_anchors(path: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(path), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_links(path: Path) -> list[tuple[Path, str]]:
    """Returns the file and the anchor of each relative link."""
    links = re.findall(r"\]\((?![a-z]+:)([^)#\s]*)#?([^)\s]*)\)", read_prose(path))
    # A release moves these entries into CHANGELOG.md.
    directory = REPOSITORY if path.parent.name == "changelog" else path.parent
    return [((directory / name).resolve() if name else path, anchor) for name, anchor in links]


def list_problems() -> list[str]:
    command = ["git", "ls-files", "*.md"]
    names = subprocess.check_output(command, cwd=REPOSITORY, text=True).splitlines()
    problems = [
        f"{name} links to {target}#{anchor}, which does not exist"
        for name in names
        if not FROZEN_PATTERN.search(name)
        for target, anchor in list_links(REPOSITORY / name)
        if not target.exists() or (anchor and anchor not in list_anchors(target))
    ]
    for directory in "docs/guide", "docs/spec", "docs/internals", "journal":
        index = (REPOSITORY / directory / "README.md").resolve()
        listed = {index, *(target for target, _ in list_links(index))}
        unlisted = sorted(set(index.parent.glob("*.md")) - listed)
        problems += [f"{directory}/README.md does not list {path.name}" for path in unlisted]
    return problems


if __name__ == "__main__":
    sys.exit("\n".join(list_problems()) or None)
