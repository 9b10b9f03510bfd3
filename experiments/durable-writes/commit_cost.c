// Measures the CPU time of one small durable write, with 294 processes in groups of 7 that each commit every 135 ms.
// Usage: commit_cost DIRECTORY SECONDS [FLAGS]. FLAGS are letters:
//   w write 600 bytes    f fdatasync        m write a marker afterwards    h write a high-water mark to another file
//   d O_DIRECT           s O_DSYNC          p preallocate page by page     H store the high-water mark in a mapping
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { PROCESS_COUNT = 294, GROUP_SIZE = 7, RECORD_BYTES = 600, FILE_BYTES = 256 << 10, WINDOW_NS = 135000000 };
static char buffer[FILE_BYTES] __attribute__((aligned(4096)));

static long long read_clock_ns(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * 1000000000LL + time.tv_nsec;
}

static void write_bytes(int file, size_t length, off_t offset) {
    if (pwrite(file, buffer, length, offset) != (ssize_t)length) { perror("pwrite"); exit(1); }
}

static int create_file(const char *directory, const char *prefix, int index, int flags) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s%d", directory, prefix, index);
    unlink(path);
    return open(path, O_RDWR | O_CREAT | flags, 0600);
}

int main(int argument_count, char **arguments) {
    if (argument_count < 3) return 2;
    const char *flags = argument_count > 3 ? arguments[3] : "";
#define HAS(letter) (strchr(flags, letter) != NULL)
    int commit_count = atoi(arguments[2]) * 1000000000LL / WINDOW_NS;
    long long *cpu_ns = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    long long start_ns = read_clock_ns(CLOCK_MONOTONIC) + 1500000000;
    for (int index = 0; index < PROCESS_COUNT; index++) {
        if (fork()) continue;
        int log = create_file(arguments[1], "log", index, (HAS('d') ? O_DIRECT : 0) | (HAS('s') ? O_DSYNC : 0));
        int marks = create_file(arguments[1], "marks", index, 0);
        int step = HAS('p') ? 4096 : FILE_BYTES;
        for (int offset = 0; offset < FILE_BYTES; offset += step) write_bytes(log, step, offset);
        fsync(log);
        write_bytes(marks, 64, 0);
        volatile char *mapping = mmap(NULL, 64, PROT_WRITE, MAP_SHARED, marks, 0);
        long long initial_ns = read_clock_ns(CLOCK_PROCESS_CPUTIME_ID);
        for (int commit = 0, offset = 0; commit < commit_count; commit++, offset += RECORD_BYTES + 20) {
            long long due_ns = start_ns + (long long)commit * WINDOW_NS + index / GROUP_SIZE * (WINDOW_NS / (PROCESS_COUNT / GROUP_SIZE));
            clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){due_ns / 1000000000, due_ns % 1000000000}, NULL);
            if (HAS('w') && HAS('d')) write_bytes(log, ((offset + RECORD_BYTES + 4095) & ~4095) - (offset & ~4095), offset & ~4095);
            else if (HAS('w')) write_bytes(log, RECORD_BYTES, offset);
            if (HAS('f')) fdatasync(log);
            if (HAS('m')) write_bytes(log, 20, offset + RECORD_BYTES);
            if (HAS('h')) write_bytes(marks, 64, 0);
            if (HAS('H')) mapping[0] = commit;
        }
        __atomic_fetch_add(cpu_ns, read_clock_ns(CLOCK_PROCESS_CPUTIME_ID) - initial_ns, __ATOMIC_RELAXED);
        return 0;
    }
    while (wait(NULL) > 0) {}
    struct rusage usage;
    getrusage(RUSAGE_CHILDREN, &usage);
    double total_count = (double)commit_count * PROCESS_COUNT;
    printf("%-6s %.0f us, %.1f sleeps\n", flags, *cpu_ns / 1e3 / total_count, usage.ru_nvcsw / total_count);
}
