#!/usr/bin/env python3
"""Writes KNOWN_ISSUES.md from the files of this directory. With --check, only compares."""

import argparse
import re
import sys
import tomllib
from pathlib import Path
from typing import Any

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parent
HEADINGS = {
    "loss": "Lost readings or proofs",
    "wrong-answer": "Wrong answers",
    "hostile": "Stolen keys and hostile clients",
    "stop": "Cells, stations and archives that stop",
    "minor": "Smaller faults",
}
INTRODUCTION = """# Known issues

These bugs are open, with the worst categories first. `tests/checks/known-bugs.sh ID` reproduces one
on real processes. A name with underscores is a Rust test with `should_panic`. This page is
generated from [known-issues/](known-issues/README.md).
"""


def list_rust_functions() -> set[str]:
    sources = (path.read_text() for path in (REPOSITORY / "crates").rglob("*.rs"))
    return {name for source in sources for name in re.findall(r"fn (\w+)\(\)", source)}


def render_row(path: Path, issue: dict[str, Any], rust_functions: set[str]) -> str:
    tests = issue.get("tests", [])
    cases = issue.get("cases", [])
    scripts = [f"tests/known_bugs/{case['command'].split()[0]}" for case in cases]
    for name in tests + scripts:
        if name not in rust_functions and not (REPOSITORY / name).is_file():
            sys.exit(f"{path.name} names the test {name}, which does not exist")
    names = [case["id"] for case in cases] + [f"`{name}`" for name in tests]
    symptom = " ".join(f"{issue['symptom']} {issue.get('workaround', '')}".split())
    return f"| {symptom} | {', '.join(names) or 'None'} |\n"


def render_page() -> str:
    rust_functions = list_rust_functions()
    rows: dict[str, list[str]] = {category: [] for category in HEADINGS}
    for path in sorted(DIRECTORY.glob("*.toml")):
        issue = tomllib.loads(path.read_text())
        if issue["category"] not in rows:
            sys.exit(f"{path.name}: category is {issue['category']}; expected one of {list(rows)}")
        rows[issue["category"]].append(render_row(path, issue, rust_functions))
    return INTRODUCTION + "".join(
        f"\n## {heading}\n\n| Symptom and workaround | Test |\n|---|---|\n{''.join(rows[category])}"
        for category, heading in HEADINGS.items()
        if rows[category]
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true")
    page_path = REPOSITORY / "KNOWN_ISSUES.md"
    if not parser.parse_args().check:
        page_path.write_text(render_page())
    elif page_path.read_text() != render_page():
        sys.exit("KNOWN_ISSUES.md is out of date; run known-issues/render.py")


if __name__ == "__main__":
    main()
