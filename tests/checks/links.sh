#!/usr/bin/env bash
# Checks the links and the indexes of the manual and the journal.
exec python3 "$(dirname "$0")/../docs/check_links.py"
