/* A report as reducers hold it, and as they send it to each other. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <stdint.h>
#include <string.h>

#define CONFLICTING 0x80000000u

/* Packed, since the buffers may start at any address. Values are little-endian, like every supported CPU. */
typedef struct __attribute__((packed)) {
    uint32_t shard, attempt;
    double estimate, precision, n;
} Values;
typedef struct __attribute__((packed)) { Values values; uint64_t worker; } Row;

/* A squeezed row is a 4-byte head (the shard, and these bits), its estimate and precision, and then whichever of
   its attempt, n and worker differ from the row before. All three are zero before the first row. */
#define HAS_ATTEMPT (1u << 31)
#define HAS_N (1u << 30)
#define HAS_WORKER (1u << 29)
#define SHARD_BITS (HAS_WORKER - 1)

#define FAST(function) (PyCFunction)(void (*)(void))(function)
