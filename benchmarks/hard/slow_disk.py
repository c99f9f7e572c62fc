"""Makes a node's synced writes slow, by a preloaded library. It needs `cc`, and etcd is not affected."""

import subprocess

SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>

static void hold(void) {
    if (!access(getenv("SLOW_WHILE"), F_OK))
        usleep(atoi(getenv("SLOW_US")));
}

int fsync(int file) { return hold(), ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(file); }
int fdatasync(int file) { return hold(), ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(file); }

ssize_t pwrite64(int file, const void *data, size_t size, off64_t at) {
    if (fcntl(file, F_GETFL) & O_DSYNC)
        hold();
    ssize_t (*real)(int, const void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pwrite64");
    return real(file, data, size, at);
}
"""


def prefix(flag, sync_s):
    """For a node's command. Each sync takes so much longer while that file exists."""
    if not (library := flag.with_name("slow.so")).exists():
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=SOURCE.encode(), check=True
        )
    return ["env", f"LD_PRELOAD={library}", f"SLOW_WHILE={flag}", f"SLOW_US={round(sync_s * 1e6)}"]
