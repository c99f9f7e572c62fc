/* Copies ranges of bytes. numpy would first make an index of eight bytes for each byte. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <string.h>

#define AHEAD 8 /* ranges that are fetched from memory before their turn */

static Py_ssize_t item(const Py_buffer *column, Py_ssize_t at) {
    Py_ssize_t value;
    memcpy(&value, (const char *)column->buf + at * sizeof value, sizeof value);
    return value;
}

/* `firsts` and `sizes` are arrays of numpy's intp. */
static PyObject *gather(PyObject *module, PyObject *args) {
    Py_buffer flat, firsts, sizes;
    if (!PyArg_ParseTuple(args, "y*y*y*", &flat, &firsts, &sizes))
        return NULL;
    Py_ssize_t count = sizes.len / sizeof count, total = 0;
    int fits = firsts.len == sizes.len && sizes.len % sizeof count == 0;
    for (Py_ssize_t at = 0; fits && at < count; at++) {
        Py_ssize_t first = item(&firsts, at), size = item(&sizes, at);
        fits = first >= 0 && size >= 0 && size <= flat.len - first && size <= PY_SSIZE_T_MAX - total;
        total += fits ? size : 0;
    }
    PyObject *found = fits ? PyBytes_FromStringAndSize(NULL, total)
                           : PyErr_Format(PyExc_ValueError, "each range needs a start and a size, inside the data");
    for (Py_ssize_t at = 0, done = 0; found && total && at < count; done += item(&sizes, at++)) {
        __builtin_prefetch((const char *)flat.buf + item(&firsts, Py_MIN(at + AHEAD, count - 1)));
        memcpy(PyBytes_AS_STRING(found) + done, (const char *)flat.buf + item(&firsts, at), item(&sizes, at));
    }
    PyBuffer_Release(&flat);
    PyBuffer_Release(&firsts);
    PyBuffer_Release(&sizes);
    return found;
}

static PyMethodDef methods[] = {{"gather", gather, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_spans", NULL, 0, methods};

PyMODINIT_FUNC PyInit__spans(void) { return PyModule_Create(&definition); }
