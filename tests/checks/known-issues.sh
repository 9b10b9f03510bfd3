#!/usr/bin/env bash
# Checks that KNOWN_ISSUES.md and the README's "Known issues" are current, and that each named test exists.
exec python3 "$(dirname "$0")/../../known-issues/render.py" --check
