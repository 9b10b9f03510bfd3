"""Drives the unchanged C library (crates/sensor-c, built for this host) as `pastnet_sensor.h` prescribes.

Needs cargo and a C compiler. The state comes from `pastnet sensor --export`. If the script has the argument
`released`, the library is that of release 0.4.0.
"""

import contextlib
import ctypes
import functools
import os
import subprocess
import sys
import tempfile
import time

from harness import IS_RELEASED, get_previous_binary

SOURCE = os.environ["PASTNET_SOURCE"]
sys.path.insert(0, os.path.join(SOURCE, "firmware"))
import radio  # noqa: E402

NEVER = 2**64 - 1
OK, BUFFER_FULL, SYNCHRONIZING, TAMPERED = 0, 3, 4, 6
WriteCallback = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t)
AckCallback = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_uint32)


class Value(ctypes.Structure):
    _fields_ = [
        ("mantissa", ctypes.c_int64),
        ("scale", ctypes.c_uint8),
        ("is_missing", ctypes.c_bool),
    ]


class Options(ctypes.Structure):
    _fields_ = [
        ("max_frame_bytes", ctypes.c_uint16),
        ("drift_ppm", ctypes.c_uint16),
        ("min_blocks_per_frame", ctypes.c_uint8),
        ("erases_keys_ahead", ctypes.c_bool),
        ("has_tamper_input", ctypes.c_bool),
    ]


def build_static_library():
    if IS_RELEASED:
        return os.path.join(os.path.dirname(get_previous_binary()), "libpastnet_sensor_c.a")
    subprocess.run(
        ["cargo", "build", "--quiet", "--release", "--package", "pastnet-sensor-c"],
        cwd=SOURCE,
        check=True,
    )
    return os.path.join(
        SOURCE, os.environ.get("CARGO_TARGET_DIR", "target"), "release", "libpastnet_sensor_c.a"
    )


@functools.cache
def load_library():
    with tempfile.TemporaryDirectory(dir=os.environ.get("PROMISE_WORK_DIRECTORY")) as directory:
        path = os.path.join(directory, "sensor.so")
        subprocess.run(
            [
                "cc",
                "-shared",
                "-o",
                path,
                "-Wl,--whole-archive",
                build_static_library(),
                "-Wl,--no-whole-archive",
                "-Wl,--allow-multiple-definition",
            ],
            check=True,
        )
        library = ctypes.CDLL(path)
    for names, result_type in [
        ("load_state set_options take_sample take_reading report_tamper", ctypes.c_uint8),
        ("needs_persist is_drained", ctypes.c_bool),
        ("get_next_index", ctypes.c_uint32),
        ("get_next_sample_time get_next_timeout", ctypes.c_uint64),
        ("poll_transmit", ctypes.c_size_t),
    ]:
        for name in names.split():
            getattr(library, "pastnet_" + name).restype = result_type
    return library


class Device:
    """One sensor. The value of reading `index` is `index` in every channel."""

    def __init__(self, cluster, name, channel_count=1, create_radio=radio.UdpRadio, **options):
        self.library, self.cluster, self.name, self.channel_count = (
            load_library(),
            cluster,
            name,
            channel_count,
        )
        path = cluster.get_path(name + ".state")
        arguments = "sensor", "--id", name, "--export", path
        addresses = cluster.run_command(*arguments).stdout.split()
        self.radios = [
            create_radio((address.rsplit(":", 1)[0], int(address.rsplit(":", 1)[1])))
            for address in addresses
        ]
        self.options = Options(
            **{"max_frame_bytes": 1200, "drift_ppm": 100, "min_blocks_per_frame": 1, **options}
        )
        self.sensor, self.stored_state = (ctypes.c_uint64 * 512)(), open(path, "rb").read()
        # `taken` maps each index to the true time of its sample, and `acked` to that of its ack.
        self.taken, self.acked, self.skipped_count, self.packets, self.replies = {}, {}, 0, [], []
        self.skipped_ms, self.is_sampling, self.is_jammed = 0, True, False
        self.reset_device()

    def call_function(self, name, *arguments):
        return getattr(self.library, "pastnet_" + name)(self.sensor, *arguments)

    def get_now(self):
        return ctypes.c_uint64(int(time.monotonic() * 1000) + self.skipped_ms - self.boot_ms)

    def get_true_time(self):
        return self.cluster.get_time()

    def reset_device(self):
        self.boot_ms = int(time.monotonic() * 1000) + self.skipped_ms
        if (
            self.call_function(
                "load_state", self.stored_state, ctypes.c_size_t(len(self.stored_state))
            )
            != OK
        ):
            raise RuntimeError("pastnet_load_state failed")
        if self.call_function("set_options", ctypes.byref(self.options)) != OK:
            raise RuntimeError("pastnet_set_options failed")

    def create_values(self, index):
        return (Value * self.channel_count)(*[Value(index, 0, False)] * self.channel_count)

    def take_values(self, function_name):
        index = self.call_function("get_next_index")
        status = self.call_function(
            function_name,
            self.get_now(),
            self.create_values(index),
            ctypes.c_size_t(self.channel_count),
        )
        if status == OK:
            self.taken[index] = self.get_true_time()
        self.skipped_count += status == BUFFER_FULL
        return status

    def report_tamper(self):
        return self.call_function(
            "report_tamper", self.get_now(), ctypes.c_size_t(self.channel_count)
        )

    def send_packet(self, packet):
        self.packets.append((self.get_true_time(), packet))
        for station in [] if self.is_jammed else self.radios:
            with contextlib.suppress(ConnectionRefusedError):
                station.send_packet(packet)

    def handle_reply(self, reply):
        self.replies.append((self.get_true_time(), reply))
        on_acked = AckCallback(
            lambda _, index: self.acked.setdefault(index, self.get_true_time()) and None
        )
        self.call_function(
            "handle_datagram", self.get_now(), reply, ctypes.c_size_t(len(reply)), on_acked, None
        )

    def receive_replies(self):
        for station in self.radios:
            try:
                replies = station.poll_packets()
            except ConnectionRefusedError:
                continue
            for reply in [] if self.is_jammed else replies:
                self.handle_reply(reply)

    def run_step(self):
        """One iteration of the main loop of firmware/main.c."""
        self.receive_replies()
        if self.is_sampling and self.get_now().value >= self.call_function("get_next_sample_time"):
            self.take_values("take_sample")
        self.call_function("handle_timeout", self.get_now())
        frame, relay = ctypes.create_string_buffer(1200), ctypes.c_uint8()
        while True:
            if self.call_function("needs_persist"):
                pieces = []
                self.call_function(
                    "save_state",
                    WriteCallback(
                        lambda _, data, length: pieces.append(ctypes.string_at(data, length))  # noqa: B023
                    ),
                    None,
                )
                self.stored_state = b"".join(pieces)
            length = self.call_function("poll_transmit", self.get_now(), frame, ctypes.byref(relay))
            if not length:
                return
            on_packet = WriteCallback(
                lambda _, data, length: self.send_packet(ctypes.string_at(data, length))
            )
            self.call_function("split_frame", frame, ctypes.c_size_t(length), on_packet, None)

    def run_until(self, predicate, timeout_s):
        deadline = time.time() + timeout_s
        while time.time() < deadline:
            self.run_step()
            if predicate():
                return True
            time.sleep(0.01)
        return False

    def run_for(self, duration_s):
        self.run_until(lambda: False, duration_s)

    def run_during(self, child):
        """Runs until the process `child` has ended."""
        self.run_until(lambda: child.poll() is not None, 120)

    def run_during_replacement(self, station):
        """If the command waits for this sensor, `--no-wait` stands in for a jam of over 10 minutes."""
        for options in (["--timeout", "30s"], ["--no-wait"]):
            replacement = self.cluster.start_command(
                "replace-station", "--id", station, "--reason", "Lightning", "--yes", *options
            )
            self.run_during(replacement)
            if replacement.returncode == 0:
                return self.run_during(self.cluster.start_command("up", "--no-gateway"))
        raise RuntimeError(open(replacement.log_path).read())

    def drain_buffer(self, timeout_s):
        self.is_sampling = False
        self.call_function("close_windows", self.get_now())
        return self.run_until(lambda: self.call_function("is_drained"), timeout_s)
