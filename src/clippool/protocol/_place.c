/* Copies a batch's rows into frames, a frame's rows into their cells, and a table's rows out.

   It decides nothing: a row that is unusual, does not match its job's gate, or might change a taken cell, goes back to
   Python. `tables.Tables.place` and `batch.Routes.split` say what the arguments are. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <stdint.h>
#include <string.h>

#define BLOCK 64 /* rows whose cells are fetched from memory together */
#define MAX_ESTIMATE 1e50 /* both as in `model.limits` */
#define MAX_ATTEMPT INT32_MAX
#define SCORED -0x1p64 /* these three as in `model.rollouts` */
#define UNSCORED -0x1p65
#define AVERAGED -0x1p66

/* Packed, since a frame may start at any address. Each is followed by its doubles, for each metric. */
typedef struct __attribute__((packed)) {
    uint64_t job;
    uint32_t shard, attempt, generation, unscored;
    uint64_t sample;
    struct __attribute__((packed)) { double estimate, precision, n; } values[];
} Row;

typedef struct {
    uint64_t key;
    int64_t base;
    uint32_t shards, generation;
    int64_t kind, open_from, headline, handle;
    uint64_t owner;
    uint32_t cells, per_shard;
    struct { double low, high; } range[];
} Gate;

enum { KEYS, GATES, CELLS, SEEN, FLOORS, COUNT, EDITS, CHANGED_AT, ROWS, WORKERS, TEAMS, BUFFERS };

/* Binary searches side by side, since each step of one waits for the step before. */
static void find(const uint64_t *keys, Py_ssize_t size, const uint64_t *wanted, Py_ssize_t *found, Py_ssize_t count) {
    memset(found, 0, count * sizeof *found);
    for (Py_ssize_t half; size > 1; size -= half) {
        half = size / 2;
        for (Py_ssize_t at = 0; at < count; at++)
            found[at] += half & -(Py_ssize_t)(keys[found[at] + half] <= wanted[at]);
    }
}

/* True exactly where `wellformed.why_malformed` finds nothing. A double of 2**53 or more is always whole.
   A stored row may have a flag above its attempt. */
static int is_well_formed(const Row *row, int metrics, int is_stored) {
    int fits = is_stored || row->attempt <= MAX_ATTEMPT, scored = 0;
    for (int at = 0; fits && at < metrics; at++) {
        double n = row->values[at].n;
        fits = fabs(row->values[at].estimate) < MAX_ESTIMATE && row->values[at].precision > 0 && n >= 0 &&
               (n < 0x1p53 ? n == (int64_t)n : n < INFINITY);
        scored |= n > 0;
    }
    return fits && scored;
}

static int is_rollout(const Row *row, int metrics, int is_stored) {
    int fits = is_stored || row->attempt <= MAX_ATTEMPT;
    for (int at = 0; fits && at < metrics; at++) {
        double n = row->values[at].n;
        fits = (n == SCORED || n == UNSCORED || n == AVERAGED) && fabs(row->values[at].estimate) < MAX_ESTIMATE &&
               row->values[at].precision >= 0;
    }
    return fits;
}

/* A whole report's rollouts, or -1 if one of them lacks a score. */
static double scored_by_all(const Row *row, int metrics) {
    for (int at = 1; at < metrics; at++)
        if (row->values[at].n != row->values[0].n)
            return -1;
    return row->unscored ? -1 : row->values[0].n;
}

static int matches(const Row *row, const Gate *gate, int metrics, int64_t kind, int64_t spare, int64_t version) {
    int fits = gate->key == row->job && row->generation <= gate->generation && (gate->kind | spare) == kind &&
               gate->open_from <= version && row->shard < gate->shards && is_well_formed(row, metrics, 0);
    int scored = 0;
    for (int at = 0; fits && at < metrics; at++) {
        double estimate = row->values[at].estimate;
        scored |= row->values[at].n > 0 && (gate->headline < 0 || gate->headline == at);
        fits = row->values[at].n == 0 || (estimate >= gate->range[at].low && estimate <= gate->range[at].high);
    }
    return fits && scored;
}

static int is_allowed(const Gate *gate, const Py_buffer *teams, Py_ssize_t at) {
    uint64_t team = 0;
    if (teams->len)
        memcpy(&team, (char *)teams->buf + at * 8, 8);
    return !team || !gate->owner || team == gate->owner;
}

/* As `duplicates.differ`. */
static int differs(const Row *row, const Row *held, int metrics) {
    return row->unscored != held->unscored || memcmp(row + 1, held + 1, 24 * metrics);
}

/* A plain repeat, which came after the report that it repeats. Merging it would leave the cell as it is. */
static int repeats(const Row *row, uint64_t stamp, const Row *held, int metrics) {
    uint64_t held_stamp;
    memcpy(&held_stamp, held->values + metrics, 8);
    return row->attempt == held->attempt && row->generation == held->generation && stamp >= held_stamp &&
           !differs(row, held, metrics);
}

static int append(PyObject *list, Py_ssize_t number) {
    PyObject *item = PyLong_FromSsize_t(number);
    int failed = !item || PyList_Append(list, item);
    Py_XDECREF(item);
    return failed;
}

static PyObject *place(PyObject *module, PyObject *args) {
    Py_buffer b[BUFFERS];
    unsigned long long stamp;
    long long kind, spare, version, edit;
    double now;
    int metrics;
    /* No nested tuples: CPython sizes its list of buffers to release by the top-level arguments alone. */
    if (!PyArg_ParseTuple(args, "iy*y*w*w*y*w*w*w*y*y*y*KLLLLd", &metrics, b + KEYS, b + GATES, b + CELLS,
                          b + SEEN, b + FLOORS, b + COUNT, b + EDITS, b + CHANGED_AT, b + ROWS,
                          b + WORKERS, b + TEAMS, &stamp, &kind, &spare, &version, &edit, &now))
        return NULL;
    Py_ssize_t row_size = sizeof(Row) + 24 * metrics, gate_size = sizeof(Gate) + 16 * metrics;
    Py_ssize_t rows = b[WORKERS].len / 8, jobs = b[KEYS].len / 8;
    char *seen = b[SEEN].buf, *cells = b[CELLS].buf;
    PyObject *left = PyList_New(0), *rivals = PyList_New(0), *conflicting = PyList_New(0), *result = NULL;
    int failed = !left || !rivals || !conflicting;
    double least = INFINITY;
    if (!failed && (failed = rows * row_size != b[ROWS].len || (b[TEAMS].len && b[TEAMS].len != rows * 8)))
        PyErr_SetString(PyExc_ValueError, "a frame needs one worker, and one team or none, for each row");
    for (Py_ssize_t start = 0; start < rows && !failed; start += BLOCK) {
        const Gate *gates[BLOCK];
        Py_ssize_t size = Py_MIN(BLOCK, rows - start);
        uint64_t wanted[BLOCK];
        Py_ssize_t found[BLOCK];
        for (Py_ssize_t at = 0; at < size; at++)
            wanted[at] = ((const Row *)((char *)b[ROWS].buf + (start + at) * row_size))->job;
        find(b[KEYS].buf, jobs, wanted, found, size);
        for (Py_ssize_t at = 0; at < size; at++) {
            gates[at] = (const Gate *)((char *)b[GATES].buf + found[at] * gate_size);
            __builtin_prefetch(gates[at]);
            __builtin_prefetch(gates[at]->range + 1);
        }
        for (Py_ssize_t at = 0; at < size; at++) {
            const Row *row = (const Row *)((char *)b[ROWS].buf + (start + at) * row_size);
            const Gate *gate = gates[at];
            int fits = jobs && matches(row, gate, metrics, kind, spare, version);
            gates[at] = fits && is_allowed(gate, b + TEAMS, start + at) ? gate : NULL;
            if (gates[at]) {
                __builtin_prefetch((int64_t *)b[COUNT].buf + gate->handle, 1);
                __builtin_prefetch((int64_t *)b[EDITS].buf + gate->handle, 1);
                __builtin_prefetch((double *)b[CHANGED_AT].buf + gate->handle, 1);
                __builtin_prefetch(seen + gate->base + row->shard, 1);
                __builtin_prefetch(cells + (gate->base + row->shard) * (row_size + 8), 1);
            }
        }
        for (Py_ssize_t at = 0; at < size && !failed; at++) {
            const Row *row = (const Row *)((char *)b[ROWS].buf + (start + at) * row_size);
            const Gate *gate = gates[at];
            int64_t where = gate ? gate->base + row->shard : 0;
            if (!gate || (gate->generation && row->generation < ((uint32_t *)b[FLOORS].buf)[where])) {
                failed = append(left, start + at);
                continue;
            }
            least = Py_MIN(least, scored_by_all(row, metrics));
            ((int64_t *)b[EDITS].buf)[gate->handle] = edit;
            ((double *)b[CHANGED_AT].buf)[gate->handle] = now;
            char *cell = cells + where * (row_size + 8);
            if (seen[where]) {
                int is_own = !memcmp(cell, (char *)b[WORKERS].buf + (start + at) * 8, 8);
                if (is_own && repeats(row, stamp, (const Row *)cell, metrics))
                    continue;
                failed = append(rivals, start + at) || append(rivals, gate->handle) ||
                         (differs(row, (const Row *)cell, metrics) && append(conflicting, start + at));
                continue;
            }
            memcpy(cell, (char *)b[WORKERS].buf + (start + at) * 8, 8);
            memcpy(cell + 8, (const char *)row + 8, row_size - 8);
            memcpy(cell + row_size, &stamp, 8);
            seen[where] = 1;
            ((int64_t *)b[COUNT].buf)[gate->handle]++;
        }
    }
    if (!failed)
        result = Py_BuildValue("OOOd", left, rivals, conflicting, least);
    Py_XDECREF(left);
    Py_XDECREF(rivals);
    Py_XDECREF(conflicting);
    for (int at = 0; at < BUFFERS; at++)
        PyBuffer_Release(b + at);
    return result;
}

/* A closed job's gate has its closing time for a base. After it come the edges of its runs of missing shards. */
static int is_missing(const char *edges, Py_ssize_t count, uint32_t shard) {
    Py_ssize_t low = 0;
    while (low < count) {
        Py_ssize_t middle = (low + count) / 2;
        if (((const uint32_t *)edges)[middle] <= shard)
            low = middle + 1;
        else
            count = middle;
    }
    return low & 1;
}

/* Copies out the rows that match a closed job's gate. `outlines.FactsCache.take_late` says what the arguments are. */
static PyObject *take_late(PyObject *module, PyObject *args) {
    Py_buffer rows, workers, teams;
    PyObject *by_key, *epochs, *places, *result = NULL, *found;
    long long kind, spare, version;
    int metrics, shift;
    if (!PyArg_ParseTuple(args, "iO!O!iO!y*y*y*LLL", &metrics, &PyDict_Type, &by_key, &PyList_Type, &epochs, &shift,
                          &PyList_Type, &places, &rows, &workers, &teams, &kind, &spare, &version))
        return NULL;
    Py_ssize_t size = sizeof(Row) + 24 * metrics, gate_size = sizeof(Gate) + 16 * metrics;
    Py_ssize_t count = PyList_GET_SIZE(places), late = 0;
    PyObject *details = PyList_New(count);
    char *jobs = PyMem_Malloc(count * (16 + size)), *times = jobs + count * 8, *kept = times + count * 8;
    for (Py_ssize_t at = 0; details && jobs && at < count && !PyErr_Occurred(); at++) {
        size_t place = PyLong_AsSize_t(PyList_GET_ITEM(places, at));
        if (place >= (size_t)Py_MIN(rows.len / size, Py_MIN(workers.len, teams.len ? teams.len : workers.len) / 8)) {
            PyErr_SetString(PyExc_ValueError, "a place is outside the frame");
            break;
        }
        const Row *row = (const Row *)((char *)rows.buf + place * size);
        PyObject *key = PyLong_FromUnsignedLongLong(row->job), *detail = Py_None, *epoch;
        const char *gate;
        if (key && (found = PyDict_GetItem(by_key, key)) && (gate = PyBytes_AsString(PyTuple_GetItem(found, 0))) &&
            (epoch = PyList_GetItem(epochs, row->job >> shift)) && PyLong_AsLongLong(epoch) <= version) {
            Py_ssize_t edges = (PyBytes_GET_SIZE(PyTuple_GET_ITEM(found, 0)) - gate_size) / 4;
            if (edges > 0 && matches(row, (const Gate *)gate, metrics, kind, spare, version) &&
                is_allowed((const Gate *)gate, &teams, place) && is_missing(gate + gate_size, edges, row->shard)) {
                memcpy(jobs + late * 8, row, 8);
                memcpy(times + late * 8, &((const Gate *)gate)->base, 8);
                memcpy(kept + late * size, row, size);
                memcpy(kept + late++ * size, (char *)workers.buf + place * 8, 8);
                detail = PyTuple_GET_ITEM(found, 1);
            }
        }
        Py_XDECREF(key);
        PyList_SET_ITEM(details, at, Py_NewRef(detail));
    }
    if (!PyErr_Occurred())
        result = jobs ? Py_BuildValue("Oy#y#y#", details, jobs, late * 8, times, late * 8, kept, late * size)
                      : PyErr_NoMemory();
    PyMem_Free(jobs);
    Py_XDECREF(details);
    PyBuffer_Release(&rows);
    PyBuffer_Release(&workers);
    PyBuffer_Release(&teams);
    return result;
}

/* A column of `count` items, less those at the ascending places. */
static PyObject *without(PyObject *module, PyObject *args) {
    const char *column;
    Py_ssize_t size, count, from = 0, done = 0;
    PyObject *places;
    if (!PyArg_ParseTuple(args, "y#nO!", &column, &size, &count, &PyList_Type, &places))
        return NULL;
    Py_ssize_t gone = PyList_GET_SIZE(places), item = count > 0 ? size / count : 0;
    PyObject *rest = PyBytes_FromStringAndSize(NULL, (count - gone) * item);
    for (Py_ssize_t at = 0; rest && at <= gone; at++) {
        Py_ssize_t to = at < gone ? PyLong_AsSsize_t(PyList_GET_ITEM(places, at)) : count;
        if (to < from || to > count - gone + at) {
            Py_DECREF(rest);
            return PyErr_Format(PyExc_ValueError, "places must ascend, and be inside the column");
        }
        memcpy(PyBytes_AS_STRING(rest) + done * item, column + from * item, (to - from) * item);
        done += to - from, from = to + 1;
    }
    return rest;
}

/* The rows of the wanted cells, without their stamps. */
static PyObject *gather(PyObject *module, PyObject *args) {
    Py_buffer cells, wanted;
    if (!PyArg_ParseTuple(args, "y*y*", &cells, &wanted))
        return NULL;
    const char *is_wanted = wanted.buf;
    Py_ssize_t size = wanted.len ? cells.len / wanted.len - 8 : 0, count = 0;
    for (Py_ssize_t at = 0; at < wanted.len; at++)
        count += is_wanted[at] != 0;
    PyObject *rows = size < 0 ? PyErr_Format(PyExc_ValueError, "a cell needs room for its stamp")
                              : PyBytes_FromStringAndSize(NULL, count * size);
    for (Py_ssize_t at = 0, done = 0; rows && at < wanted.len; at++)
        if (is_wanted[at])
            memcpy(PyBytes_AS_STRING(rows) + size * done++, (char *)cells.buf + at * (size + 8), size);
    PyBuffer_Release(&cells);
    PyBuffer_Release(&wanted);
    return rows;
}

/* The places of the rows that are not well formed. Single rollouts are, if they are stored or expected. */
static PyObject *malformed(PyObject *module, PyObject *args) {
    const char *rows;
    Py_ssize_t size;
    int metrics, is_stored = 0, are_rollouts = 0;
    if (!PyArg_ParseTuple(args, "y#i|pp", &rows, &size, &metrics, &is_stored, &are_rollouts))
        return NULL;
    PyObject *places = PyList_New(0);
    for (Py_ssize_t step = sizeof(Row) + 24 * metrics, at = 0; places && (at + 1) * step <= size; at++) {
        const Row *row = (const Row *)(rows + at * step);
        int fits = is_well_formed(row, metrics, is_stored) ||
                   ((is_stored || are_rollouts) && is_rollout(row, metrics, is_stored));
        if (!fits && append(places, at))
            Py_CLEAR(places);
    }
    return places;
}

/* A stable counting sort of the columns, by the number that a table has for the top bits of each row's job. */
static PyObject *split(PyObject *module, PyObject *args) {
    const uint16_t *numbers;
    const char *rows;
    Py_ssize_t table_size, shift, sets, size, count;
    PyObject *columns;
    if (!PyArg_ParseTuple(args, "y#nny#nO!", &numbers, &table_size, &shift, &sets, &rows, &size, &count, &PyTuple_Type, &columns))
        return NULL;
    if (count < 1 || size / count < 8 || shift < 48 || shift > 63 || table_size != 2 << (64 - shift))
        return PyErr_Format(PyExc_ValueError, "a split needs some rows, and a number for each partition");
    Py_ssize_t *goes_to = PyMem_Calloc(count + sets, sizeof *goes_to), *ends = goes_to + count;
    PyObject *result = goes_to ? PyList_New(0) : PyErr_NoMemory();
    int failed = !result;
    for (Py_ssize_t at = 0, step = size / count; at < count && !failed; at++)
        ends[goes_to[at] = numbers[((const Row *)(rows + at * step))->job >> shift]]++;
    for (Py_ssize_t set = 0, start = 0; set < sets && !failed; set++) {
        Py_ssize_t end = start + ends[set];
        failed = end > start && (append(result, set) || append(result, end));
        ends[set] = start, start = end;
    }
    for (Py_ssize_t at = 0; at < count && !failed; at++)
        goes_to[at] = ends[goes_to[at]]++;
    for (Py_ssize_t column = 0; column < PyTuple_GET_SIZE(columns) && !failed; column++) {
        char *given;
        PyObject *sorted = NULL;
        failed = PyBytes_AsStringAndSize(PyTuple_GET_ITEM(columns, column), &given, &size) ||
                 !(sorted = PyBytes_FromStringAndSize(NULL, size / count * count)) || PyList_Append(result, sorted);
        for (Py_ssize_t at = 0, step = size / count; at < count && !failed; at++)
            for (Py_ssize_t word = 0; word + 8 <= step; word += 8)
                memcpy(PyBytes_AS_STRING(sorted) + goes_to[at] * step + word, given + at * step + word, 8);
        Py_XDECREF(sorted);
    }
    PyMem_Free(goes_to);
    if (failed)
        Py_CLEAR(result);
    return result;
}

static PyMethodDef methods[] = {{"place", place, METH_VARARGS, NULL},         {"gather", gather, METH_VARARGS, NULL},
                                {"malformed", malformed, METH_VARARGS, NULL}, {"split", split, METH_VARARGS, NULL},
                                {"take_late", take_late, METH_VARARGS, NULL}, {"without", without, METH_VARARGS, NULL},
                                {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_place", NULL, 0, methods};

PyMODINIT_FUNC PyInit__place(void) { return PyModule_Create(&definition); }
