"""A follower must show the backlog of a 72-hour outage in time. Simulates for about 15 minutes."""

import json
import os
import subprocess
import sys
from pathlib import Path

scenario = Path(__file__).with_name("backlog-of-72-hours.toml")
command = [os.environ["PASTNET_BINARY"], "scenario", scenario, "--simulate", "--json"]
report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
print(report["violations"][:5], report["missed_expectations"])
sys.exit(1 if report["violations"] or report["missed_expectations"] else 0)
