"""Both verifiers under a policy, on exhibits of a real deployment with real cosigners."""

import shutil
import subprocess
import sys
import time
import urllib.request
from datetime import UTC, datetime
from pathlib import Path

from cluster import Cluster, create_cluster, wait_until
from cosigners import start_cosigners
from test_public_log import find_log, run_fleet, wait_until_logged

PYTHON_VERIFIER = Path(__file__).resolve().parents[2] / "verifier" / "verify_exhibit.py"
SENSORS = """id,site,variable,unit,sample_period
meter,weir,flow,cfs,500ms
other,canal,flow,cfs,500ms
"""


def format_now() -> str:
    return datetime.now(UTC).isoformat(timespec="milliseconds")


class Recipient:
    """Has the fingerprint, the policy in the cluster's directory, and the log."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.log = cluster, find_log(cluster)
        self.root = cluster.get_status()["root_fingerprint"]

    def check_exhibit(self, exhibit: str, options: str, exit_code: int, text: str) -> None:
        """Requires exit_code and text from both verifiers. LOG in options stands for the log."""
        arguments = [exhibit, "--root", self.root, "--site", "weir"]
        arguments += [self.log if word == "LOG" else word for word in options.split()]
        command = [sys.executable, "-B", str(PYTHON_VERIFIER), *arguments]
        for result in (
            self.cluster.try_command("verify", *arguments),
            subprocess.run(
                command, cwd=self.cluster.directory, capture_output=True, text=True, check=False
            ),
        ):
            output = result.stdout + result.stderr
            assert result.returncode == exit_code, f"{result.args}: {output}"
            assert text in output, f"{result.args}: {output}"


def make_exhibit(cluster: Cluster, name: str, *options: str) -> str:
    """Returns the command's stderr."""
    shutil.rmtree(cluster.directory / name, ignore_errors=True)
    result = cluster.try_command("exhibit", "--site", "weir", "--output", name, *options)
    assert result.returncode == 0, result.stderr
    return result.stderr


def make_cosigned_exhibit(cluster: Cluster, name: str, *options: str) -> None:
    """Repeats the exhibit until the command no longer warns of missing cosignatures."""
    wait_until_logged(cluster)
    wait_until(
        "the exhibit is cosigned",
        lambda: "not cosigned" not in make_exhibit(cluster, name, *options),
    )


def test_a_policy_accepts_the_honest_history_and_exposes_the_insider(tmp_path: Path) -> None:
    (tmp_path / "sensors.csv").write_text(SENSORS)
    options = "--stations 7 --sensors-file sensors.csv --seal-interval 3s"
    with (
        create_cluster(tmp_path, *options.split()) as cluster,
        start_cosigners(cluster) as cosigners,
    ):
        deployment, start = tmp_path / "deployment", format_now()
        shutil.copytree(deployment, tmp_path / "stolen-keys")
        cluster.run_command("up")
        run_fleet(cluster)
        recipient, with_log = Recipient(cluster), "--policy policy.txt --log LOG"
        make_cosigned_exhibit(cluster, "first", "--total", "flow", "--from", start)
        recipient.check_exhibit("first", "", 0, "Against the observatory")
        recipient.check_exhibit("first", "--policy policy.txt", 0, "which --log checks")
        recipient.check_exhibit("first", with_log, 0, "is omitted as of")
        url = cluster.get_status()["gateway_url"].rstrip("/")
        urllib.request.urlretrieve(f"{url}/api/v1/exhibit?site=weir", tmp_path / "first.zip")
        recipient.check_exhibit("first.zip", with_log, 0, "verified rows, dated")
        arguments = ["--root", recipient.root, "--policy", "policy.txt", "--log", f"{url}/log"]
        assert "is omitted as of" in cluster.run_command("verify", "first", *arguments)

        # An exhibit does not wait for a quorum that is down, and the later cosignatures are late.
        for cosigner in cosigners[2:]:
            cosigner.stop()
        outage_start = format_now()
        run_fleet(cluster)
        make_exhibit(cluster, "outage", "--from", outage_start)
        recipient.check_exhibit("outage", "--policy policy.txt", 3, "is not cosigned")
        time.sleep(3)
        for cosigner in cosigners[2:]:
            cosigner.start()
        policy = (tmp_path / "policy.txt").read_text()
        lines = [line for line in policy.splitlines() if not line.startswith("max-logging-delay")]
        (tmp_path / "strict.txt").write_text("\n".join([*lines, "max-logging-delay 2s"]))

        def is_accepted() -> bool:
            make_exhibit(cluster, "outage", "--from", outage_start)
            return cluster.try_command("verify", "outage", *arguments).returncode == 0

        wait_until("the quorum has cosigned the outage", is_accepted)
        recipient.check_exhibit("outage", "--policy strict.txt", 3, "within the policy's delay")

        # An exhibit from before a declaration omits it. A new one lists it and the exclusion.
        reason = ["--reason", "test", "--yes"]
        cluster.run_command("declare", "--sensor", "meter", "--at", outage_start, *reason)
        exclusion = ["--site", "weir", "--variable", "flow", "--from", start, "--to", outage_start]
        cluster.run_command("annotate", *exclusion, "--exclude", *reason)
        make_cosigned_exhibit(cluster, "declared")
        recipient.check_exhibit("outage", "", 0, "Accepted")
        recipient.check_exhibit("outage", with_log, 3, "omits the logged declaration")
        recipient.check_exhibit("declared", with_log, 0, "exclusion")
        assert ",tainted," in (tmp_path / "declared" / "readings.csv").read_text()

        # With a copy of every key, the insider makes another history. The cosigners refuse its log.
        cluster.run_command("down")
        shutil.copytree(recipient.log, tmp_path / "public-log")
        recipient.log = "public-log"
        deployment.rename(tmp_path / "honest-deployment")
        (tmp_path / "stolen-keys").rename(deployment)
        cluster.run_command("up")
        run_fleet(cluster)
        make_exhibit(cluster, "forged")
        recipient.check_exhibit("forged", "", 0, "Accepted")
        recipient.check_exhibit("forged", with_log, 3, "that the policy's quorum cosigned")
        recipient.check_exhibit("declared", with_log, 0, "Proved against the observatory")
