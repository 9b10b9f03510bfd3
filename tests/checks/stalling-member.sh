#!/usr/bin/env bash
# Checks on real processes that a member which keeps requests open stops neither the archive nor its own replacement.
set -euo pipefail
exec bash "$(dirname "$0")/known-bugs.sh" 'unanswered-request*'
