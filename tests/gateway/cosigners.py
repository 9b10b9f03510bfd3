"""Real `litewitness` processes, for a check that has called `require_litewitness`."""

import os
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from cluster import Cluster, find_free_ports, wait_until


def run_program(*command: str | Path) -> str:
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, f"{command}: {result.stderr}"
    return result.stdout


class Cosigner:
    """One `litewitness`, with the `ssh-agent` that holds its key."""

    def __init__(self, directory: Path, name: str) -> None:
        directory.mkdir()
        self.directory, self.name = directory, name
        self.port = find_free_ports(1)[0]
        self.processes: list[subprocess.Popen[bytes]] = []
        run_program("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", directory / "key")
        arguments = ["cosigning", "--key-of", name, str(directory / "key.pub")]
        self.key = run_program(os.environ["PASTNET"], *arguments).strip()

    def add_log(self, log_key: str) -> None:
        options = ["-db", str(self.directory / "litewitness.db"), "-origin", log_key.split("+")[0]]
        run_program("witnessctl", "add-log", *options)
        run_program("witnessctl", "add-key", *options, "-key", log_key)

    def start(self) -> None:
        # Relative paths keep the socket's name within its length limit.
        agent_socket = self.directory / "agent"
        agent_socket.unlink(missing_ok=True)
        self.start_process("ssh-agent", "-D", "-a", "agent")
        environment = {**os.environ, "SSH_AUTH_SOCK": "agent"}
        wait_until(
            "ssh-agent has the key",
            lambda: (
                subprocess.call(["ssh-add", "-q", "key"], cwd=self.directory, env=environment) == 0
            ),
        )
        fingerprint = run_program("ssh-keygen", "-l", "-f", self.directory / "key.pub").split()[1]
        options = f"-name {self.name} -key {fingerprint} -listen 127.0.0.1:{self.port}"
        self.start_process("litewitness", "-ssh-agent", "agent", *options.split())
        wait_until(f"{self.name} listens", self.is_listening)

    def start_process(self, *command: str) -> None:
        with (self.directory / "output.log").open("a") as log:
            process = subprocess.Popen(command, cwd=self.directory, stdout=log, stderr=log)
        self.processes.append(process)

    def is_listening(self) -> bool:
        assert self.processes[-1].poll() is None, (self.directory / "output.log").read_text()
        with socket.socket() as connection:
            return connection.connect_ex(("127.0.0.1", self.port)) == 0

    def stop(self) -> None:
        while self.processes:
            process = self.processes.pop()
            process.kill()
            process.wait()

    def format_settings(self) -> str:
        return f"[[cosigners]]\nkey = '{self.key}'\nurl = 'http://127.0.0.1:{self.port}'\n"


@contextmanager
def start_cosigners(cluster: Cluster, settings: str = "") -> Iterator[list[Cosigner]]:
    """Starts four cosigners for the log of `cluster`, whose gateway must start afterwards.

    It writes gateway.toml with `settings` at its top, and `policy.txt` in the cluster's directory.
    That needs three cosigners, and starts now.
    """
    cluster.write_gateway_file("gateway.toml", settings)
    log_key = cluster.run_command("cosigning").split()[4]
    with ExitStack() as stack:
        cosigners = []
        for index in range(4):
            cosigner = Cosigner(cluster.directory / f"cosigner-{index}", f"example.org/{index}")
            stack.callback(cosigner.stop)
            cosigner.add_log(log_key)
            cosigner.start()
            cosigners.append(cosigner)
        settings += "".join(cosigner.format_settings() for cosigner in cosigners)
        cluster.write_gateway_file("gateway.toml", settings)
        (cluster.directory / "policy.txt").write_text(cluster.run_command("cosigning", "--policy"))
        yield cosigners
