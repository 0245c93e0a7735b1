/* An LD_PRELOAD library. Each pread of a file below READ_DELAY_DIRECTORY first sleeps for the microseconds that the
   first int of READ_DELAY_FILE holds. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static volatile int *delay_micros;
static const char *directory;
static ssize_t (*real_pread)(int, void *, size_t, off64_t);

__attribute__((constructor)) static void map_delay_file(void) {
    real_pread = dlsym(RTLD_NEXT, "pread64");
    directory = getenv("READ_DELAY_DIRECTORY");
    int descriptor = open(getenv("READ_DELAY_FILE"), O_RDONLY);
    delay_micros = mmap(NULL, sizeof *delay_micros, PROT_READ, MAP_SHARED, descriptor, 0);
    if (delay_micros == MAP_FAILED) {
        perror("cannot map READ_DELAY_FILE");
        exit(1);
    }
    close(descriptor);
}

static int is_in_directory(int descriptor) {
    char link[32], path[4096];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    size_t length = strlen(directory);
    return readlink(link, path, sizeof path) > (ssize_t) length && memcmp(path, directory, length) == 0;
}

ssize_t pread64(int descriptor, void *buffer, size_t byte_count, off64_t offset) {
    if (*delay_micros > 0 && is_in_directory(descriptor)) {
        usleep(*delay_micros);
    }
    return real_pread(descriptor, buffer, byte_count, offset);
}
