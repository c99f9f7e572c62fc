/* The loops that touch every report on its way into a table. `table.py` says what they mean. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <stdint.h>
#include <string.h>

#define CONFLICTING 0x80000000u
#define MAX_ESTIMATE 1e50
#define LOOK_AHEAD 32

/* Packed, since the buffers may start at any address. Values are little-endian, like every supported CPU. */
typedef struct __attribute__((packed)) {
    uint32_t shard, attempt;
    double estimate, precision, n;
} Values;
typedef struct __attribute__((packed)) { uint64_t job; Values values; } Report;
typedef struct __attribute__((packed)) { Values values; uint64_t worker; } Row;
typedef struct __attribute__((packed)) { uint64_t value; } Stamp;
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

static PyObject *keep_valid(PyObject *module, PyObject *const *args, Py_ssize_t given) {
    if (given != 2 || !PyBytes_Check(args[0]) || !PyBytes_Check(args[1]) || PyBytes_GET_SIZE(args[1]) != sizeof(Limits))
        return PyErr_Format(PyExc_TypeError, "expected a run and packed limits");
    PyObject *run = args[0];
    Limits limits = *(const Limits *)PyBytes_AS_STRING(args[1]);
    const Row *rows = (const Row *)PyBytes_AS_STRING(run);
    size_t count = PyBytes_GET_SIZE(run) / sizeof(Row), valid = 0;
    for (size_t i = 0; i < count; i++) valid += is_valid(rows[i].values, limits);
    if (valid == count) return Py_NewRef(run);
    PyObject *kept = PyBytes_FromStringAndSize(NULL, valid * sizeof(Row));
    if (!kept) return NULL;
    Row *next = (Row *)PyBytes_AS_STRING(kept);
    for (size_t i = 0; i < count; i++)
        if (is_valid(rows[i].values, limits)) *next++ = rows[i];
    return kept;
}

/* A squeezed row is a 4-byte head (the shard, and these bits), its estimate and precision, and then whichever of
   its attempt, n and worker differ from the row before. All three are zero before the first row. */
#define HAS_ATTEMPT (1u << 31)
#define HAS_N (1u << 30)
#define HAS_WORKER (1u << 29)
#define SHARD_BITS (HAS_WORKER - 1)
#define PUT(field) memcpy(at, &(field), sizeof(field)), at += sizeof(field)
#define GET(field) memcpy(&(field), at, sizeof(field)), at += sizeof(field)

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

/* Turns `row` into the one that follows it. Returns where that ends, or NULL if it is cut short. */
static const char *next_row(Row *row, const char *at, const char *end) {
    uint32_t head = 0;
    if (end - at >= 4) GET(head);
    if (end - at < 16 + 4 * !!(head & HAS_ATTEMPT) + 8 * !!(head & HAS_N) + 8 * !!(head & HAS_WORKER)) return NULL;
    row->values.shard = head & SHARD_BITS;
    GET(row->values.estimate), GET(row->values.precision);
    if (head & HAS_ATTEMPT) GET(row->values.attempt);
    if (head & HAS_N) GET(row->values.n);
    if (head & HAS_WORKER) GET(row->worker);
    return at;
}

/* Lowest attempt, then earliest stamp. The rest only breaks ties between processes' stamps. */
static int wins(Row a, uint64_t a_stamp, Row b, uint64_t b_stamp) {
#define DECIDE(x, y) if ((x) != (y)) return (x) < (y)
    DECIDE(a.values.attempt & ~CONFLICTING, b.values.attempt & ~CONFLICTING);
    DECIDE(a_stamp, b_stamp);
    DECIDE(a.values.estimate, b.values.estimate);
    DECIDE(a.values.precision, b.values.precision);
    DECIDE(a.values.n, b.values.n);
    return a.worker < b.worker;
}

/* Returns 1 if the shard is new. */
static int merge_row(Row *held, Stamp *held_stamp, Row row, uint64_t stamp) {
    if (!held_stamp->value) {
        *held = row, held_stamp->value = stamp;
        return 1;
    }
    Values a = held->values, b = row.values;
    int differ = a.estimate != b.estimate || a.precision != b.precision || a.n != b.n;
    if (wins(row, stamp, *held, held_stamp->value)) *held = row, held_stamp->value = stamp;
    held->values.attempt |= differ ? CONFLICTING : (a.attempt | b.attempt) & CONFLICTING;
    return 0;
}

/* A job's reports by shard, and their stamps. The two arrays belong to bytearrays that are never resized. */
typedef struct { Row *rows; Stamp *stamps; size_t shards; } Table;

static int as_table(PyObject *const *args, Table *table) {
    if (!PyByteArray_Check(args[0]) || !PyByteArray_Check(args[1])) return 0;
    *table = (Table){(Row *)PyByteArray_AS_STRING(args[0]), (Stamp *)PyByteArray_AS_STRING(args[1]),
                     PyByteArray_GET_SIZE(args[0]) / sizeof(Row)};
    return PyByteArray_GET_SIZE(args[1]) == table->shards * sizeof(Stamp);
}

static PyObject *misfit(void) { return PyErr_Format(PyExc_ValueError, "the reports do not fit the table"); }

static PyObject *merge(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    Table table;
    if (count != 4 || !as_table(args, &table) || !PyBytes_Check(args[2]) || !PyBytes_Check(args[3])) return misfit();
    const Row *rows = (const Row *)PyBytes_AS_STRING(args[2]);
    const Stamp *stamps = (const Stamp *)PyBytes_AS_STRING(args[3]);
    size_t reports = PyBytes_GET_SIZE(args[2]) / sizeof(Row), fresh = 0;
    if (PyBytes_GET_SIZE(args[3]) != reports * sizeof(Stamp)) return misfit();
    for (size_t i = 0; i < reports; i++) {
        size_t shard = rows[i].values.shard;
        if (shard >= table.shards) return misfit();
        fresh += merge_row(table.rows + shard, table.stamps + shard, rows[i], stamps[i].value);
    }
    return PyLong_FromSize_t(fresh);
}

static PyObject *add_squeezed(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    Table table;
    if (count != 4 || !as_table(args, &table) || !PyBytes_Check(args[2])) return misfit();
    uint64_t stamp = PyLong_AsUnsignedLongLong(args[3]);
    if (PyErr_Occurred()) return NULL;
    const char *at = PyBytes_AS_STRING(args[2]), *end = at + PyBytes_GET_SIZE(args[2]);
    Row row = {0}, ahead[LOOK_AHEAD];
    size_t fresh = 0;
    while (at < end) {
        size_t taken = 0;
        for (; at < end && taken < LOOK_AHEAD; ahead[taken++] = row) {
            if (!(at = next_row(&row, at, end)))
                return PyErr_Format(PyExc_ValueError, "the run ends in the middle of a report");
            if (row.values.shard >= table.shards) return misfit();
            /* Shards come in no order, so nearly every one misses the cache. */
            __builtin_prefetch(table.rows + row.values.shard, 1), __builtin_prefetch(table.stamps + row.values.shard, 1);
        }
        for (size_t i = 0; i < taken; i++)
            fresh += merge_row(table.rows + ahead[i].values.shard, table.stamps + ahead[i].values.shard, ahead[i], stamp++);
    }
    return PyLong_FromSize_t(fresh);
}

#define FAST(function) (PyCFunction)(void (*)(void))(function)

static PyMethodDef methods[] = {
    {"split_by_job", split_by_job, METH_VARARGS, NULL},
    {"keep_valid", FAST(keep_valid), METH_FASTCALL, NULL},
    {"squeeze", squeeze, METH_O, NULL},
    {"add_squeezed", FAST(add_squeezed), METH_FASTCALL, NULL},
    {"merge", FAST(merge), METH_FASTCALL, NULL},
    {NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_rows", NULL, 0, methods};

PyMODINIT_FUNC PyInit__rows(void) { return PyModuleDef_Init(&definition); }
