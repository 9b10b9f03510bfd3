"""Shared by this directory's scripts: further operator machines, and logged commands."""

import os
import shutil
import sys
import time

from harness import log_message

IS_CONTROL = "control" in sys.argv[1:]


def copy_machine(cluster, name):
    """Returns the deployment directory of a further operator machine, which has no stations."""
    directory = cluster.get_path(name)
    ignore = shutil.ignore_patterns("stations", "sensors", "run", "gateway", "retired", "bundles")
    shutil.copytree(cluster.deployment, directory, ignore=ignore)
    return directory


def stop_machines(cluster, *directories):
    for directory in directories:
        cluster.run_command("down", check=False, deployment=directory)


def run_logged(cluster, *arguments, **options):
    """Runs a command that may fail, and logs its exit code and the end of its output."""
    result = cluster.run_command(*arguments, check=False, **options)
    output = (result.stdout[-400:] + result.stderr[-700:]).strip()
    log_message(" ".join(map(str, arguments)), "->", result.returncode, output)
    return result


def read_text(*parts):
    """Returns the content of a file, or "" if it does not exist."""
    try:
        with open(os.path.join(*parts)) as file:
            return file.read()
    except FileNotFoundError:
        return ""


def kill_when(child, predicate, timeout_s=60):
    """Sends SIGKILL to child as soon as predicate returns true."""
    deadline = time.time() + timeout_s
    while not predicate():
        if child.poll() is not None or time.time() > deadline:
            raise RuntimeError("the command ended first: " + read_text(child.log_path))
        time.sleep(0.001)
    child.kill()
    child.wait()
