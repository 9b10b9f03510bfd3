#!/usr/bin/env bash
# Clicks through the dashboard in headless Chromium. Set SCREENSHOT_DIRECTORY to keep screenshots.
source "$(dirname "$0")/../gateway/environment.sh"
require_debian_packages chromium chromium
require_dashboard_packages
pytest test_dashboard.py test_dashboard_token.py
