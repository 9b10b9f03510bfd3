#!/usr/bin/env bash
# Clicks through the dashboard in headless Chromium. Set SCREENSHOT_DIRECTORY to keep screenshots.
source "$(dirname "$0")/../gateway/environment.sh"
command -v chromium >/dev/null || { apt-get update -qq && apt-get install -y -qq chromium; }
pytest test_dashboard.py
