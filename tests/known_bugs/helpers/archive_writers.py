"""Starts gateways with given settings, and finds the history table and the public log of their archives."""

import os
from pathlib import Path

from clusters import SENSOR_TABLE_HEADER
from commands import write_file
from harness import Cluster, require_condition, wait_until, write_temporary_table
from http_mocks import MockCosigner

TWO_METERS = SENSOR_TABLE_HEADER + "m1,weir,flow,cfs,1s\nm2,ditch,flow,cfs,1s\n"


def start_cell_without_gateway(sensor_table=TWO_METERS):
    cluster = Cluster(
        *("--stations", 7, "--sensors-file", write_temporary_table(sensor_table)),
        *("--window-length", 1, "--seal-interval", "2s", "--testimony-interval", "500ms"),
    )
    cluster.run_command("up", "--no-gateway")
    return cluster


def write_gateway_settings(cluster, settings):
    os.makedirs(os.path.join(cluster.deployment, "gateway"), exist_ok=True)
    write_file(cluster, "deployment/gateway/gateway.toml", settings)


def start_gateway(cluster, settings=""):
    write_gateway_settings(cluster, settings)
    return cluster.start_command("gateway")


def kill_process(process):
    process.kill()
    process.wait()


def add_cosigner(cluster):
    """Returns a cosigner with the cluster's clock, and writes policy.txt. The gateway must start afterwards."""
    cosigner = MockCosigner(lambda _: cluster.get_time())
    write_gateway_settings(cluster, cosigner.settings)
    write_file(cluster, "policy.txt", cluster.run_command("cosigning", "--policy").stdout)
    return cosigner


def get_archive_root(cluster, name="archive"):
    """Returns the directory with `log`, `history` and the cells."""
    return Path(cluster.deployment, "gateway", name, "v1", cluster.fingerprint)


def wait_for_setup(predicate, description, timeout_s=90):
    """Returns the first true result of `predicate`, and fails the setup after `timeout_s`."""
    result = wait_until(predicate, timeout_s, 0.25)
    return require_condition(result, f"timeout of {timeout_s} s while waiting for {description}")
