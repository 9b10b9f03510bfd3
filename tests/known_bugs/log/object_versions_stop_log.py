"""The published tree head must follow the log in a bucket that limits the versions of one object.

The limit is scaled from 10,000 to MAX_VERSION_COUNT. control: there is no limit.
"""

import time

from archive_writers import start_cell_without_gateway, start_gateway, wait_for_setup
from harness import IS_CONTROL, check_condition, run_main, wait_until
from http_mocks import S3_SETTINGS, MockCosigner, MockS3, create_s3_error

MAX_VERSION_COUNT = 8


def main():
    def limit_versions(method, key, headers):
        is_limited = method == "PUT" and "/log/" in key and not IS_CONTROL
        is_full = s3.version_counts.get(key, 0) >= MAX_VERSION_COUNT
        return create_s3_error(400, "MaxVersionsExceeded") if is_limited and is_full else None

    def get_published_size():
        return int(s3.objects[key].split(b"\n")[1])

    s3, cosigner = MockS3(limit_versions), MockCosigner(lambda _: time.time())
    cluster = start_cell_without_gateway()
    start_gateway(cluster, S3_SETTINGS + cosigner.settings)
    [key] = wait_for_setup(lambda: s3.find_keys("/log/checkpoint$"), "a tree head")
    wait_for_setup(lambda: cosigner.signature_count > MAX_VERSION_COUNT + 3, "idle log cycles")
    idle_size = cosigner.size
    cluster.start_fleet()
    wait_for_setup(lambda: cosigner.size > idle_size, "a new entry")
    check_condition(
        wait_until(lambda: get_published_size() > idle_size, 15),
        f"the cosigned size is {cosigner.size}, and the published size {get_published_size()}",
    )


run_main(main)
