/* One job's reports by shard, and the loops that merge into them. `_cells.pyi` says what they mean. */

#include "_row.h"
#include <structmember.h>

#define LOOK_AHEAD 32 /* jobs and shards come in no order, so nearly every one misses the cache */
#define THIN_RUN 4 /* reports; a longer run looks ahead by itself */
#define LEAST_SQUEEZED_BYTES 20
#define GET(field) memcpy(&(field), at, sizeof(field)), at += sizeof(field)

typedef struct __attribute__((packed)) { uint64_t value; } Stamp;

typedef struct {
    PyObject_HEAD
    Row *rows;
    Stamp *stamps;
    Py_ssize_t shards, count, merges, gathered, lease_below, lease_vote;
    unsigned long long lease_key;
    double lease_until, changed_at;
    Py_buffer row_view, stamp_view;
} Cells;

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

static Py_ssize_t misfit(void) {
    PyErr_SetString(PyExc_ValueError, "the reports do not fit the table");
    return -1;
}

static void prefetch(Cells *cells, size_t shard) {
    __builtin_prefetch(cells->rows + shard, 1), __builtin_prefetch(cells->stamps + shard, 1);
}

/* Returns how many shards are new, or -1 with an error set. */
static Py_ssize_t add_squeezed(Cells *cells, PyObject *squeezed, uint64_t stamp) {
    const char *at = PyBytes_AS_STRING(squeezed), *end = at + PyBytes_GET_SIZE(squeezed);
    Row row = {0}, ahead[LOOK_AHEAD];
    Py_ssize_t before = cells->count;
    cells->merges++;
    while (at < end) {
        size_t taken = 0;
        for (; at < end && taken < LOOK_AHEAD; ahead[taken++] = row) {
            if (!(at = next_row(&row, at, end))) {
                PyErr_SetString(PyExc_ValueError, "the run ends in the middle of a report");
                return -1;
            }
            if (row.values.shard >= cells->shards) return misfit();
            prefetch(cells, row.values.shard);
        }
        for (size_t i = 0; i < taken; i++) {
            size_t shard = ahead[i].values.shard;
            cells->count += merge_row(cells->rows + shard, cells->stamps + shard, ahead[i], stamp++);
        }
    }
    return cells->count - before;
}

static Py_ssize_t add_stamped(Cells *cells, PyObject *run, PyObject *run_stamps) {
    const Row *rows = (const Row *)PyBytes_AS_STRING(run);
    const Stamp *stamps = (const Stamp *)PyBytes_AS_STRING(run_stamps);
    Py_ssize_t reports = PyBytes_GET_SIZE(run) / sizeof(Row), before = cells->count;
    if (PyBytes_GET_SIZE(run_stamps) != reports * sizeof(Stamp)) return misfit();
    cells->merges++;
    for (Py_ssize_t i = 0; i < reports; i++) {
        size_t shard = rows[i].values.shard;
        if (shard >= cells->shards) return misfit();
        cells->count += merge_row(cells->rows + shard, cells->stamps + shard, rows[i], stamps[i].value);
    }
    return cells->count - before;
}

static PyObject *cells_add(Cells *cells, PyObject *args) {
    PyObject *squeezed;
    unsigned long long stamp;
    Py_ssize_t fresh = PyArg_ParseTuple(args, "SK", &squeezed, &stamp) ? add_squeezed(cells, squeezed, stamp) : -1;
    return fresh < 0 ? NULL : PyLong_FromSsize_t(fresh);
}

static PyObject *cells_add_stamped(Cells *cells, PyObject *args) {
    PyObject *run, *stamps;
    Py_ssize_t fresh = PyArg_ParseTuple(args, "SS", &run, &stamps) ? add_stamped(cells, run, stamps) : -1;
    return fresh < 0 ? NULL : PyLong_FromSsize_t(fresh);
}

static int cells_init(Cells *cells, PyObject *args, PyObject *keywords) {
    if (cells->rows) return misfit();
    if (!PyArg_ParseTuple(args, "w*w*", &cells->row_view, &cells->stamp_view)) return -1;
    cells->rows = cells->row_view.buf, cells->stamps = cells->stamp_view.buf;
    cells->shards = Py_MIN(cells->row_view.len / sizeof(Row), cells->stamp_view.len / sizeof(Stamp));
    cells->lease_until = -INFINITY;
    return 0;
}

static void cells_free(Cells *cells) {
    PyBuffer_Release(&cells->row_view), PyBuffer_Release(&cells->stamp_view);
    Py_TYPE(cells)->tp_free(cells);
}

static PyMethodDef cells_methods[] = {
    {"add", (PyCFunction)cells_add, METH_VARARGS, NULL},
    {"add_stamped", (PyCFunction)cells_add_stamped, METH_VARARGS, NULL},
    {NULL},
};

#define MEMBER(name, type, flags) {#name, type, offsetof(Cells, name), flags, NULL}

static PyMemberDef cells_members[] = {
    MEMBER(count, T_PYSSIZET, READONLY), MEMBER(merges, T_PYSSIZET, READONLY), MEMBER(gathered, T_PYSSIZET, 0),
    MEMBER(lease_below, T_PYSSIZET, 0),  MEMBER(lease_vote, T_PYSSIZET, 0),    MEMBER(lease_until, T_DOUBLE, 0),
    MEMBER(changed_at, T_DOUBLE, 0),     MEMBER(lease_key, T_ULONGLONG, 0),    {NULL},
};

static PyTypeObject CellsType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "clippool.reducer._cells.Cells",
    .tp_basicsize = sizeof(Cells),
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE,
    .tp_new = PyType_GenericNew,
    .tp_init = (initproc)cells_init,
    .tp_dealloc = (destructor)cells_free,
    .tp_methods = cells_methods,
    .tp_members = cells_members,
};

/* What hangs on the hook, if it is this job's cells and their lease covers this run. */
static Cells *leased(PyObject *hung, uint64_t key, PyObject *run, double now) {
    if (!PyObject_TypeCheck(hung, &CellsType) || !PyBytes_Check(run)) return NULL;
    Cells *cells = (Cells *)hung;
    Py_ssize_t most_reports = PyBytes_GET_SIZE(run) / LEAST_SQUEEZED_BYTES;
    int holds = cells->lease_key == key && now < cells->lease_until;
    return holds && cells->count + most_reports < cells->lease_below ? cells : NULL;
}

/* Unless it is inlined, the compiler drops the call as having no effect. */
static inline Py_ALWAYS_INLINE void prefetch_thin(Cells *cells, PyObject *run) {
    const char *at = PyBytes_AS_STRING(run), *end = at + PyBytes_GET_SIZE(run);
    Row row = {0};
    for (int left = THIN_RUN; left && (at = next_row(&row, at, end)) && row.values.shard < cells->shards; left--)
        prefetch(cells, row.values.shard);
}

/* Returns the vote, or NULL with an error set. */
static PyObject *add_under_lease(Cells *cells, PyObject *run, uint64_t stamp, double now) {
    Py_ssize_t fresh = add_squeezed(cells, run, stamp);
    if (fresh > 0) cells->gathered += fresh, cells->changed_at = now;
    return fresh < 0 ? NULL : PyLong_FromSsize_t(cells->lease_vote);
}

/* Each pass over a few jobs asks the memory for what the next pass reads. */
static PyObject *add_leased(PyObject *module, PyObject *args) {
    PyObject *hooks, *keys, *runs, **hook[LOOK_AHEAD];
    unsigned long long stamp, key[LOOK_AHEAD];
    double now;
    if (!PyArg_ParseTuple(args, "O!O!O!Kd", &PyList_Type, &hooks, &PyList_Type, &keys, &PyList_Type, &runs, &stamp, &now))
        return NULL;
    Py_ssize_t count = PyList_GET_SIZE(keys);
    if (count != PyList_GET_SIZE(runs) || !PyList_GET_SIZE(hooks))
        return PyErr_Format(PyExc_ValueError, "expected hooks, and a run for each job");
    PyObject *votes = PyList_New(count);
    for (Py_ssize_t first = 0; votes && first < count; first += LOOK_AHEAD) {
        Py_ssize_t some = Py_MIN(LOOK_AHEAD, count - first);
        PyObject **run = &PyList_GET_ITEM(runs, first);
        Cells *cells;
        for (Py_ssize_t i = 0; i < some; i++) {
            key[i] = PyLong_AsUnsignedLongLong(PyList_GET_ITEM(keys, first + i));
            __builtin_prefetch(hook[i] = &PyList_GET_ITEM(hooks, key[i] & (PyList_GET_SIZE(hooks) - 1)));
        }
        if (PyErr_Occurred()) Py_CLEAR(votes);
        for (Py_ssize_t i = 0; i < some; i++)
            __builtin_prefetch(*hook[i], 1), __builtin_prefetch(&((Cells *)*hook[i])->changed_at, 1);
        for (Py_ssize_t i = 0; i < some; i++)
            if ((cells = leased(*hook[i], key[i], run[i], now))) prefetch_thin(cells, run[i]);
        for (Py_ssize_t i = 0; votes && i < some; i++) {
            cells = leased(*hook[i], key[i], run[i], now);
            PyObject *vote = cells ? add_under_lease(cells, run[i], stamp, now) : Py_NewRef(Py_None);
            if (vote) PyList_SET_ITEM(votes, first + i, vote);
            else Py_CLEAR(votes);
        }
    }
    return votes;
}

static PyMethodDef methods[] = {{"add_leased", add_leased, METH_VARARGS, NULL}, {NULL}};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_cells", NULL, -1, methods};

PyMODINIT_FUNC PyInit__cells(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddType(module, &CellsType)) Py_CLEAR(module);
    return module;
}
