/* The two loops of `chain.py`, which says what they do. It has them in Python too, for the client.

   Both give the same bits, so the compiler must not fuse a product with a sum. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>

typedef struct {
    struct { int64_t place, start, end; } level[2];
} Links;

typedef struct {
    double own, claim, kept, rate[2];
} Figures;

typedef void Loop(const Links *, const Figures *, Py_ssize_t, double *near, double *far, double *found);

static void held_loop(const Links *links, const Figures *figures, Py_ssize_t count, double *near, double *far, double *found) {
    for (Py_ssize_t at = 0; at < count; at++) {
        const __auto_type i = links[at].level[0];
        const __auto_type j = links[at].level[1];
        const Figures one = figures[at];
        double own = found[at] = one.own + one.claim * (near[i.end] - near[i.start] + far[j.end] - far[j.start]);
        near[i.place + 1] = near[i.place] + one.kept * own * one.rate[0];
        far[j.place + 1] = far[j.place] + one.kept * own * one.rate[1];
    }
}

static void onward_loop(const Links *links, const Figures *figures, Py_ssize_t count, double *near, double *far, double *found) {
    double *sums[] = {near, far};
    for (Py_ssize_t at = count; at--;) {
        const Figures one = figures[at];
        found[at] = one.own + one.rate[0] * near[links[at].level[0].place + 1] + one.rate[1] * far[links[at].level[1].place + 1];
        for (int level = 0; level < 2; level++) {
            const __auto_type i = links[at].level[level];
            sums[level][i.place] += sums[level][i.place + 1];
            sums[level][i.end] += one.claim * one.kept * found[at];
            sums[level][i.start] -= one.claim * one.kept * found[at];
        }
    }
}

static PyObject *run(Loop *loop, PyObject *args) {
    Py_buffer links, figures;
    if (!PyArg_ParseTuple(args, "y*y*", &links, &figures))
        return NULL;
    Py_ssize_t count = links.len / sizeof(Links);
    const uint64_t *places = links.buf; /* unsigned, so that a negative one is too large */
    uint64_t last = 0;
    for (size_t at = 0; at < count * sizeof(Links) / sizeof *places; at++)
        last = places[at] > last ? places[at] : last;
    PyObject *found = NULL;
    double *sums = NULL;
    if (figures.len != count * (Py_ssize_t)sizeof(Figures) || last > INT32_MAX)
        PyErr_SetString(PyExc_ValueError, "these are not the links and figures of a chain");
    else if (!(sums = PyMem_Calloc(2 * (last + 2), sizeof *sums)))
        PyErr_NoMemory();
    else if ((found = PyByteArray_FromStringAndSize(NULL, count * sizeof *sums)))
        loop(links.buf, figures.buf, count, sums, sums + last + 2, (double *)PyByteArray_AS_STRING(found));
    PyMem_Free(sums);
    PyBuffer_Release(&links);
    PyBuffer_Release(&figures);
    return found;
}

static PyObject *held(PyObject *module, PyObject *args) { return run(held_loop, args); }
static PyObject *onward(PyObject *module, PyObject *args) { return run(onward_loop, args); }

static PyMethodDef methods[] = {{"held", held, METH_VARARGS, NULL}, {"onward", onward, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_chain", NULL, 0, methods};

PyMODINIT_FUNC PyInit__chain(void) { return PyModule_Create(&definition); }
