"""Runs the example firmware under QEMU and bridges its serial line to the stations' radio ports.

Prints one JSON object: the acked indices, the stack use, and the hash compressions per reading.
"""

import argparse
import json
import random
import select
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from radio import REGIONS, Concentrator, UdpRadio

SLIP_END = b"\xc0"
SLIP_ESCAPE = b"\xdb"
TRACE_LINE_PREFIX = b"Trace"


def encode_slip(message: bytes) -> bytes:
    escaped = message.replace(SLIP_ESCAPE, b"\xdb\xdd").replace(SLIP_END, b"\xdb\xdc")
    return SLIP_END + escaped + SLIP_END


def decode_slip(frame: bytes) -> bytes:
    return frame.replace(b"\xdb\xdc", SLIP_END).replace(b"\xdb\xdd", SLIP_ESCAPE)


def parse_address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    return host, int(port)


def find_compression_address(image: Path) -> int:
    """Return the address of BLAKE3's compression function in `image`."""
    symbols = subprocess.check_output(["arm-none-eabi-nm", "--demangle", image], text=True)
    (address,) = (
        line.split()[0] for line in symbols.splitlines() if "portable::compress_in_place" in line
    )
    return int(address, 16)


class Bridge:
    """The host side of the firmware's messages."""

    def __init__(
        self, serial: socket.socket, state: bytes, radios: list[UdpRadio | Concentrator]
    ) -> None:
        self.serial = serial
        self.state: bytes | None = state
        self.radios = radios
        self.received = b""
        self.acked: set[int] = set()
        self.stack_bytes: int | None = None

    def send_message(self, message: bytes) -> None:
        self.serial.sendall(encode_slip(message))

    def handle_message(self, message: bytes) -> None:
        """Handle one message. A reset can truncate it, which is like radio corruption."""
        kind, body = message[:1], message[1:]
        if kind == b"F" and body:
            for radio in self.radios:
                radio.send_packet(body)
        elif kind == b"A" and len(body) == 4:
            self.acked.add(int.from_bytes(body, "little"))
        elif kind == b"D":
            self.stack_bytes = int.from_bytes(body, "little")
        elif kind == b"P" and self.state is not None:
            self.send_message(b"S" + self.state)
            self.state = None
        elif kind in (b"P", b"!"):
            raise RuntimeError(
                "the firmware lost its state" if kind == b"P" else "the firmware panicked"
            )

    def forward_messages(self, timeout_s: float) -> None:
        """Wait up to `timeout_s` for input on either side and forward it."""
        sockets = [connection for radio in self.radios for connection in radio.sockets]
        readable, _, _ = select.select([self.serial, *sockets], [], [], timeout_s)
        for radio in self.radios:
            for packet in radio.poll_packets():
                self.send_message(b"R" + packet)
        if self.serial in readable:
            chunk = self.serial.recv(4096)
            if not chunk:
                raise RuntimeError("QEMU exited")
            *frames, self.received = (self.received + chunk).split(SLIP_END)
            for frame in frames:
                self.handle_message(decode_slip(frame))

    def wait_for_acks(self, count: int, timeout_s: float) -> None:
        expected_count, deadline = len(self.acked) + count, time.monotonic() + timeout_s
        while len(self.acked) < expected_count:
            if time.monotonic() > deadline:
                raise TimeoutError(
                    f"{len(self.acked)} readings are acked; expected {expected_count}"
                )
            self.forward_messages(0.1)

    def shut_down(self, timeout_s: float) -> None:
        deadline = time.monotonic() + timeout_s
        self.send_message(b"Q")
        while self.stack_bytes is None:
            if time.monotonic() > deadline:
                raise TimeoutError("the firmware did not drain its buffer")
            self.forward_messages(0.1)


def run_firmware(
    arguments: argparse.Namespace, bridge: Bridge, monitor: socket.socket, trace: Path
) -> dict[str, object]:
    bridge.wait_for_acks(1, arguments.timeout)
    for _ in range(arguments.resets):
        reset_time = time.monotonic() + random.uniform(0, 1)
        while time.monotonic() < reset_time:
            bridge.forward_messages(0.001)
        monitor.sendall(b"system_reset\n")
        monitor.recv(1 << 16)
    bridge.wait_for_acks(min(3, arguments.resets), arguments.timeout)
    first_count = trace.read_bytes().count(TRACE_LINE_PREFIX)
    first_index = max(bridge.acked)
    bridge.wait_for_acks(arguments.readings, arguments.timeout)
    compression_count = trace.read_bytes().count(TRACE_LINE_PREFIX) - first_count
    reading_count = max(bridge.acked) - first_index
    bridge.shut_down(arguments.timeout)
    return {
        "acked": sorted(bridge.acked),
        "stack_bytes": bridge.stack_bytes,
        "compressions_per_reading": round(compression_count / reading_count, 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("image", type=Path, help="the firmware's ELF file")
    parser.add_argument(
        "state", type=Path, help="the file from `pastnet sensor --export`; usable for one run"
    )
    parser.add_argument(
        "relays", type=parse_address, nargs="+", help="the IPv4 addresses that it printed"
    )
    parser.add_argument(
        "--readings", type=int, default=10, help="readings to measure before shutting down"
    )
    parser.add_argument(
        "--resets", type=int, default=0, help="resets at random times before those readings"
    )
    parser.add_argument("--timeout", type=float, default=300, help="seconds to wait for each phase")
    parser.add_argument(
        "--lora", choices=REGIONS, help="reach the stations through emulated packet forwarders"
    )
    parser.add_argument("--antenna-gain", type=int, default=0, help="of those forwarders, in dBi")
    arguments = parser.parse_args()

    serial, qemu_serial = socket.socketpair()
    monitor, qemu_monitor = socket.socketpair()
    radios: list[UdpRadio | Concentrator] = [
        Concentrator(address, REGIONS[arguments.lora], arguments.antenna_gain)
        if arguments.lora
        else UdpRadio(address)
        for address in arguments.relays
    ]
    bridge = Bridge(serial, arguments.state.read_bytes(), radios)
    with tempfile.TemporaryDirectory() as directory:
        trace = Path(directory) / "trace"
        command = [
            *("qemu-system-arm", "-M", "microbit", "-display", "none", "-kernel", arguments.image),
            *(
                "-chardev",
                f"socket,id=serial,fd={qemu_serial.fileno()}",
                "-serial",
                "chardev:serial",
            ),
            *("-chardev", f"socket,id=monitor,fd={qemu_monitor.fileno()}", "-mon", "monitor"),
            *(
                "-d",
                "exec,nochain",
                "-dfilter",
                f"{find_compression_address(arguments.image):#x}+2",
                "-D",
                trace,
            ),
        ]
        with subprocess.Popen(
            command, pass_fds=[qemu_serial.fileno(), qemu_monitor.fileno()]
        ) as qemu:
            qemu_serial.close()
            qemu_monitor.close()
            try:
                print(json.dumps(run_firmware(arguments, bridge, monitor, trace)))
            finally:
                qemu.kill()


if __name__ == "__main__":
    main()
