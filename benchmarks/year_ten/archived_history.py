"""Checks a new archive, late readings, and damaged or missing packs, on real processes.

Usage: archived_history.py PASTNET BUILD_HISTORY. It compares with the generator's answers.
"""

import csv
import io
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from answers import DAY_MS, TOTAL_OPTIONS, Answers, WrongAnswerError, format_time

MONTH_MS = 30 * DAY_MS
CLOSING_DELAY_MS = 7 * DAY_MS
TIMEOUT_S = 600
VERIFIER = Path(__file__).parents[2] / "verifier/verify_exhibit.py"
PACK_WARNING = "instead of a pack"


def wait_until(description: str, is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"not true after {TIMEOUT_S} s: {description}")
        time.sleep(0.5)
    print(description, flush=True)


def require(condition: object, description: str) -> None:
    if not condition:
        raise WrongAnswerError(f"expected that {description}")


def get_first_ms(path: Path) -> int:
    return int(path.name.split("-")[0])


class Deployment:
    def __init__(self, pastnet: str, directory: Path) -> None:
        self.pastnet, self.directory, self.answers = pastnet, directory, Answers(directory)
        self.archive = directory / "gateway/archive"
        self.from_ms = self.answers.from_ms // DAY_MS * DAY_MS + DAY_MS
        self.closed_until_ms = (self.answers.to_ms - CLOSING_DELAY_MS) // MONTH_MS * MONTH_MS
        # After the closed months, so that the month checkpoints of the backlog are read too.
        self.checked_until_ms = self.answers.to_ms // DAY_MS * DAY_MS - 5 * DAY_MS
        self.month_count = self.closed_until_ms // MONTH_MS - self.answers.from_ms // MONTH_MS

    def run_command(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        command = [self.pastnet, arguments[0], "--deployment", self.directory, *arguments[1:]]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        require(result.returncode == 0, f"{arguments} succeeds: {result.stderr}")
        return result

    def run_audit(self) -> subprocess.CompletedProcess[str]:
        options = ["--archive", str(self.archive), "--root", self.answers.root_fingerprint]
        command = [self.pastnet, "audit", *options]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def list_objects(self, pattern: str) -> list[Path]:
        return sorted(self.archive.rglob(pattern), key=get_first_ms)

    def count_finished_months(self) -> int:
        starts_ms = {*map(get_first_ms, self.list_objects("*.0.month"))}
        return sum(start_ms < self.closed_until_ms for start_ms in starts_ms)

    def run_gateway_until_months_are_finished(self) -> None:
        self.run_command("up", "--timeout", "300s")
        wait_until(
            "every closed month is finished",
            lambda: (
                self.count_finished_months() >= self.month_count
                and any(self.list_objects("*.checkpoint"))
            ),
        )
        self.run_command("down")

    def list_range_options(self, to_ms: int) -> list[str]:
        return ["--from", format_time(self.from_ms), "--to", format_time(to_ms)]

    def check_query(self) -> str:
        """Returns the warnings."""
        to_ms = self.answers.to_ms
        result = self.run_command("query", "--all", *self.list_range_options(to_ms))
        rows = csv.DictReader(io.StringIO(result.stdout))
        self.answers.check_rows(rows, self.answers.sensors, self.from_ms, to_ms)
        # This option reads only the stations.
        direct = self.run_command("query", "--all", "--all-rows", *self.list_range_options(to_ms))
        require(result.stdout == direct.stdout, "the archive changes no byte of the rows")
        return result.stderr

    def check_totals(self, *options: str | Path) -> None:
        to_ms = self.checked_until_ms
        for kind, kind_options in TOTAL_OPTIONS.items():
            sites = sorted({it.site for it in self.answers.sensors.values() if it.kind == kind})
            selection = [f"--site={site}" for site in sites] + self.list_range_options(to_ms)
            result = self.run_command(
                "total", *selection, *kind_options, "--interval=day", *options
            )
            rows = csv.DictReader(io.StringIO(result.stdout))
            self.answers.check_totals(rows, sites, self.from_ms, to_ms)

    def check_archive_alone(self) -> None:
        to_ms = self.checked_until_ms
        self.check_totals("--archive", self.archive, "--as-of", format_time(to_ms))
        sensors = [it.sensor for it in self.answers.sensors.values() if it.site == "site-0"]
        with tempfile.TemporaryDirectory() as directory:
            exhibit = Path(directory, "exhibit")
            options = ["--site=site-0", *self.list_range_options(to_ms)]
            self.run_command("exhibit", "--archive", self.archive, "--output", exhibit, *options)
            with (exhibit / "readings.csv").open() as file:
                self.answers.check_rows(csv.DictReader(file), sensors, self.from_ms, to_ms)
            for verifier in [self.pastnet, "verify"], [sys.executable, str(VERIFIER)]:
                command = [*verifier, str(exhibit), "--root", self.answers.root_fingerprint]
                subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def move_files(moves: dict[Path, Path]) -> None:
    for source, target in moves.items():
        source.rename(target)


def erase_second_half(path: Path) -> bytes:
    """Returns the previous content."""
    content = path.read_bytes()
    path.write_bytes(content[: len(content) // 2].ljust(len(content), b"\0"))
    return content


def check_audit(deployment: Deployment) -> None:
    result = deployment.run_audit()
    require(result.returncode == 0, f"the audit accepts the archive: {result}")
    months = [it for it in deployment.list_objects("*.month") if not it.name.endswith(".0.month")]
    for kind, paths in ("month checkpoint", months), ("pack", deployment.list_objects("*.pack")):
        contents = {path: erase_second_half(path) for path in paths}
        result = deployment.run_audit()
        is_reported = result.returncode == 1 and f"Archive: the {kind} of cell 0" in result.stdout
        require(is_reported, f"the audit reports a damaged {kind}: {result}")
        for path, content in contents.items():
            path.write_bytes(content)
    print("the audit reads month checkpoints and packs", flush=True)


def check_deployment(deployment: Deployment) -> None:
    # The cell gets one old seal only after the archive has finished its month.
    seals = sorted(deployment.directory.rglob("*.seal"), key=get_first_ms)
    late = next(it for it in seals if get_first_ms(it) >= deployment.closed_until_ms - 20 * DAY_MS)
    copies = deployment.directory.rglob(f"{late.name}*")
    moves = {path: deployment.directory.parent / str(index) for index, path in enumerate(copies)}
    move_files(moves)
    deployment.run_gateway_until_months_are_finished()
    hourly = deployment.list_objects("*.checkpoint")
    is_recent = get_first_ms(hourly[0]) > deployment.answers.to_ms - 2 * DAY_MS
    require(is_recent, "a new archive has hourly checkpoints only of its last day")

    move_files({target: source for source, target in moves.items()})
    deployment.run_command("up", "--no-gateway", "--timeout", "300s")
    require(not deployment.check_query(), "an intact archive causes no warning")
    deployment.check_totals()
    print("a reading that the archive lacks is not hidden", flush=True)

    # Without its mark, the month is compared with the stations at once instead of within a day.
    markers = [it for it in deployment.list_objects("*.0.month") if it.name < late.name]
    markers[-1].unlink()
    deployment.run_gateway_until_months_are_finished()
    deployment.check_archive_alone()
    print("the archive alone proves every reading", flush=True)
    check_audit(deployment)

    deployment.run_command("up", "--no-gateway", "--timeout", "300s")
    for pack in deployment.list_objects("*.pack"):
        erase_second_half(pack)
    require(PACK_WARNING in deployment.check_query(), "a query reads the packs")
    deployment.check_archive_alone()
    for path in deployment.list_objects("*.pack"):
        path.unlink()
    deployment.run_command("up", "--timeout", "300s")
    wait_until(
        "missing packs are built again",
        lambda: len(deployment.list_objects("*.pack")) >= deployment.month_count - 1,
    )


def main() -> None:
    pastnet, build_history = sys.argv[1:]
    with tempfile.TemporaryDirectory() as work_directory:
        directory = Path(work_directory, "deployment")
        options = ["--shape=long", "--days=70", "--cells=1", "--sensors=9", "--full-sensors=0"]
        subprocess.run([build_history, directory, *options, "--no-archive"], check=True)
        deployment = Deployment(pastnet, directory)
        try:
            check_deployment(deployment)
        finally:
            deployment.run_command("down")


if __name__ == "__main__":
    main()
