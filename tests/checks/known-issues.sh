#!/usr/bin/env bash
# Checks that KNOWN_ISSUES.md is current, and that each test that it names exists.
exec python3 "$(dirname "$0")/../../known-issues/render.py" --check
