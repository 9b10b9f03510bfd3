"""etcd with three members, written to through its leader."""

import struct
from functools import partial

import grpc
from aetcd import rpc

from load import Reading, Writer, WriterFactory
from servers import REPLICA_COUNT, Peer, allocate_ports

KEY = struct.Struct(">II")
VALUE = struct.Struct(">Qi")
# etcd reads each of its flags from an ETCD_ variable.
SETTINGS = {
    "ETCD_QUOTA_BACKEND_BYTES": str(8 << 30),
    "ETCD_SNAPSHOT_COUNT": "10000000",
    "ETCD_BACKEND_BATCH_INTERVAL": "1s",
    "ETCD_BACKEND_BATCH_LIMIT": "100000",
    "ETCD_ELECTION_TIMEOUT": "2000",
    "GOGC": "800",
}


def create_put_request(reading: Reading) -> rpc.PutRequest:
    """The index comes first in the key, so that writes append to the key space."""
    key = KEY.pack(reading.sequence_index, reading.sensor)
    return rpc.PutRequest(key=key, value=VALUE.pack(reading.timestamp_ms, reading.value))


async def open_writers(port: int, count: int) -> list[Writer]:
    """Opens one HTTP/2 connection that all writers share."""
    channel = grpc.aio.insecure_channel(f"127.0.0.1:{port}", [("grpc.enable_http_proxy", 0)])
    await channel.channel_ready()
    stub = rpc.KVStub(channel)

    async def write_readings(readings: list[Reading]) -> None:
        if len(readings) == 1:
            await stub.Put(create_put_request(readings[0]))
        else:
            puts = [rpc.RequestOp(request_put=create_put_request(item)) for item in readings]
            await stub.Txn(rpc.TxnRequest(success=puts))

    return [write_readings] * count


def open_channel(port: int) -> grpc.Channel:
    """Opens a blocking connection to the member at `port`."""
    return grpc.insecure_channel(f"127.0.0.1:{port}", [("grpc.enable_http_proxy", 0)])


def is_leader(port: int) -> bool:
    """Returns whether the member at `port` leads the cluster."""
    with open_channel(port) as channel:
        status = rpc.MaintenanceStub(channel).Status(rpc.StatusRequest(), timeout=2)
        return bool(status.leader == status.header.member_id)


def count_keys(port: int) -> int:
    """Counts the keys that the member at `port` has applied."""
    request = rpc.RangeRequest(key=b"\0", range_end=b"\0", count_only=True, serializable=True)
    with open_channel(port) as channel:
        return int(rpc.KVStub(channel).Range(request).count)


class EtcdPeer(Peer):
    """The executable is `etcd`."""

    ports: list[int]

    def start_replicas(self, settings: dict[str, str]) -> WriterFactory:
        ports = allocate_ports(2 * REPLICA_COUNT)
        urls = [f"http://127.0.0.1:{port}" for port in ports]
        self.ports, peer_urls = ports[:REPLICA_COUNT], urls[REPLICA_COUNT:]
        for index, peer_url in enumerate(peer_urls):
            member = {
                "ETCD_NAME": str(index),
                "ETCD_LISTEN_CLIENT_URLS": urls[index],
                "ETCD_ADVERTISE_CLIENT_URLS": urls[index],
                "ETCD_LISTEN_PEER_URLS": peer_url,
                "ETCD_INITIAL_ADVERTISE_PEER_URLS": peer_url,
                "ETCD_INITIAL_CLUSTER": ",".join(f"{i}={url}" for i, url in enumerate(peer_urls)),
            }
            environment = SETTINGS | settings | member
            self.processes.append(self.spawn_process([self.executable], environment))
        self.wait_until("a leader", lambda: any(map(is_leader, self.ports)), (grpc.RpcError,))
        return partial(open_writers, next(filter(is_leader, self.ports)))

    def count_readings(self) -> list[int]:
        return [count_keys(port) for port in self.ports]
