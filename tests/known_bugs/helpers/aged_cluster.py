"""A deployment with a generated history. $HISTORY_BUILDER is the example `build_history`."""

import glob
import os
import re
import tempfile

from archives import get_archive_path
from harness import BINARY, Cluster, require_condition, wait_until

DAY_S = 86_400
DEFAULT_BUILDER = os.path.join(os.path.dirname(BINARY), "examples", "build_history")


class AgedCluster(Cluster):
    """One cell with `day_count` days of hourly seals, and an archive without a log. It is not started.

    The live sensors follow the `site_count` others, and sample every second.
    """

    def __init__(self, day_count, *options, site_count=3, live_sensor_count=0, seal_interval_s=4):
        self.directory = tempfile.mkdtemp(
            prefix="promise-", dir=os.environ.get("PROMISE_WORK_DIRECTORY")
        )
        self.deployment, self.history = self.get_path("deployment"), self.get_path("history.jsonl")
        self.binary, self.children, self.clock_offset_s = BINARY, [], 0
        Cluster.instances.append(self)
        result = self.run_command(
            *(self.deployment, "--shape=long", "--cells=1", "--full-sensors=0"),
            *(f"--days={day_count}", f"--sensors={site_count}", "--live-period-ms=1000"),
            *(
                f"--live-sensors={live_sensor_count}",
                f"--seal-interval-ms={seal_interval_s * 1000}",
            ),
            *options,
            binary=os.environ.get("HISTORY_BUILDER", DEFAULT_BUILDER),
        )
        self.fingerprint = re.search(r"root fingerprint (\w+)", result.stdout + result.stderr)[1]
        self.history_mark_path = os.path.join(self.deployment, "gateway", "history-is-current")

    def wait_for_month_checkpoint(self):
        """Returns once the archive has a month checkpoint and a current history table."""
        pattern = get_archive_path(self) + "/v1/*/cell-0/months/*/*"
        is_ready = wait_until(
            lambda: os.path.exists(self.history_mark_path) and glob.glob(pattern), 120
        )
        require_condition(is_ready, "no month checkpoint or history table after 120 s")
