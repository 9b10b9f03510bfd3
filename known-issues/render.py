#!/usr/bin/env python3
"""Writes KNOWN_ISSUES.md and the README's last section from the files of this directory."""

import argparse
import re
import sys
import tomllib
from pathlib import Path
from typing import Any

Issue = dict[str, Any]

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parent
# Both are ordered worst first.
HEADINGS = {
    "loss": "Lost readings or proofs",
    "wrong-answer": "Wrong answers",
    "hostile": "Stolen keys, hostile clients and disclosure",
    "stop": "Cells, commands and archives that stop",
    "slow": "Slow or large",
    "unconfirmed": "Untested promises and unconfirmed fixes",
    "minor": "Smaller faults",
}
TRIGGERS = {
    "plain-use": "plain use",
    "fault": "an ordinary fault",
    "capture": "an attacker",
    "old-release": "old firmware or data",
    "beyond-budget": "faults beyond the budget",
}
MAX_TITLE_LENGTH = 120
README_HEADING = "\n## Known issues\n"
PAGE_INTRODUCTION = """# Known issues

These bugs are open, worst first. `tests/checks/known-bugs.sh ID` runs a case on real processes. A
name with underscores is a Rust test with `should_panic`. "An attacker" stays within the fault
budget. This page is generated from [known-issues/](known-issues/README.md).
"""


def read_issues() -> list[Issue]:
    """Returns the issues worst first, each with its file's stem as `id`."""
    issues = []
    for path in sorted(DIRECTORY.glob("*.toml")):
        issue = tomllib.loads(path.read_text())
        for key, values in ("category", HEADINGS), ("needs", TRIGGERS):
            if issue.get(key) not in values:
                sys.exit(f"{path.name}: {key} is {issue.get(key)}; expected one of {list(values)}")
        if not 0 < len(issue.get("title", "")) <= MAX_TITLE_LENGTH:
            sys.exit(f"{path.name}: title must have 1 to {MAX_TITLE_LENGTH} characters")
        issues.append({**issue, "id": path.stem})
    return sorted(
        issues, key=lambda issue: (-issue.get("priority", 0), list(TRIGGERS).index(issue["needs"]))
    )


def group_issues(issues: list[Issue]) -> dict[str, list[Issue]]:
    """Returns the issues of each heading that has any."""
    groups = {
        heading: [issue for issue in issues if issue["category"] == category]
        for category, heading in HEADINGS.items()
    }
    return {heading: group for heading, group in groups.items() if group}


def check_test_names(issues: list[Issue]) -> None:
    sources = (path.read_text() for path in (REPOSITORY / "crates").rglob("*.rs"))
    rust_functions = {name for source in sources for name in re.findall(r"fn (\w+)\(\)", source)}
    for issue in issues:
        commands = [case["command"] for case in issue.get("cases", [])]
        scripts = [f"tests/known_bugs/{command.split()[0]}" for command in commands]
        for name in issue.get("tests", []) + scripts:
            if name not in rust_functions and not (REPOSITORY / name).is_file():
                sys.exit(f"{issue['id']}.toml names the test {name}, which does not exist")


def list_tests(issue: Issue) -> list[str]:
    cases = [f"case `{case['id']}` ({case['kind']})" for case in issue.get("cases", [])]
    return cases + [f"`{name}`" for name in issue.get("tests", [])]


def render_details(issue: Issue) -> str:
    lines = [f"\n### {issue['id']}\n", f"**{issue['title']}.** {issue['symptom']}\n"]
    lines.append(f"- Needs: {TRIGGERS[issue['needs']]}.")
    if "workaround" in issue:
        lines.append(f"- Workaround: {issue['workaround']}")
    lines.append(f"- Expected failure: {', '.join(list_tests(issue)) or '**none**'}.\n")
    return "\n".join(lines)


def render_page(issues: list[Issue]) -> str:
    return PAGE_INTRODUCTION + "".join(
        f"\n## {heading}\n" + "".join(map(render_details, group))
        for heading, group in group_issues(issues).items()
    )


def render_readme(readme: str, issues: list[Issue]) -> str:
    """Replaces everything in `readme` from README_HEADING on."""
    untested_count = sum(not list_tests(issue) for issue in issues)
    lines = [
        readme.partition(README_HEADING)[0] + README_HEADING,
        f"{len(issues)} bugs are open, of which {untested_count} have no test. The worst are first."
        " Each line links to its details, and ends with what it needs.",
    ]
    for heading, group in group_issues(issues).items():
        lines.append(f"\n### {heading}\n")
        lines.extend(
            f"- [{issue['title']}](KNOWN_ISSUES.md#{issue['id'].lower()})"
            f" ({TRIGGERS[issue['needs']]})"
            for issue in group
        )
    return "\n".join(lines) + "\n"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="only compare")
    is_check = parser.parse_args().check
    issues = read_issues()
    check_test_names(issues)
    readme_path = REPOSITORY / "README.md"
    texts = {
        REPOSITORY / "KNOWN_ISSUES.md": render_page(issues),
        readme_path: render_readme(readme_path.read_text(), issues),
    }
    for path, text in texts.items():
        if not is_check:
            path.write_text(text)
        elif path.read_text() != text:
            sys.exit(f"{path.name} is out of date; run known-issues/render.py")


if __name__ == "__main__":
    main()
