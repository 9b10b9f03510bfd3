"""Puts a TCP proxy with a fixed delay in front of a station's backhaul port, by `[listen]` in its station.toml."""

import queue
import socket
import threading
import time


def forward_bytes(source, destination, delay_s):
    chunks = queue.Queue()

    def send_chunks():
        try:
            while (item := chunks.get())[1]:
                time.sleep(max(0, item[0] - time.monotonic()))
                destination.sendall(item[1])
            destination.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    threading.Thread(target=send_chunks, daemon=True).start()
    try:
        while data := source.recv(65536):
            chunks.put((time.monotonic() + delay_s, data))
    except OSError:
        pass
    chunks.put((0, b""))


def add_link_delay(cluster, station, delay_s):
    """Call it before `station` starts. Each direction of the connections to `station` takes delay_s."""
    entries = next(record["stations"] for record in cluster.read_records() if "stations" in record)
    host, port = entries[int(station.split("-")[1])]["backhaul_addresses"][0].split(":")
    with socket.create_server((host, 0)) as reserved:
        target = reserved.getsockname()
    with open(cluster.get_station_path(station, "station.toml"), "a") as file:
        file.write(f'backhaul = "{host}:{target[1]}"\n')
    listener = socket.create_server((host, int(port)))

    def accept_connections():
        while True:
            client = listener.accept()[0]
            try:
                server = socket.create_connection(target)
            except OSError:
                client.close()
                continue
            for source, destination in [(client, server), (server, client)]:
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(
                    target=forward_bytes, args=(source, destination, delay_s), daemon=True
                ).start()

    threading.Thread(target=accept_connections, daemon=True).start()
