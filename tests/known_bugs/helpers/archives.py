"""Finds the checkpoints of a gateway's archive."""

import glob
import os
import re

from harness import format_time, wait_until


def get_archive_path(cluster):
    return os.path.join(cluster.deployment, "gateway", "archive")


def list_checkpoints(archive_path, cell="*"):
    """Returns (first_ms, last_ms, as_of_ms, path) of each checkpoint, ascending."""
    checkpoints = []
    for path in glob.glob(
        os.path.join(archive_path, f"v1/*/cell-{cell}/checkpoints/*/*.checkpoint")
    ):
        times = re.match(r"(\d+)-(\d+)-\w+\.(\d+)\.checkpoint", os.path.basename(path))
        checkpoints.append((*map(int, times.groups()), path))
    return sorted(checkpoints)


def wait_until_archived(cluster, time_s, cell="*"):
    """Returns once a checkpoint of the gateway's archive covers a time after time_s."""

    def is_archived():
        return any(
            last_ms > time_s * 1000
            for _, last_ms, _, _ in list_checkpoints(get_archive_path(cluster), cell)
        )

    if not wait_until(is_archived, 90):
        raise RuntimeError(f"no checkpoint covers {format_time(time_s)} after 90 s")
