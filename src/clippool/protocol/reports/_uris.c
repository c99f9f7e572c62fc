/* Copies rows' uris into their job's text. `uris.py` describes tags and the index.

   It decides nothing: a uri whose cell already has another goes back to Python. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

#define SCORED -0x1p64 /* both as in `model.rollouts` */
#define UNSCORED -0x1p65
#define SIZE_MASK 0x3FFF

/* The start of a packed rollout, which may lie at any address. */
typedef struct __attribute__((packed)) {
    uint64_t job;
    uint32_t cell, attempt, generation, seconds;
    uint64_t sample;
    double score;
    uint64_t tag;
    double mark;
} Row;

typedef struct __attribute__((packed)) {
    uint64_t tag, start;
} Slot;

static int add_rival(PyObject *rivals, const Row *row, Py_ssize_t start) {
    PyObject *rival = Py_BuildValue("IKn", (unsigned int)row->cell, (unsigned long long)row->tag, start);
    int failed = !rival || PyList_Append(rivals, rival);
    Py_XDECREF(rival);
    return failed;
}

static int add_text(PyObject *held, Slot *slot, uint64_t tag, const char *uri) {
    Py_ssize_t end = PyByteArray_GET_SIZE(held);
    if (PyByteArray_Resize(held, end + (tag & SIZE_MASK)))
        return 1;
    memcpy(PyByteArray_AS_STRING(held) + end, uri, tag & SIZE_MASK);
    *slot = (Slot){tag, end};
    return 0;
}

/* Takes the rows from `at` on, whose uris begin at `start` in `text`. With `one_job`, it stops at another job's.
   Gives where it stopped in both, and the (cell, tag, start) of each uri that it left to its caller. */
static PyObject *keep(PyObject *module, PyObject *args) {
    PyObject *held;
    Py_buffer index, rows, text;
    Py_ssize_t row_size, at, start;
    int one_job;
    if (!PyArg_ParseTuple(args, "Yw*y*ny*nnp", &held, &index, &rows, &row_size, &text, &at, &start, &one_job))
        return NULL;
    int fits = row_size >= (Py_ssize_t)sizeof(Row) && at >= 0 && start >= 0 && start <= text.len;
    PyObject *rivals = PyList_New(0), *result = NULL;
    int failed = !rivals;
    for (Py_ssize_t first = at; fits && !failed && at < rows.len / row_size; at++) {
        const Row *row = (const Row *)((const char *)rows.buf + at * row_size);
        if (one_job && row->job != ((const Row *)((const char *)rows.buf + first * row_size))->job)
            break;
        if (row->tag >> 61 != 2 || (row->mark != SCORED && row->mark != UNSCORED))
            continue;
        if (!(fits = (Py_ssize_t)(row->tag & SIZE_MASK) <= text.len - start))
            break;
        Slot *slot = row->cell < index.len / sizeof(Slot) ? (Slot *)index.buf + row->cell : NULL;
        if (slot && !slot->tag)
            failed = add_text(held, slot, row->tag, (const char *)text.buf + start);
        else if (!slot || slot->tag != row->tag)
            failed = add_rival(rivals, row, start);
        start += row->tag & SIZE_MASK;
    }
    if (!failed)
        result = fits ? Py_BuildValue("nnO", at, start, rivals)
                      : PyErr_Format(PyExc_ValueError, "the text lacks some of its rows' uris");
    Py_XDECREF(rivals);
    PyBuffer_Release(&index);
    PyBuffer_Release(&rows);
    PyBuffer_Release(&text);
    return result;
}

static PyMethodDef methods[] = {{"keep", keep, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_uris", NULL, 0, methods};

PyMODINIT_FUNC PyInit__uris(void) { return PyModule_Create(&definition); }
