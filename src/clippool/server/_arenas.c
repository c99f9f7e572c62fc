/* On import, Python starts to take its arenas of small objects from malloc, where a reducer has huge pages.

   By default each arena is a mapping of 1 MB, too small for a huge page. A reducer's objects are spread over
   far more small pages than the TLB holds, and a miss costs most in a virtual machine. See journal/331. */

#include <Python.h>
#include <stdint.h>
#include <stdlib.h>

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

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_arenas", NULL, 0, NULL};

PyMODINIT_FUNC PyInit__arenas(void) {
    if (!earlier.alloc) {
        PyObject_GetArenaAllocator(&earlier);
        PyObject_SetArenaAllocator(&(PyObjectArenaAllocator){NULL, allocate, release});
    }
    return PyModule_Create(&definition);
}
