"""PostgreSQL with two standbys, one of which must have flushed each commit."""

import asyncio
from functools import partial
from pathlib import Path

import asyncpg

from load import Reading, Writer, WriterFactory
from servers import REPLICA_COUNT, Peer, allocate_ports

USER = "benchmark"
SETTINGS = {
    "listen_addresses": "127.0.0.1",
    "unix_socket_directories": "",
    "fsync": "on",
    "synchronous_commit": "on",
    "max_connections": "600",
    "shared_buffers": "512MB",
    "wal_buffers": "64MB",
    "max_wal_size": "16GB",
    "checkpoint_timeout": "1h",
    "autovacuum": "off",
    "track_activities": "off",
    "track_counts": "off",
    "update_process_title": "off",
    "commit_siblings": "0",
}
# The table has no index, which favours PostgreSQL: it can neither find nor deduplicate a reading.
CREATE_TABLE = (
    "CREATE TABLE readings (sensor int, sequence_index int, timestamp_ms bigint, value int)"
)
INSERT_ROW = "INSERT INTO readings VALUES ($1, $2, $3, $4)"
INSERT_COLUMNS = (
    "INSERT INTO readings "
    "SELECT unnest($1::int[]), unnest($2::int[]), unnest($3::bigint[]), unnest($4::int[])"
)


async def open_connection(port: int) -> "asyncpg.Connection[asyncpg.Record]":
    """Connects to the replica at `port`."""
    return await asyncpg.connect(
        host="127.0.0.1", port=port, user=USER, database="postgres", ssl=False
    )


async def open_writers(port: int, count: int) -> list[Writer]:
    """Opens one connection per writer. asyncpg prepares each statement once."""

    async def write_readings(
        connection: "asyncpg.Connection[asyncpg.Record]", readings: list[Reading]
    ) -> None:
        if len(readings) == 1:
            await connection.execute(INSERT_ROW, *readings[0])
        else:
            await connection.execute(INSERT_COLUMNS, *zip(*readings, strict=True))

    return [partial(write_readings, await open_connection(port)) for _ in range(count)]


def fetch_value(port: int, statement: str) -> int:
    """Runs `statement` and returns its first value, or 0 if it has none."""

    async def run_statement() -> int:
        connection = await open_connection(port)
        try:
            return int(await connection.fetchval(statement) or 0)
        finally:
            await connection.close()

    return asyncio.run(run_statement())


class PostgresqlPeer(Peer):
    """The executable is `postgres`; `initdb` and `pg_basebackup` are beside it."""

    ports: list[int]

    def start_replicas(self, settings: dict[str, str]) -> WriterFactory:
        self.ports = allocate_ports(REPLICA_COUNT)
        primary_port, tools = self.ports[0], self.executable.parent
        self.run_command([tools / "initdb", "-D", "0", "-U", USER, "-A", "trust", "--no-sync"])
        self.start_replica(0, SETTINGS | settings)
        errors = (OSError, asyncpg.CannotConnectNowError)
        self.wait_until("the primary", lambda: fetch_value(primary_port, "SELECT 1") == 1, errors)
        fetch_value(primary_port, CREATE_TABLE)
        fetch_value(primary_port, "ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (*)'")
        for index in range(1, REPLICA_COUNT):
            source = f"host=127.0.0.1 port={primary_port} user={USER}"
            backup_options = ["-R", "--checkpoint=fast", "--no-sync"]
            self.run_command(
                [tools / "pg_basebackup", "-d", source, "-D", str(index), *backup_options]
            )
            self.start_replica(index, SETTINGS | settings)
        fetch_value(primary_port, "SELECT pg_reload_conf()")
        standby_count = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'"
        self.wait_until("the standbys", lambda: fetch_value(primary_port, standby_count) == 2)
        return partial(open_writers, primary_port)

    def start_replica(self, index: int, settings: dict[str, str]) -> None:
        """Starts the server whose data directory is called `index`."""
        options = [f"--{name}={value}" for name, value in settings.items()]
        command: list[str | Path] = [self.executable, "-D", str(index), *options]
        self.processes.append(self.spawn_process([*command, "-p", str(self.ports[index])]))

    def count_readings(self) -> list[int]:
        return [fetch_value(port, "SELECT count(*) FROM readings") for port in self.ports]
