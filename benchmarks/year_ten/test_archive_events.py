"""The counter of the archiver's accesses."""

import os
import tempfile
import unittest
from pathlib import Path

from archive_events import AccessCounter
from laboratory import require_condition


class AccessCounterTest(unittest.TestCase):
    def test_a_directory_counts_once_it_is_read_and_not_if_it_is_only_opened(self) -> None:
        with tempfile.TemporaryDirectory() as root:
            for name, file_count in {"listed": 3, "opened": 50}.items():
                Path(root, name).mkdir()
                for index in range(file_count):
                    Path(root, name, str(index)).write_text("content")
            counter = AccessCounter(Path(root))
            os.close(os.open(Path(root, "opened"), os.O_RDONLY))
            os.listdir(Path(root, "listed"))
            Path(root, "listed/0").read_text()
            require_condition("the last event arrives", lambda: counter.opened_count, 60)
            counter.stop()
            self.assertEqual((counter.listed_count, counter.opened_count), (3, 1))
