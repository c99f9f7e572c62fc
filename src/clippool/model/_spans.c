/* Copies ranges of bytes. numpy would first make an index of eight bytes for each byte. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <string.h>

#define AHEAD 8 /* ranges that are fetched from memory before their turn */
#define RECENT 61

static Py_ssize_t item(const Py_buffer *column, Py_ssize_t at) {
    Py_ssize_t value;
    memcpy(&value, (const char *)column->buf + at * sizeof value, sizeof value);
    return value;
}

/* `firsts` and `sizes` are arrays of numpy's intp. It returns -1, with an error, unless all ranges fit. */
static Py_ssize_t total_of(const Py_buffer *flat, const Py_buffer *firsts, const Py_buffer *sizes) {
    Py_ssize_t count = sizes->len / sizeof count, total = 0;
    int fits = firsts->len == sizes->len && sizes->len % sizeof count == 0;
    for (Py_ssize_t at = 0; fits && at < count; at++) {
        Py_ssize_t first = item(firsts, at), size = item(sizes, at);
        fits = first >= 0 && size >= 0 && size <= flat->len - first && size <= PY_SSIZE_T_MAX - total;
        total += fits ? size : 0;
    }
    if (!fits)
        PyErr_Format(PyExc_ValueError, "each range needs a start and a size, inside the data");
    return fits ? total : -1;
}

static PyObject *gather(PyObject *module, PyObject *args) {
    Py_buffer flat, firsts, sizes;
    if (!PyArg_ParseTuple(args, "y*y*y*", &flat, &firsts, &sizes))
        return NULL;
    Py_ssize_t count = sizes.len / sizeof count, total = total_of(&flat, &firsts, &sizes);
    PyObject *found = total < 0 ? NULL : PyBytes_FromStringAndSize(NULL, total);
    for (Py_ssize_t at = 0, done = 0; found && total && at < count; done += item(&sizes, at++)) {
        __builtin_prefetch((const char *)flat.buf + item(&firsts, Py_MIN(at + AHEAD, count - 1)));
        memcpy(PyBytes_AS_STRING(found) + done, (const char *)flat.buf + item(&firsts, at), item(&sizes, at));
    }
    PyBuffer_Release(&flat);
    PyBuffer_Release(&firsts);
    PyBuffer_Release(&sizes);
    return found;
}

/* The same ranges, as a list. Equal ones of 8 bytes often share an object, since most scores are 0 or 1. */
static PyObject *cut(PyObject *module, PyObject *args) {
    Py_buffer flat, firsts, sizes;
    if (!PyArg_ParseTuple(args, "y*y*y*", &flat, &firsts, &sizes))
        return NULL;
    Py_ssize_t count = sizes.len / sizeof count;
    PyObject *recent[RECENT] = {NULL}, *found = total_of(&flat, &firsts, &sizes) < 0 ? NULL : PyList_New(count);
    for (Py_ssize_t at = 0; found && at < count; at++) {
        const char *start = (const char *)flat.buf + item(&firsts, at);
        Py_ssize_t size = item(&sizes, at);
        PyObject *piece, **shared = size == 8 ? &recent[(unsigned char)(start[6] ^ start[7]) % RECENT] : NULL;
        if (shared && *shared && !memcmp(PyBytes_AS_STRING(*shared), start, 8))
            piece = Py_NewRef(*shared);
        else if (!(piece = PyBytes_FromStringAndSize(start, size))) {
            Py_CLEAR(found);
            break;
        }
        if (shared)
            *shared = piece;
        PyList_SET_ITEM(found, at, piece);
    }
    PyBuffer_Release(&flat);
    PyBuffer_Release(&firsts);
    PyBuffer_Release(&sizes);
    return found;
}

/* Of a list's items, as numpy's intp. */
static PyObject *lengths(PyObject *module, PyObject *items) {
    if (!PyList_Check(items))
        return PyErr_Format(PyExc_TypeError, "a list of bytes is needed");
    Py_ssize_t count = PyList_GET_SIZE(items);
    PyObject *found = PyByteArray_FromStringAndSize(NULL, count * sizeof count);
    for (Py_ssize_t at = 0; found && at < count; at++) {
        Py_ssize_t size = PyBytes_Size(PyList_GET_ITEM(items, at));
        if (size < 0)
            Py_CLEAR(found);
        else
            memcpy(PyByteArray_AS_STRING(found) + at * sizeof size, &size, sizeof size);
    }
    return found;
}

static PyMethodDef methods[] = {
    {"gather", gather, METH_VARARGS, NULL}, {"cut", cut, METH_VARARGS, NULL}, {"lengths", lengths, METH_O, NULL}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_spans", NULL, 0, methods};

PyMODINIT_FUNC PyInit__spans(void) { return PyModule_Create(&definition); }
