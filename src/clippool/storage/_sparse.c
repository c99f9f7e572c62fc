/* Leaves the zero words out of a block of the log. `sparse.py` has the format, and the way back. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

#define GROUP 32                /* bytes: eight words, which share a byte of the bitmap */
#define UNLOCK_FROM (256 << 10) /* less takes no longer than getting the GIL back would */

/* With no branch, since the zeros come in no pattern. */
static char *add_group(const char *group, char *bits, char *words) {
    unsigned set = 0;
    for (int at = 0; at < GROUP / 4; at++) {
        uint32_t word;
        memcpy(&word, group + 4 * at, 4);
        memcpy(words, &word, 4);
        words += 4 * (word != 0);
        set |= (unsigned)(word != 0) << at;
    }
    *bits = (char)set;
    return words;
}

static PyObject *without_zeros(PyObject *module, PyObject *args) {
    const char *head, *data;
    Py_ssize_t head_size, size;
    if (!PyArg_ParseTuple(args, "y#y#", &head, &head_size, &data, &size))
        return NULL;
    Py_ssize_t whole = size / GROUP, groups = (size + GROUP - 1) / GROUP;
    PyObject *result = PyBytes_FromStringAndSize(NULL, head_size + groups * (1 + GROUP));
    if (!result)
        return NULL;
    char *start = PyBytes_AS_STRING(result), *bits = start + head_size, *end = bits + groups, last[GROUP] = {0};
    PyThreadState *state = size >= UNLOCK_FROM ? PyEval_SaveThread() : NULL;
    memcpy(start, head, head_size);
    for (Py_ssize_t at = 0; at < whole; at++)
        end = add_group(data + at * GROUP, bits + at, end);
    if (whole < groups)
        end = add_group(memcpy(last, data + whole * GROUP, size % GROUP), bits + whole, end);
    if (state)
        PyEval_RestoreThread(state);
    return _PyBytes_Resize(&result, end - start) ? NULL : result;
}

static PyMethodDef methods[] = {{"without_zeros", without_zeros, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_sparse", NULL, 0, methods};

PyMODINIT_FUNC PyInit__sparse(void) { return PyModule_Create(&definition); }
