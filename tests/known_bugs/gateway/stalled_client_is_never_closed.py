"""G23: the gateway must end the connection of a client that stops reading, after 60 s.

Part 1: ten clients request the change feed, and read nothing. Part 2: further clients, up to the limit of 1,024
connections, send requests for a small file and read nothing. After 100 s without any traffic, the gateway must
have closed them and must answer a new client. With `control`, the clients read their responses and stay idle.
"""

import glob
import http.client
import os
import re
import resource
import socket
import sys
import time

from gateway_support import FeedClient, get_default_address, is_listening
from harness import Cluster, check_condition, log_message, read_history, run_main, wait_until

CONNECTION_LIMIT, FEED_CLIENT_COUNT, IDLE_S = 1024, 10, 100


def get_resident_mb(pid):
    return int(re.search(r"VmRSS:\s+(\d+)", open(f"/proc/{pid}/status").read())[1]) // 1024


def count_sockets(pid):
    return sum(
        os.readlink(path).startswith("socket:")
        for path in glob.glob(f"/proc/{pid}/fd/*")
        if os.path.lexists(path)
    )


def open_connection(address, path, request_count, is_control):
    host, port = address.split(":")
    if is_control:
        connection = http.client.HTTPConnection(address, timeout=60)
        connection.request("GET", path)
        connection.getresponse().read()
        return connection
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 536)
    connection.connect((host, int(port)))
    connection.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode() * request_count)
    return connection


def main():
    is_control = "control" in sys.argv
    resource.setrlimit(
        resource.RLIMIT_NOFILE, (4096, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
    )
    cluster = Cluster("--stations", 7, "--sensors", 40, "--seal-interval", "10s")
    cluster.start_stations()
    while len(read_history(cluster.history)[1]) < 100_000:
        cluster.run_fleet("3s", "--saturate", 2000)
    time.sleep(10)
    address, pid = get_default_address(cluster), cluster.get_status()["gateway_pid"]
    if not FeedClient().synchronize_rows(address):
        raise RuntimeError("the gateway has not read the history")
    base_count, base_mb = count_sockets(pid), get_resident_mb(pid)
    connections = [
        open_connection(address, "/api/v1/changes", 1, is_control) for _ in range(FEED_CLIENT_COUNT)
    ]
    time.sleep(3)
    log_message(
        f"memory went from {base_mb} MB to {get_resident_mb(pid)} MB with {FEED_CLIENT_COUNT} feed clients"
    )
    connections += [
        open_connection(address, "/openapi.json", 20, is_control)
        for _ in range(CONNECTION_LIMIT - FEED_CLIENT_COUNT)
    ]
    time.sleep(IDLE_S)
    open_count = count_sockets(pid) - base_count
    check_condition(
        open_count < FEED_CLIENT_COUNT,
        f"after {IDLE_S} s the gateway holds {open_count} connections and {get_resident_mb(pid)} MB",
    )
    check_condition(
        wait_until(lambda: is_listening(address), 20),
        "a new client gets an answer from /healthz within 20 s",
    )
    for connection in connections:
        connection.close()


run_main(main)
