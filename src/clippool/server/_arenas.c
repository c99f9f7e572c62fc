/* On import, Python starts to take its arenas of small objects from malloc, where a reducer has huge pages.

   By default each arena is a mapping of 1 MB, too small for a huge page. A reducer's objects are spread over
   far more small pages than the TLB holds, and a miss costs most in a virtual machine. See journal/331.

   uvloop's read buffers for TLS go the other way. It allocates 256 KiB for each connection, of which an idle one
   touches a page. So Python's raw blocks of exactly that size come from mappings with small pages. See journal/1851. */

#include <Python.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

#define PAGE 4096
#define SHIFT 64 /* off a page's start, which tells these arenas from the mappings made before */

static PyObjectArenaAllocator earlier;

static void *allocate(void *context, size_t size) {
    void *block;
    return posix_memalign(&block, PAGE, SHIFT + size) ? NULL : (char *)block + SHIFT;
}

static void release(void *context, void *arena, size_t size) {
    if ((uintptr_t)arena % PAGE == SHIFT)
        free((char *)arena - SHIFT);
    else
        earlier.free(earlier.ctx, arena, size);
}

#define BLOCK ((size_t)256 * 1024)
#define BLOCKS_PER_SLAB 1024
#define SLAB (BLOCK * BLOCKS_PER_SLAB)
#define MAX_SLABS 256

static PyMemAllocatorEx raw;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER; /* raw blocks are allocated without the GIL too */
static char *slabs[MAX_SLABS], *spare[MAX_SLABS * BLOCKS_PER_SLAB];
static atomic_int slab_count;
static size_t spare_count;

static int is_ours(void *block) {
    for (int at = slab_count; at--;)
        if ((uintptr_t)block - (uintptr_t)slabs[at] < SLAB)
            return 1;
    return 0;
}

static void add_slab(void) {
    char *slab = mmap(NULL, SLAB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (slab == MAP_FAILED)
        return;
    madvise(slab, SLAB, MADV_NOHUGEPAGE);
    for (size_t at = BLOCKS_PER_SLAB; at--;)
        spare[spare_count++] = slab + at * BLOCK;
    slabs[slab_count] = slab;
    slab_count++;
}

static void *allocate_block(void *context, size_t size) {
    void *block = NULL;
    if (size == BLOCK) {
        pthread_mutex_lock(&lock);
        if (!spare_count && slab_count < MAX_SLABS)
            add_slab();
        block = spare_count ? spare[--spare_count] : NULL;
        pthread_mutex_unlock(&lock);
    }
    return block ? block : raw.malloc(raw.ctx, size);
}

static void release_block(void *context, void *block) {
    if (!is_ours(block)) {
        raw.free(raw.ctx, block);
        return;
    }
    madvise(block, BLOCK, MADV_DONTNEED);
    pthread_mutex_lock(&lock);
    spare[spare_count++] = block;
    pthread_mutex_unlock(&lock);
}

static void *resize_block(void *context, void *block, size_t size) {
    if (!is_ours(block))
        return raw.realloc(raw.ctx, block, size);
    void *moved = raw.malloc(raw.ctx, size);
    if (moved) {
        memcpy(moved, block, size < BLOCK ? size : BLOCK);
        release_block(context, block);
    }
    return moved;
}

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_arenas", NULL, 0, NULL};

PyMODINIT_FUNC PyInit__arenas(void) {
    if (!earlier.alloc) {
        PyObject_GetArenaAllocator(&earlier);
        PyObject_SetArenaAllocator(&(PyObjectArenaAllocator){NULL, allocate, release});
        PyMem_GetAllocator(PYMEM_DOMAIN_RAW, &raw);
        PyMemAllocatorEx blocks = {raw.ctx, allocate_block, raw.calloc, resize_block, release_block};
        PyMem_SetAllocator(PYMEM_DOMAIN_RAW, &blocks);
    }
    return PyModule_Create(&definition);
}
