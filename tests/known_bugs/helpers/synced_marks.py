"""Records what each station has really synced of `marks.recent`, so that a script can drop exactly the unsynced writes."""

import atexit
import os
import shutil
import subprocess
import tempfile

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static int record_sync(int fd, int result) {
    char link[64], path[4096], temporary[4200], copy[4200], bytes[65536];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = readlink(link, path, sizeof path - 1);
    if (result || length < 12 || memcmp(path + length - 12, "marks.recent", 12)) return result;
    path[length] = 0;
    snprintf(temporary, sizeof temporary, "%s.new", path);
    snprintf(copy, sizeof copy, "%s.synced", path);
    int output = open(temporary, O_WRONLY | O_CREAT | O_TRUNC, 0600);
    length = pread(fd, bytes, sizeof bytes, 0);
    if (length >= 0 && write(output, bytes, length) == length) rename(temporary, copy);
    close(output);
    return result;
}
int fdatasync(int fd) { return record_sync(fd, ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(fd)); }
int fsync(int fd) { return record_sync(fd, ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(fd)); }
"""


def preload_sync_recorder():
    directory = tempfile.mkdtemp()
    atexit.register(shutil.rmtree, directory)
    library = os.path.join(directory, "recorder.so")
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library, "-ldl"],
        input=SOURCE,
        text=True,
        check=True,
    )
    os.environ["LD_PRELOAD"] = library


def drop_unsynced_marks(cluster, station):
    path = cluster.get_station_path(station, "keys", "marks.recent")
    if os.path.exists(path + ".synced"):
        shutil.copy(path + ".synced", path)
    else:
        os.truncate(path, 0)
