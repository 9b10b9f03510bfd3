"""Starts, measures and stops the server processes of one peer."""

import contextlib
import os
import pwd
import signal
import socket
import subprocess
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from pathlib import Path

import psutil

from load import WriterFactory

REPLICA_COUNT = 3
TIMEOUT_S = 120
# PostgreSQL refuses to run as root.
SERVER_USER = pwd.getpwnam("nobody") if os.geteuid() == 0 else None


def allocate_ports(count: int) -> list[int]:
    """Returns distinct free TCP ports on loopback."""
    with contextlib.ExitStack() as stack:
        listeners = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)
        ]
        return [listener.getsockname()[1] for listener in listeners]


class Peer(ABC):
    """Three replicas that acknowledge a write once two of them have synced it to disk."""

    def __init__(self, executable: Path, directory: Path, cpus: Sequence[int]) -> None:
        self.executable = executable
        self.directory = directory
        self.cpus = cpus
        self.processes: list[subprocess.Popen[bytes]] = []
        if SERVER_USER:
            os.chown(directory, SERVER_USER.pw_uid, SERVER_USER.pw_gid)

    @abstractmethod
    def start_replicas(self, settings: dict[str, str]) -> WriterFactory:
        """Returns once the replicas accept writes. `settings` override the peer's defaults."""

    @abstractmethod
    def count_readings(self) -> list[int]:
        """Returns the number of readings that each replica can serve."""

    def spawn_process(
        self, command: Sequence[str | Path], environment: dict[str, str] | None = None
    ) -> subprocess.Popen[bytes]:
        """Starts `command` on the server cores, with its output in the log file."""
        with (self.directory / "log").open("ab") as log:
            return subprocess.Popen(
                ["taskset", "--cpu-list", ",".join(map(str, self.cpus)), *command],
                cwd=self.directory,
                env=os.environ | (environment or {}),
                user=SERVER_USER.pw_uid if SERVER_USER else None,
                stdout=log,
                stderr=log,
            )

    def run_command(self, command: Sequence[str | Path]) -> None:
        """Runs a setup command to its end."""
        if self.spawn_process(command).wait() != 0:
            raise RuntimeError(f"{command[0]} failed: {self.read_log_tail()}")

    def read_log_tail(self) -> str:
        """Returns the end of the servers' log."""
        return (self.directory / "log").read_text()[-2000:]

    def wait_until(
        self,
        description: str,
        is_done: Callable[[], bool],
        retried_errors: tuple[type[Exception], ...] = (),
    ) -> None:
        """Polls `is_done`, and fails after a timeout or when a server has exited."""
        deadline = time.monotonic() + TIMEOUT_S
        while time.monotonic() < deadline and all(p.poll() is None for p in self.processes):
            with contextlib.suppress(*retried_errors):
                if is_done():
                    return
            time.sleep(0.2)
        raise RuntimeError(f"gave up waiting for {description}: {self.read_log_tail()}")

    def measure_cpu_seconds(self) -> float:
        """Returns the CPU time of the servers and of their running and exited children."""
        total = 0.0
        for server in (psutil.Process(process.pid) for process in self.processes):
            for process in [server, *server.children(recursive=True)]:
                with contextlib.suppress(psutil.NoSuchProcess):
                    times = process.cpu_times()
                    total += times.user + times.system + times.children_user + times.children_system
        return total

    def stop_replicas(self) -> None:
        """Ends the servers at once. SIGQUIT makes PostgreSQL end its children too."""
        for process in self.processes:
            process.send_signal(signal.SIGQUIT)
        for process in self.processes:
            process.wait()
