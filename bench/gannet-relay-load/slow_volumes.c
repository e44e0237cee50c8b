// Makes each directory named volume-N a disk of its own, for a relay that preloads it. That disk works off
// its writes at VOLUME_MB_S, in order. An fsync below it waits for them, and every fsync takes FSYNC_MS more.
// Build: cc -O2 -shared -fPIC slow_volumes.c -o slow_volumes.so
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { VOLUME_COUNT = 64, MIN_COUNTED_BYTES = 4096 };
static long rate_mb_s, fsync_us, busy_until_us[VOLUME_COUNT];
static pthread_mutex_t lock;
static ssize_t (*real_write)(int, const void *, size_t), (*real_pwrite)(int, const void *, size_t, off64_t);
static int (*real_fsync)(int), (*real_fdatasync)(int);

__attribute__((constructor)) static void load_settings(void) {
    rate_mb_s = atol(getenv("VOLUME_MB_S") ?: "200");
    fsync_us = 1000 * atol(getenv("FSYNC_MS") ?: "8");
    real_write = dlsym(RTLD_NEXT, "write");
    real_pwrite = dlsym(RTLD_NEXT, "pwrite64");
    real_fsync = dlsym(RTLD_NEXT, "fsync");
    real_fdatasync = dlsym(RTLD_NEXT, "fdatasync");
}

// Queues duration_us of work on the disk of file, and returns the time until it is done.
static long queue_work(int file, long duration_us) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    char *name = readlink(link, path, sizeof path - 1) > 0 ? strstr(path, "/volume-") : NULL;
    if (!name) return duration_us;
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    long now_us = now.tv_sec * 1000000 + now.tv_nsec / 1000;
    long *end_us = &busy_until_us[atoi(name + strlen("/volume-")) % VOLUME_COUNT];
    pthread_mutex_lock(&lock);
    long wait_us = (*end_us = (*end_us > now_us ? *end_us : now_us) + duration_us) - now_us;
    pthread_mutex_unlock(&lock);
    return wait_us;
}

ssize_t write(int file, const void *bytes, size_t length) {
    if (length >= MIN_COUNTED_BYTES) queue_work(file, length / rate_mb_s);
    return real_write(file, bytes, length);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    if (length >= MIN_COUNTED_BYTES) queue_work(file, length / rate_mb_s);
    return real_pwrite(file, bytes, length, offset);
}

int fsync(int file) {
    usleep(queue_work(file, fsync_us));
    return real_fsync(file);
}

int fdatasync(int file) {
    usleep(queue_work(file, fsync_us));
    return real_fdatasync(file);
}
