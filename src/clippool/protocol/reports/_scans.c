/* Single passes over a job's rows of draws, where numpy would take many, each with a stride of 40 bytes.

   `_scans.pyi` says what each gives. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <stdint.h>
#include <string.h>

#define MAX_LOCKED_ROWS 65536 /* a pass over more lets other threads run */
#define KIND_BITS 10
#define MAX_KINDS 256

enum { GRANTED = 1, LOST = 3, SCORED = 4 }; /* as in `model.draws.Stage` */

typedef struct __attribute__((packed)) { /* DRAW */
    uint64_t runner;
    uint32_t rollout, draw, epoch, session, generation;
    float seconds;
    uint16_t uri_bytes, trace_bytes;
    union {
        struct { uint8_t stage, cause, cut_short, suspect; };
        uint32_t codes;
    } __attribute__((packed));
} Row;

typedef int64_t Int __attribute__((aligned(1)));
typedef uint64_t Key __attribute__((aligned(1)));

static PyThreadState *unlock(Py_ssize_t count) { return count > MAX_LOCKED_ROWS ? PyEval_SaveThread() : NULL; }

static void lock(PyThreadState *unlocked) {
    if (unlocked)
        PyEval_RestoreThread(unlocked);
}

static PyObject *refuse(void) { return PyErr_Format(PyExc_ValueError, "these columns do not fit each other"); }

static PyObject *kinds(PyObject *module, PyObject *arguments) {
    Py_buffer given;
    if (!PyArg_ParseTuple(arguments, "y*", &given))
        return NULL;
    const Row *rows = given.buf;
    const Py_ssize_t count = given.len / sizeof *rows;
    struct { uint64_t kind; int64_t count; } table[1 << KIND_BITS] = {0};
    Py_ssize_t size = 0;
    PyThreadState *unlocked = unlock(count);
    for (const Row *row = rows; row < rows + count && size <= MAX_KINDS; row++) {
        const uint64_t kind = (uint64_t)row->codes << 3 | (row->epoch > 0) << 2 | (row->seconds != 0) << 1 | !!isnan(row->seconds);
        size_t slot = kind * 0x9E3779B97F4A7C15u >> (64 - KIND_BITS);
        while (table[slot].kind != kind && table[slot].count)
            slot = (slot + 1) % (1 << KIND_BITS);
        if (!table[slot].count++)
            table[slot].kind = kind, size++;
    }
    lock(unlocked);
    const int fits = given.len % sizeof *rows == 0;
    PyBuffer_Release(&given);
    if (!fits || size > MAX_KINDS)
        return fits ? Py_NewRef(Py_None) : refuse();
    Row found[MAX_KINDS];
    int64_t counts[MAX_KINDS];
    for (size_t slot = 0, at = 0; slot < 1 << KIND_BITS; slot++) {
        const uint64_t kind = table[slot].kind;
        if (table[slot].count)
            counts[at] = table[slot].count,
            found[at++] = (Row){.codes = kind >> 3, .epoch = kind >> 2 & 1, .seconds = kind & 1 ? NAN : kind >> 1 & 1};
    }
    return Py_BuildValue("y#y#", found, size * sizeof *found, counts, size * sizeof *counts);
}

static PyObject *up_to_scores(PyObject *module, PyObject *arguments) {
    Py_buffer given, out;
    int is_open_lost;
    if (!PyArg_ParseTuple(arguments, "y*pw*", &given, &is_open_lost, &out))
        return NULL;
    const Row *rows = given.buf;
    const Py_ssize_t count = given.len / sizeof *rows;
    const int fits = given.len % sizeof *rows == 0 && out.len == (count + 1) * (Py_ssize_t)sizeof(Int);
    Int *places = out.buf;
    Py_ssize_t scores = 0, losses = 0;
    PyThreadState *unlocked = unlock(count);
    /* It has no branch, since losses fall at random. So a place is always written, and then kept or not. */
    for (Py_ssize_t at = 0, had_score = 0, had_open = 0; fits && at < count; at++) {
        const int is_later = at && rows[at].rollout == rows[at - 1].rollout, stage = rows[at].stage;
        had_score &= is_later, had_open &= is_later;
        places[scores] = places[count - losses] = at;
        scores += (stage == SCORED) & !had_score & !had_open;
        losses += ((stage == LOST) | ((stage == GRANTED) & is_open_lost)) & !had_score;
        had_score |= stage == SCORED, had_open |= stage == GRANTED;
    }
    lock(unlocked);
    PyBuffer_Release(&given), PyBuffer_Release(&out);
    return fits ? Py_BuildValue("nn", scores, losses) : refuse();
}

static PyObject *fields(PyObject *module, PyObject *arguments) {
    Py_buffer given, picks, listed, out[3];
    if (!PyArg_ParseTuple(arguments, "y*y*y*w*w*w*", &given, &picks, &listed, out, out + 1, out + 2))
        return NULL;
    const Row *rows = given.buf;
    const Key *places = picks.buf, *keys = listed.buf;
    const size_t count = picks.len / 8, known = listed.len / 8, held = given.len / sizeof *rows;
    const int bits = 67 - __builtin_clzll(known | 1);
    int fits = !(given.len % sizeof *rows || picks.len % 8 || listed.len % 8) && known < UINT32_MAX &&
               out[0].len == picks.len && out[1].len == picks.len && 2 * out[2].len == picks.len;
    uint32_t *table = fits ? PyMem_RawCalloc((size_t)1 << bits, sizeof *table) : NULL; /* places in `keys`, from 1 */
    const size_t mask = ((size_t)1 << bits) - 1;
    int is_listed = 1;
    PyThreadState *unlocked = unlock(count);
#define FIND(key) \
    for (slot = (key) * 0x9E3779B97F4A7C15u >> (64 - bits); table[slot] && keys[table[slot] - 1] != (key);) slot = (slot + 1) & mask
    for (size_t at = 0, slot; table && at < known; at++) {
        FIND(keys[at]);
        table[slot] = at + 1;
    }
    for (size_t at = 0, slot; table && at < count && (fits = places[at] < held); at++) {
        const Row *row = rows + places[at];
        const float seconds = row->seconds;
        FIND(row->runner);
        is_listed &= table[slot] > 0;
        ((Int *)out[0].buf)[at] = row->rollout, ((Int *)out[1].buf)[at] = table[slot] - 1;
        memcpy((char *)out[2].buf + 4 * at, &seconds, 4);
    }
    lock(unlocked);
    PyObject *found = !fits ? refuse() : !table ? PyErr_NoMemory() : is_listed ? Py_NewRef(Py_None)
                                                                              : PyErr_Format(PyExc_KeyError, "a draw's runner is not listed");
    PyMem_RawFree(table);
    PyBuffer_Release(&given), PyBuffer_Release(&picks), PyBuffer_Release(&listed);
    PyBuffer_Release(out), PyBuffer_Release(out + 1), PyBuffer_Release(out + 2);
    return found;
}

static PyObject *counts(PyObject *module, PyObject *arguments) {
    Py_buffer given, out;
    if (!PyArg_ParseTuple(arguments, "y*w*", &given, &out))
        return NULL;
    const Py_ssize_t runs = out.len / 4, size = runs ? given.len / runs : 0;
    const int fits = out.len % 4 == 0 && runs * size == given.len;
    for (Py_ssize_t run = 0; fits && run < runs; run++) {
        const uint8_t *flags = (const uint8_t *)given.buf + run * size;
        uint32_t sum = 0;
        Py_ssize_t at = 0;
        for (; at + 8 <= size; at += 8)
            sum += *(const Key *)(flags + at) * 0x0101010101010101u >> 56;
        for (; at < size; at++)
            sum += flags[at];
        memcpy((char *)out.buf + 4 * run, &sum, 4);
    }
    PyBuffer_Release(&given), PyBuffer_Release(&out);
    return fits ? Py_NewRef(Py_None) : refuse();
}

#define METHOD(name) {#name, name, METH_VARARGS, NULL}
static PyMethodDef methods[] = {METHOD(kinds), METHOD(up_to_scores), METHOD(fields), METHOD(counts), {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_scans", NULL, 0, methods};

PyMODINIT_FUNC PyInit__scans(void) { return PyModule_Create(&definition); }
