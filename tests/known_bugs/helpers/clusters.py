"""Starts the deployments that several cases share."""

import os
import shutil

from harness import BINARY, Cluster, write_temporary_table

SENSOR_TABLE_HEADER = "id,site,variables,units,sample period\n"


def start_cluster(sensor_table, installation_age_s=0):
    """Starts one cell with the CSV text sensor_table, provisioned installation_age_s ago, with fast testimony and seals."""
    cluster = Cluster(
        *(
            "--stations",
            7,
            "--sensors-file",
            write_temporary_table(sensor_table),
            "--window-length",
            1,
        ),
        *("--testimony-interval", "500ms", "--seal-interval", "3s"),
        clock_offset_s=-installation_age_s,
    )
    cluster.clock_offset_s, cluster.confirms_time = 0, installation_age_s > 0
    cluster.start_stations()
    cluster.confirms_time = True
    return cluster


def start_two_sensor_cluster(binary=BINARY):
    """Starts one cell with two sensors that sample every second and have a witness in every block."""
    cluster = Cluster(
        *("--stations", 7, "--sensors", 2, "--sample-period", "1s", "--window-length", 1),
        *("--testimony-interval", "1s"),
        binary=binary,
    )
    cluster.run_command("up")
    return cluster


def copy_operator_machine(cluster, name):
    """Returns the deployment directory of a further operator machine, which has no stations."""
    directory = cluster.get_path(name)
    ignore = shutil.ignore_patterns("stations", "sensors", "run", "gateway", "retired", "bundles")
    shutil.copytree(cluster.deployment, directory, ignore=ignore)
    return directory


def copy_reader_machine(cluster, name, operator_key=None):
    """Returns the deployment directory of a second machine, with `operator_key` if it is not None."""
    directory = cluster.get_path(name)
    os.makedirs(os.path.join(directory, "operator"))
    for file_name in ("deployment.toml", "registry", "reader.key", "coverage"):
        shutil.copy(os.path.join(cluster.deployment, file_name), directory)
    if operator_key:
        shutil.copy(operator_key, os.path.join(directory, "operator", "operator.key"))
    return directory
