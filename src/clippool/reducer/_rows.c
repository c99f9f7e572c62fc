/* The loops that touch every report on its way to the replicas. `_rows.pyi` says what they mean. */

#include "_row.h"

#define MAX_ESTIMATE 1e50

typedef struct __attribute__((packed)) { uint64_t job; Values values; } Report;
typedef struct __attribute__((packed)) { uint64_t shards; double low, high; } Limits;
typedef struct { uint64_t job; size_t count; Row *next; } Run;

/* The job's place in an open-addressed table of `mask` + 1 runs, which is never full. */
static Run *find_run(Run *runs, size_t mask, uint64_t job) {
    size_t at = (job * 0x9E3779B97F4A7C15u) >> 32 & mask;
    while (runs[at].count && runs[at].job != job) at = (at + 1) & mask;
    runs[at].job = job;
    return &runs[at];
}

/* Counts each job's reports. Returns 0 if there are too many jobs for a table of this size. */
static int count_runs(PyObject *batches, Run *runs, size_t mask) {
    size_t jobs = 0;
    for (Py_ssize_t b = 0; b < PyList_GET_SIZE(batches); b++) {
        PyObject *batch = PyList_GET_ITEM(batches, b);
        const Report *reports = (const Report *)PyBytes_AS_STRING(batch);
        for (size_t i = 0; i < PyBytes_GET_SIZE(batch) / sizeof(Report); i++)
            if (!find_run(runs, mask, reports[i].job)->count++ && ++jobs > mask / 2) return 0;
    }
    return 1;
}

static int add_run(PyObject *by_job, Run *run) {
    PyObject *job = PyLong_FromUnsignedLongLong(run->job);
    PyObject *rows = PyBytes_FromStringAndSize(NULL, run->count * sizeof(Row));
    int added = job && rows && PyDict_SetItem(by_job, job, rows) == 0;
    if (added) run->next = (Row *)PyBytes_AS_STRING(rows);
    Py_XDECREF(job);
    Py_XDECREF(rows);
    return added;
}

static PyObject *split_by_job(PyObject *module, PyObject *args) {
    PyObject *batches, *workers;
    if (!PyArg_ParseTuple(args, "O!O!", &PyList_Type, &batches, &PyList_Type, &workers)) return NULL;
    Py_ssize_t count = PyList_GET_SIZE(batches);
    for (Py_ssize_t b = 0; b < count; b++)
        if (!PyBytes_Check(PyList_GET_ITEM(batches, b)) || count != PyList_GET_SIZE(workers))
            return PyErr_Format(PyExc_TypeError, "expected a list of bytes, and a worker for each");

    Run *runs;
    size_t mask = 15;
    for (;; mask = mask * 8 + 7) {
        if (!(runs = PyMem_Calloc(mask + 1, sizeof(Run)))) return PyErr_NoMemory();
        if (count_runs(batches, runs, mask)) break;
        PyMem_Free(runs);
    }
    PyObject *by_job = PyDict_New();
    for (Py_ssize_t b = 0; by_job && b < count; b++) {
        PyObject *batch = PyList_GET_ITEM(batches, b);
        const Report *reports = (const Report *)PyBytes_AS_STRING(batch);
        uint64_t worker = PyLong_AsUnsignedLongLong(PyList_GET_ITEM(workers, b));
        if (PyErr_Occurred()) Py_CLEAR(by_job);
        for (size_t i = 0; by_job && i < PyBytes_GET_SIZE(batch) / sizeof(Report); i++) {
            Run *run = find_run(runs, mask, reports[i].job);
            if (run->next || add_run(by_job, run)) *run->next++ = (Row){reports[i].values, worker};
            else Py_CLEAR(by_job);
        }
    }
    PyMem_Free(runs);
    return by_job;
}

static int is_valid(Values v, Limits job) {
    return v.shard < job.shards && v.attempt < CONFLICTING && fabs(v.estimate) < MAX_ESTIMATE && v.estimate >= job.low &&
           v.estimate <= job.high && v.precision > 0 && v.n >= 1 && v.n < INFINITY && v.n == floor(v.n);
}

static size_t count_valid(PyObject *run, Limits limits) {
    const Row *rows = (const Row *)PyBytes_AS_STRING(run);
    size_t valid = 0;
    for (size_t i = 0; i < PyBytes_GET_SIZE(run) / sizeof(Row); i++) valid += is_valid(rows[i].values, limits);
    return valid;
}

static PyObject *keep_valid(PyObject *module, PyObject *const *args, Py_ssize_t given) {
    if (given != 2 || !PyBytes_Check(args[0]) || !PyBytes_Check(args[1]) || PyBytes_GET_SIZE(args[1]) != sizeof(Limits))
        return PyErr_Format(PyExc_TypeError, "expected a run and packed limits");
    PyObject *run = args[0];
    Limits limits = *(const Limits *)PyBytes_AS_STRING(args[1]);
    const Row *rows = (const Row *)PyBytes_AS_STRING(run);
    size_t count = PyBytes_GET_SIZE(run) / sizeof(Row), valid = count_valid(run, limits);
    if (valid == count) return Py_NewRef(run);
    PyObject *kept = PyBytes_FromStringAndSize(NULL, valid * sizeof(Row));
    if (!kept) return NULL;
    Row *next = (Row *)PyBytes_AS_STRING(kept);
    for (size_t i = 0; i < count; i++)
        if (is_valid(rows[i].values, limits)) *next++ = rows[i];
    return kept;
}

#define PUT(field) memcpy(at, &(field), sizeof(field)), at += sizeof(field)

static PyObject *squeeze(PyObject *module, PyObject *run) {
    if (!PyBytes_Check(run)) return PyErr_Format(PyExc_TypeError, "expected bytes");
    PyObject *squeezed = PyBytes_FromStringAndSize(NULL, PyBytes_GET_SIZE(run));
    if (!squeezed) return NULL;
    char *at = PyBytes_AS_STRING(squeezed);
    Row last = {0};
    for (size_t i = 0; i < PyBytes_GET_SIZE(run) / sizeof(Row); i++) {
        Row row = ((const Row *)PyBytes_AS_STRING(run))[i];
        uint32_t head = (row.values.shard & SHARD_BITS) | (row.values.attempt != last.values.attempt) * HAS_ATTEMPT |
                        (row.values.n != last.values.n) * HAS_N | (row.worker != last.worker) * HAS_WORKER;
        PUT(head), PUT(row.values.estimate), PUT(row.values.precision);
        if (head & HAS_ATTEMPT) PUT(row.values.attempt);
        if (head & HAS_N) PUT(row.values.n);
        if (head & HAS_WORKER) PUT(row.worker);
        last = row;
    }
    return _PyBytes_Resize(&squeezed, at - PyBytes_AS_STRING(squeezed)) ? NULL : squeezed;
}

/* Adds a job to a reducer's share, which is made if need be. Returns 0 with an error set. */
static int add_to_share(PyObject *shares, PyObject *reducer, PyObject *job, PyObject *run, size_t place, size_t jobs) {
    PyObject *share = PyDict_GetItem(shares, reducer);
    if (!share) {
        share = Py_BuildValue("[][]N", PyObject_CallFunction((PyObject *)&PyByteArray_Type, "n", jobs / 8 + 1));
        int added = share && PyDict_SetItem(shares, reducer, share) == 0;
        Py_XDECREF(share);
        if (!added) return 0;
    }
    PyByteArray_AS_STRING(PyTuple_GET_ITEM(share, 2))[place / 8] |= 1 << place % 8;
    return PyList_Append(PyTuple_GET_ITEM(share, 0), job) == 0 && PyList_Append(PyTuple_GET_ITEM(share, 1), run) == 0;
}

static PyObject *deal(PyObject *module, PyObject *args) {
    PyObject *runs, *routes, *job, *run;
    int assigned;
    if (!PyArg_ParseTuple(args, "O!O!p", &PyDict_Type, &runs, &PyDict_Type, &routes, &assigned)) return NULL;
    PyObject *shares = PyDict_New();
    for (Py_ssize_t at = 0, place = 0; shares && PyDict_Next(runs, &at, &job, &run); place++) {
        PyObject *route = PyDict_GetItem(routes, job), *reducers, *limits;
        if (!route) continue;
        if (!PyBytes_Check(run) || !PyTuple_Check(route) || PyTuple_GET_SIZE(route) != 3 ||
            !PyTuple_Check(reducers = PyTuple_GET_ITEM(route, 0)) || !PyBytes_Check(limits = PyTuple_GET_ITEM(route, 1)) ||
            PyBytes_GET_SIZE(limits) != sizeof(Limits)) {
            Py_DECREF(shares);
            return PyErr_Format(PyExc_TypeError, "expected a run and a route");
        }
        if (!assigned && PyTuple_GET_ITEM(route, 2) != Py_False) continue;
        if (count_valid(run, *(const Limits *)PyBytes_AS_STRING(limits)) < PyBytes_GET_SIZE(run) / sizeof(Row)) continue;
        PyObject *squeezed = squeeze(module, run);
        int dealt = squeezed != NULL;
        for (Py_ssize_t i = 0; dealt && i < PyTuple_GET_SIZE(reducers); i++)
            dealt = add_to_share(shares, PyTuple_GET_ITEM(reducers, i), job, squeezed, place, PyDict_GET_SIZE(runs));
        Py_XDECREF(squeezed);
        if (!dealt) Py_CLEAR(shares);
    }
    return shares;
}

static PyMethodDef methods[] = {
    {"split_by_job", split_by_job, METH_VARARGS, NULL},
    {"keep_valid", FAST(keep_valid), METH_FASTCALL, NULL},
    {"squeeze", squeeze, METH_O, NULL},
    {"deal", deal, METH_VARARGS, NULL},
    {NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_rows", NULL, 0, methods};

PyMODINIT_FUNC PyInit__rows(void) { return PyModuleDef_Init(&definition); }
