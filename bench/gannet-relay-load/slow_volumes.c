// Makes each directory named volume-N a disk of its own, for a relay that preloads it: an fsync below it takes
// the time of the file's new bytes at VOLUME_MB_S, after those of other files. Every fsync takes FSYNC_MS more.
// Build: cc -O2 -shared -fPIC slow_volumes.c -o slow_volumes.so
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { DESCRIPTOR_COUNT = 65536, VOLUME_COUNT = 64 };
static long rate_mb_s, fsync_us, written_bytes[DESCRIPTOR_COUNT];
static pthread_mutex_t volumes[VOLUME_COUNT];
static ssize_t (*real_write)(int, const void *, size_t), (*real_pwrite)(int, const void *, size_t, off64_t);
static int (*real_fsync)(int), (*real_fdatasync)(int), (*real_close)(int);

__attribute__((constructor)) static void load_settings(void) {
    rate_mb_s = atol(getenv("VOLUME_MB_S") ?: "200");
    fsync_us = 1000 * atol(getenv("FSYNC_MS") ?: "8");
    real_write = dlsym(RTLD_NEXT, "write");
    real_pwrite = dlsym(RTLD_NEXT, "pwrite64");
    real_fsync = dlsym(RTLD_NEXT, "fsync");
    real_fdatasync = dlsym(RTLD_NEXT, "fdatasync");
    real_close = dlsym(RTLD_NEXT, "close");
}

static long *get_counter(int file) { return &written_bytes[(unsigned)file % DESCRIPTOR_COUNT]; }

static int delay_result(int file, int result) {
    char link[64], path[4096] = "";
    long byte_count = __atomic_exchange_n(get_counter(file), 0, __ATOMIC_RELAXED);
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    char *name = readlink(link, path, sizeof path - 1) > 0 ? strstr(path, "/volume-") : NULL;
    pthread_mutex_t *volume = name ? &volumes[atoi(name + strlen("/volume-")) % VOLUME_COUNT] : NULL;
    if (volume) pthread_mutex_lock(volume);
    usleep(fsync_us + (volume ? byte_count / rate_mb_s : 0));
    if (volume) pthread_mutex_unlock(volume);
    return result;
}

ssize_t write(int file, const void *bytes, size_t length) {
    __atomic_fetch_add(get_counter(file), length, __ATOMIC_RELAXED);
    return real_write(file, bytes, length);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    __atomic_fetch_add(get_counter(file), length, __ATOMIC_RELAXED);
    return real_pwrite(file, bytes, length, offset);
}

int close(int file) {
    *get_counter(file) = 0;
    return real_close(file);
}

int fsync(int file) { return delay_result(file, real_fsync(file)); }
int fdatasync(int file) { return delay_result(file, real_fdatasync(file)); }
