"""Runs `pastnet scenario` on real processes."""

import json
import os
import subprocess
import sys
import tempfile
import traceback

IS_CONTROL = "control" in sys.argv[1:]


def run_scenario(text, has_fault):
    """Runs the scenario `text`, and exits with 1 if has_fault returns true for the events of its history."""
    with tempfile.TemporaryDirectory(dir=os.environ.get("PROMISE_WORK_DIRECTORY")) as directory:
        scenario_path, history_path = (
            os.path.join(directory, "scenario.toml"),
            os.path.join(directory, "history.jsonl"),
        )
        with open(scenario_path, "w") as scenario:
            scenario.write(text)
        subprocess.run(
            [
                os.environ["PASTNET_BINARY"],
                "scenario",
                scenario_path,
                "--history",
                history_path,
                "--directory",
                os.path.join(directory, "run"),
            ]
        )
        try:
            exit_code = int(bool(has_fault([json.loads(line) for line in open(history_path)])))
        except Exception:
            traceback.print_exc()
            exit_code = 2
    sys.exit(exit_code)
