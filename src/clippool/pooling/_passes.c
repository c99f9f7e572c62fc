/* The passes of `passes.py`, which says what each does. They decide nothing, and give numpy's bits.

   Each takes its numpy version first, and calls that for any arguments but the usual ones. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <float.h>
#include <stdint.h>
#include <string.h>

#define MAX_LENGTH 8192 /* numpy may sum more in another order, and lets other threads run meanwhile */
#define MAX_LOCKED_LENGTH 65536 /* a pass over more lets other threads run */
#define MAX_RUN 256 /* of one report's rollouts, which are ranked by comparing every pair */
#define MAX_ARGUMENTS 8
#define MAX_BUCKET 16
#define EACH(at, count) for (Py_ssize_t at = 0, end = (count); at < end; at++)

#if defined(__x86_64__) && defined(__GLIBC__) /* the loader picks the widest vectors that the processor has */
#define WIDE __attribute__((target_clones("avx512f", "avx2", "default")))
#else
#define WIDE
#endif

static PyObject *empty, *float64, *float32, *int64, *uint64, *boolean, *ndarray, *several, *fsum;

typedef struct {
    Py_ssize_t length, most; /* of every array, but for a table */
    struct {
        union { double *floats; int64_t *ints; uint64_t *keys; uint8_t *flags; void *items; };
        char kind;
        double number;
        Py_ssize_t size;
    } in[MAX_ARGUMENTS];
    void *scratch[2 * MAX_ARGUMENTS];
    PyObject *out[MAX_ARGUMENTS];
    int scratches, outs;
    PyThreadState *unlocked;
} Call;

/* Between these two, a pass may use no Python, but may return NULL. `scratch` and `made` lock again. */
static void unlock(Call *call) {
    if (call->length > MAX_LOCKED_LENGTH && !call->unlocked)
        call->unlocked = PyEval_SaveThread();
}

static void lock(Call *call) {
    if (call->unlocked)
        PyEval_RestoreThread(call->unlocked);
    call->unlocked = NULL;
}

static PyObject *first_made(Call *call) {
    lock(call);
    return Py_NewRef(call->out[0]);
}

static void *scratch(Call *call, size_t bytes) {
    lock(call);
    void *block = PyMem_Malloc(bytes);
    return block ? call->scratch[call->scratches++] = block : PyErr_NoMemory();
}

/* The items of a new array, which goes into `call->out`. */
static void *made(Call *call, Py_ssize_t size, PyObject *type) {
    lock(call);
    PyObject *arguments[] = {PyLong_FromSsize_t(size), type};
    PyObject *array = arguments[0] ? PyObject_Vectorcall(empty, arguments, 2, NULL) : NULL;
    Py_XDECREF(arguments[0]);
    Py_buffer view;
    if (!array || PyObject_GetBuffer(call->out[call->outs++] = array, &view, PyBUF_WRITABLE))
        return NULL;
    PyBuffer_Release(&view);
    return view.buf;
}

static int read_array(Call *call, int at, PyObject *given) {
    Py_buffer view;
    if ((PyObject *)Py_TYPE(given) != ndarray)
        return 0;
    if (PyObject_GetBuffer(given, &view, PyBUF_STRIDES | PyBUF_FORMAT)) {
        PyErr_Clear();
        return 0;
    }
    int fits = view.ndim == 1 && view.strides[0] == view.itemsize && view.len && view.shape[0] <= call->most &&
               !view.format[1] && view.itemsize == (*view.format == '?' ? 1 : *view.format == 'f' ? 4 : 8);
    if (fits)
        call->in[at].items = view.buf, call->in[at].kind = *view.format, call->in[at].size = view.shape[0];
    PyBuffer_Release(&view);
    return fits;
}

/* `wanted` has a letter for each argument. Arrays: d float64, l int64, L uint64, * any, t a table of any,
   and i one of int64. x is float64, bool or one float, and is read as d. o is float64, bool or None. f is a float, n a size, and g
   a single group. A + before them all allows longer arrays. */
static int read_arguments(Call *call, const char *wanted, PyObject *const *given, Py_ssize_t count) {
    call->most = *wanted == '+' ? wanted++, INT32_MAX : MAX_LENGTH;
    if (count != (Py_ssize_t)strlen(wanted))
        return 0;
    EACH(at, count) {
        __auto_type in = call->in + at;
        const char want = wanted[at];
        in->kind = 0;
        if (want == 'o' && given[at] == Py_None)
            continue;
        if (want == 'g') {
            PyObject *found = PyObject_GetAttr(given[at], several);
            Py_XDECREF(found);
            if (found != Py_False)
                return 0;
        } else if (want == 'n') {
            if (!PyLong_CheckExact(given[at]) || (in->size = PyLong_AsSsize_t(given[at])) < 0)
                return 0;
        } else if ((want == 'f' || want == 'x') && PyFloat_Check(given[at]))
            in->number = PyFloat_AS_DOUBLE(given[at]);
        else if (want == 'f' || !read_array(call, at, given[at]))
            return 0;
        else if (want == 'x' || want == 'o' ? in->kind != 'd' && in->kind != '?' : want != '*' && want != 't' && in->kind != (want == 'i' ? 'l' : want))
            return 0;
        else if (want != 't' && want != 'i') {
            if (call->length && call->length != in->size)
                return 0;
            call->length = in->size;
        }
    }
    EACH(at, count) {
        __auto_type in = call->in + at;
        if (wanted[at] == 'x' && in->kind != 'd') {
            double *restrict floats = call->length ? scratch(call, call->length * sizeof *floats) : NULL;
            if (!floats)
                return 0;
            if (in->kind)
                EACH(place, call->length) floats[place] = in->flags[place] != 0;
            else
                EACH(place, call->length) floats[place] = in->number;
            in->floats = floats;
        }
    }
    return 1;
}

/* A pass returns NULL with no error to leave its arguments to numpy. */
static PyObject *run(PyObject *(*pass)(Call *), const char *wanted, PyObject *const *given, Py_ssize_t count, PyObject *names) {
    if (count < 1)
        return PyErr_Format(PyExc_TypeError, "a pass takes its numpy version first");
    Call call;
    call.length = call.scratches = call.outs = 0, call.unlocked = NULL;
    PyObject *found = !names && read_arguments(&call, wanted, given + 1, count - 1) ? pass(&call) : NULL;
    lock(&call);
    EACH(at, call.scratches) PyMem_Free(call.scratch[at]);
    EACH(at, call.outs) Py_DECREF(call.out[at]);
    return found || PyErr_Occurred() ? found : PyObject_Vectorcall(given[0], given + 1, count - 1, names);
}

#define PASS(name, wanted) \
    static PyObject *name##_pass(Call *); \
    static PyObject *name(PyObject *module, PyObject *const *given, Py_ssize_t count, PyObject *names) { \
        return run(name##_pass, wanted, given, count, names); \
    } \
    static PyObject *name##_pass(Call *call)

/* In the order of numpy's pairwise sum. */
static double pairwise(const double *values, Py_ssize_t count) {
    if (count > 128) {
        Py_ssize_t half = count / 16 * 8;
        return pairwise(values, half) + pairwise(values + half, count - half);
    }
    double sum = -0.0, lanes[8];
    Py_ssize_t at = 0;
    if (count >= 8) {
        memcpy(lanes, values, sizeof lanes);
        for (at = 8; at + 8 <= count; at += 8)
            EACH(lane, 8) lanes[lane] += values[at + lane];
        sum = ((lanes[0] + lanes[1]) + (lanes[2] + lanes[3])) + ((lanes[4] + lanes[5]) + (lanes[6] + lanes[7]));
    }
    for (; at < count; at++)
        sum += values[at];
    return sum;
}

static double sum_of(const double *values, Py_ssize_t count) { return 0.0 + pairwise(values, count); }
static double larger(double one, double other) { return one != one ? one : one > other ? one : other; }

static PyObject *as_float64(double number) {
    PyObject *found = ((PyTypeObject *)float64)->tp_alloc((PyTypeObject *)float64, 0); /* a subclass of float */
    if (found)
        ((PyFloatObject *)found)->ob_fval = number;
    return found;
}

PASS(count, "*") {
    const __auto_type in = call->in[0];
    uint16_t found = 0;
    if (in.kind == '?')
        EACH(at, in.size) found += in.flags[at] != 0;
    else if (in.kind == 'd')
        EACH(at, in.size) found += in.floats[at] != 0;
    else if (in.kind == 'l' || in.kind == 'L')
        EACH(at, in.size) found += in.ints[at] != 0;
    else
        return NULL;
    return PyLong_FromLong(found);
}

PASS(most, "d") {
    const double *values = call->in[0].floats;
    double lanes[4] = {values[0], values[0], values[0], values[0]}, found = values[0];
    EACH(block, call->length / 4)
        EACH(lane, 4) lanes[lane] = values[4 * block + lane] > lanes[lane] ? values[4 * block + lane] : lanes[lane];
    EACH(lane, 4) found = larger(lanes[lane], found);
    EACH(at, call->length % 4) found = larger(values[call->length - 1 - at], found);
    if (isnan(sum_of(values, call->length)))
        return NULL;
    while (!found && *values) /* the first zero has the sign */
        values++;
    return PyFloat_FromDouble(found ? found : *values);
}

PASS(total, "d") { return as_float64(sum_of(call->in[0].floats, call->length)); }

PASS(dot, "dd") {
    const double *one = call->in[0].floats, *other = call->in[1].floats;
    double *restrict products = scratch(call, call->length * sizeof *products);
    if (!products)
        return NULL;
    EACH(at, call->length) products[at] = one[at] * other[at];
    return as_float64(sum_of(products, call->length));
}

#define BY_OWNER(start, joined) \
    const uint64_t *owner = call->in[0].keys, owners = call->in[2].size; \
    const double *values = call->in[1].floats; \
    double *restrict found = made(call, owners, float64); \
    if (!found) \
        return NULL; \
    unlock(call); \
    EACH(at, owners) found[at] = start; \
    for (Py_ssize_t at = 0, length = call->length; at < length;) { \
        const uint64_t own = owner[at]; \
        if (own >= owners) \
            return NULL; \
        double so_far = found[own]; \
        do { \
            const double value = values[at]; \
            so_far = joined; \
        } while (++at < length && owner[at] == own); \
        found[own] = so_far; \
    } \
    return first_made(call)

/* Whether most of a few samples have the owner of the one before. */
static int is_in_runs(const uint64_t *owner, Py_ssize_t length) {
    int alike = 0;
    for (Py_ssize_t at = 1; at < length; at += length / 16 | 1)
        alike += owner[at] == owner[at - 1] ? 1 : -1;
    return alike > 0;
}

/* Where owners come in runs, a sum stays in a register for as long as its owner is the same. */
#define SUM_BY(Sum, type, value) \
    { \
        Sum *restrict found = made(call, owners, type); \
        if (!found) \
            return NULL; \
        unlock(call); \
        memset(found, 0, owners * sizeof *found); \
        Py_ssize_t at = 0, length = call->length; \
        if (!is_in_runs(owner, length)) \
            for (; at < length && owner[at] < owners; at++) \
                found[owner[at]] += value; \
        while (at < length) { \
            const uint64_t own = owner[at]; \
            if (own >= owners) \
                return NULL; \
            Sum sum = found[own]; \
            do \
                sum += value; \
            while (++at < length && owner[at] == own); \
            found[own] = sum; \
        } \
    }

PASS(sum_by, "+lon") {
    const uint64_t *owner = call->in[0].keys, owners = call->in[2].size;
    const __auto_type values = call->in[1];
    static const double as_number[] = {0, 1};
    if (values.kind == 'd')
        SUM_BY(double, float64, values.floats[at])
    else if (values.kind)
        SUM_BY(double, float64, as_number[values.flags[at] != 0])
    else
        SUM_BY(int64_t, int64, 1)
    return first_made(call);
}

PASS(product_by, "lxn") { BY_OWNER(1.0, so_far * value); }
PASS(max_by, "+lxnf") { BY_OWNER(call->in[3].number, larger(so_far, value)); }

PASS(picked, "+tl") {
    const __auto_type table = call->in[0];
    const uint64_t *places = call->in[1].keys;
    const char kind = table.kind;
    PyObject *type = kind == 'd' ? float64 : kind == 'l' ? int64 : kind == 'L' ? uint64 : kind == 'f' ? float32 : kind == '?' ? boolean : NULL;
    void *found = type ? made(call, call->length, type) : NULL;
    if (!found)
        return NULL;
#define PICK(Item) \
    EACH(at, call->length) { \
        if (places[at] >= (uint64_t)table.size) \
            return NULL; \
        ((Item *)found)[at] = ((const Item *)table.items)[places[at]]; \
    }
    unlock(call);
    if (kind == '?')
        PICK(uint8_t)
    else if (kind == 'f')
        PICK(uint32_t)
    else
        PICK(uint64_t)
    return first_made(call);
}

PASS(marked, "+ln") {
    const int64_t *places = call->in[0].ints, size = call->in[1].size;
    uint8_t *restrict found = made(call, size, boolean);
    if (!found)
        return NULL;
    unlock(call);
    memset(found, 0, size);
    EACH(at, call->length) {
        const uint64_t place = places[at] + (places[at] < 0 ? size : 0);
        if (place >= (uint64_t)size)
            return NULL;
        found[place] = 1;
    }
    return first_made(call);
}

PASS(sum_picked, "+ltln") {
    const uint64_t *owner = call->in[0].keys, *places = call->in[2].keys, owners = call->in[3].size;
    const __auto_type table = call->in[1];
    double *restrict found = table.kind == 'd' ? made(call, owners, float64) : NULL;
    if (!found)
        return NULL;
    unlock(call);
    memset(found, 0, owners * sizeof *found);
    EACH(at, call->length) {
        if (owner[at] >= owners || places[at] >= (uint64_t)table.size)
            return NULL;
        found[owner[at]] += table.floats[places[at]];
    }
    return first_made(call);
}

/* As `reduceat` adds: the first value, and then the pairwise sum of the others. */
PASS(run_sums, "+di") {
    const double *values = call->in[0].floats;
    const int64_t *starts = call->in[1].ints, runs = call->in[1].size;
    double *restrict found = call->length <= MAX_LENGTH ? made(call, runs, float64) : NULL;
    if (!found)
        return NULL;
    EACH(run, runs) {
        const int64_t start = starts[run], stop = run + 1 < runs ? starts[run + 1] : call->length;
        if (start < 0 || stop <= start || stop > call->length)
            return NULL;
        found[run] = values[start] + pairwise(values + start + 1, stop - start - 1);
    }
    return first_made(call);
}

PASS(fade, "dxf") {
    const double *value = call->in[0].floats, *start = call->in[1].floats, span = call->in[2].number - 1;
    double *restrict found = made(call, call->length, float64);
    if (!found)
        return NULL;
    EACH(at, call->length) {
        const double past = value[at] - start[at], width = span * start[at];
        found[at] = past <= 0 && width > 0 ? 1.0 : larger(1 - larger(past, 0.0) / width, 0.0);
    }
    return Py_NewRef(call->out[0]);
}

/* Keys are hashes, so their high bits nearly sort them: a table with linear probing is kept in order. */
PASS(ranked, "L") {
    const uint64_t *keys = call->in[0].keys;
    const int bits = 65 - __builtin_clzll(call->length);
    const size_t slots = ((size_t)1 << bits) + MAX_BUCKET;
    uint64_t *table = scratch(call, slots * sizeof *table);
    uint16_t *ranks = table ? scratch(call, slots * sizeof *ranks) : NULL;
    uint64_t *ascending = ranks ? scratch(call, (call->length + 1) * sizeof *ascending) : NULL;
    if (!ascending)
        return NULL;
    memset(table, 0, slots * sizeof *table);
    Py_ssize_t size = 0, zeros = 0;
    EACH(at, call->length) {
        uint64_t key = keys[at];
        if (!key)
            ascending[size++] = 0;
        for (size_t slot = key >> (64 - bits), last = slot + MAX_BUCKET; key && table[slot] != key; slot++) {
            if (slot + 1 == last)
                return NULL;
            if (!table[slot] || table[slot] > key) {
                const uint64_t moved = table[slot];
                table[slot] = key, key = moved;
            }
        }
    }
    EACH(slot, slots) {
        ranks[slot] = size, ascending[size] = table[slot];
        size += table[slot] != 0;
    }
    uint64_t *distinct = made(call, size, uint64);
    int64_t *places = distinct ? made(call, call->length, int64) : NULL;
    if (!places)
        return NULL;
    memcpy(distinct, ascending, size * sizeof *distinct);
    EACH(at, call->length) {
        size_t slot = keys[at] >> (64 - bits);
        while (keys[at] && table[slot] != keys[at])
            slot++;
        places[at] = keys[at] ? ranks[slot] : zeros++;
    }
    return PyTuple_Pack(2, call->out[0], call->out[1]);
}

PASS(weighed, "gxxd") {
    const Py_ssize_t length = call->length;
    const double *full = call->in[1].floats, *kept = call->in[2].floats, *values = call->in[3].floats;
    double *restrict weights = call->in[1].kind == 'd' || call->in[2].kind == 'd' ? made(call, length, float64) : NULL;
    double *restrict products = weights ? scratch(call, length * sizeof *products) : NULL;
    if (!products)
        return NULL;
    EACH(at, length) products[at] = (weights[at] = full[at] * kept[at]) * values[at];
    return Py_BuildValue("Odd", call->out[0], sum_of(weights, length), sum_of(products, length));
}

PASS(moments, "gddd") {
    const Py_ssize_t length = call->length;
    const double *parts = call->in[1].floats, *terms = call->in[2].floats, *errors = call->in[3].floats;
    double *restrict own = scratch(call, length * sizeof *own), sums[4], largest = 0;
    if (!own)
        return NULL;
    EACH(at, length) own[at] = parts[at] * parts[at];
    sums[0] = sum_of(own, length);
    EACH(at, length) own[at] = (parts[at] * errors[at]) * (parts[at] * errors[at]);
    sums[1] = sum_of(own, length);
    EACH(at, length) own[at] = terms[at] * terms[at];
    sums[2] = sum_of(own, length);
    EACH(at, length) largest = own[at] > largest ? own[at] : largest;
    EACH(at, length) own[at] *= terms[at];
    sums[3] = sum_of(own, length);
    largest = sums[2] != sums[2] ? sums[2] : largest;
    return Py_BuildValue("ddddd", sums[0], sums[1], sums[2], sums[3], largest);
}

/* One report's rollouts, which lie together. */
typedef struct { int32_t start, size; } Run;
#define LANES 8 /* values that are compared with each of their run in one sweep */

/* By report, for the first argument. NULL if a report's rollouts are scattered or too many. */
static Run *runs_of(Call *call, Py_ssize_t *reports) {
    const uint64_t *report = call->in[0].keys, room = 4 * call->length + MAX_LENGTH;
    Run *runs = scratch(call, room * sizeof *runs);
    *reports = 0;
    if (runs)
        unlock(call);
    for (Py_ssize_t at = 0, start = 0; runs && start < call->length; start = at) {
        const uint64_t own = report[start];
        while (++at < call->length && report[at] == own);
        if (own >= room || at - start > MAX_RUN)
            return NULL;
        for (; (uint64_t)*reports <= own; ++*reports)
            runs[*reports] = (Run){0, 0};
        if (runs[own].size)
            return NULL;
        runs[own] = (Run){start, at - start};
    }
    return runs;
}

/* Each run's stable order, by counting the keys that come before each. 0 unless all are under 2^32. */
WIDE static int order_runs(const Run *runs, Py_ssize_t reports, const uint64_t *given, int64_t *order) {
    int64_t keys[MAX_RUN + LANES] = {0};
    uint64_t all = 0;
    EACH(report, reports) {
        const Run run = runs[report];
        EACH(at, run.size) all |= given[run.start + at], keys[at] = (uint32_t)given[run.start + at] * (int64_t)MAX_RUN + at;
        for (int32_t first = 0; first < run.size; first += LANES) {
            int64_t before[LANES] = {0};
            EACH(at, run.size) {
                _Pragma("GCC unroll 1") EACH(lane, LANES) before[lane] += keys[at] < keys[first + lane];
            }
            EACH(lane, run.size - first < LANES ? run.size - first : LANES) order[before[lane]] = run.start + first + lane;
        }
        order += run.size;
    }
    return all <= UINT32_MAX;
}

PASS(order_within, "+ll") {
    Py_ssize_t reports;
    const Run *runs = runs_of(call, &reports);
    int64_t *found = runs ? made(call, call->length, int64) : NULL;
    if (!found)
        return NULL;
    unlock(call);
    return order_runs(runs, reports, call->in[1].keys, found) ? first_made(call) : NULL;
}

PASS(parts_of, "+ll") {
    Py_ssize_t reports, parts = 0;
    const Run *runs = runs_of(call, &reports);
    int64_t *columns[4]; /* all but the first are cut to the number of parts */
    EACH(at, 4) if (!runs || !(columns[at] = made(call, call->length, int64))) return NULL;
    unlock(call);
    const int64_t *runner = call->in[1].ints, *order = columns[3]; /* which is read before the sizes reach it */
    if (!order_runs(runs, reports, call->in[1].keys, columns[3]))
        return NULL;
    EACH(report, reports) {
        int64_t last = -1, size = 0;
        EACH(at, runs[report].size) {
            const int64_t place = *order++, own = runner[place], is_new = own != last;
            parts += is_new, size = is_new ? 1 : size + 1, last = own;
            columns[0][place] = parts - 1;
            columns[1][parts - 1] = report, columns[2][parts - 1] = own, columns[3][parts - 1] = size;
        }
    }
    lock(call);
    EACH(at, 3) {
        PyObject *cut = PySequence_GetSlice(call->out[1 + at], 0, parts);
        if (!cut)
            return NULL;
        Py_SETREF(call->out[1 + at], cut);
    }
    return PyTuple_Pack(4, call->out[0], call->out[1], call->out[2], call->out[3]);
}

/* 0 if any value is NaN. */
WIDE static int rank_runs(const Run *runs, Py_ssize_t reports, const double *given, double *found) {
    double values[MAX_RUN + LANES] = {0};
    int64_t has_nan = 0;
    EACH(report, reports) {
        const Run run = runs[report];
        int64_t zeros = 0, ones = 0;
        EACH(at, run.size) {
            const double value = values[at] = given[run.start + at];
            has_nan |= value != value, zeros += value == 0, ones += value == 1;
        }
        if (run.size && zeros + ones == run.size) { /* passes and failures need no comparing */
            const double of_zero = (double)-ones / run.size, of_one = (double)zeros / run.size;
            EACH(at, run.size) found[run.start + at] = values[at] == 0 ? of_zero : of_one;
            continue;
        }
        for (int32_t first = 0; first < run.size; first += LANES) {
            int64_t lead[LANES] = {0};
            EACH(at, run.size) {
                _Pragma("GCC unroll 1") EACH(lane, LANES)
                    lead[lane] += (int64_t)(values[at] < values[first + lane]) - (int64_t)(values[at] > values[first + lane]);
            }
            EACH(lane, run.size - first < LANES ? run.size - first : LANES)
                found[run.start + first + lane] = (double)(int32_t)lead[lane] / run.size;
        }
    }
    return !has_nan;
}

PASS(ranks, "+ld") {
    Py_ssize_t reports;
    const Run *runs = runs_of(call, &reports);
    double *found = runs ? made(call, call->length, float64) : NULL;
    if (!found)
        return NULL;
    unlock(call);
    return rank_runs(runs, reports, call->in[1].floats, found) ? first_made(call) : NULL;
}

/* Eight searches go in step, with no branch, so that none waits for another's load. */
PASS(searched, "+il") {
    const int64_t *table = call->in[0].ints, *keys = call->in[1].ints;
    int64_t *found = made(call, call->length, int64);
    if (!found)
        return NULL;
    unlock(call);
    for (Py_ssize_t first = 0; first < call->length; first += 8) {
        const Py_ssize_t lanes = call->length - first < 8 ? call->length - first : 8;
        int64_t own[8], low[8] = {0};
        EACH(lane, 8) own[lane] = keys[first + (lane < lanes ? lane : 0)];
        for (int64_t left = call->in[0].size; left > 1; left -= left / 2)
            EACH(lane, 8) low[lane] += left / 2 & -(int64_t)(table[low[lane] + left / 2 - 1] < own[lane]);
        EACH(lane, lanes) found[first + lane] = low[lane] + (table[low[lane]] < own[lane]);
    }
    return first_made(call);
}

/* As `_exact_sums`, for values of at most this size. NaN is a failure, with its error set. */
static double exact_sum(Call *call, const double *values, Py_ssize_t count, double largest) {
    const double room = 4 * (double)(1ULL << (63 - __builtin_clzll(count)));
    union { double number; uint64_t bits; } high = {larger(largest, DBL_MIN)};
    high.bits &= 0x7FFULL << 52;
    const double large = 2 * high.number * room, small = large * room * 0x1p-53;
    double sums[2] = {0, 0}, left = 0;
    EACH(at, count) {
        const double leading = (values[at] + large) - large, rest = values[at] - leading;
        const double next = (rest + small) - small;
        sums[0] += leading, sums[1] += next, left += fabs(rest - next);
    }
    if (!left)
        return sums[0] + sums[1];
    lock(call); /* for the rest of the pass, since each wait for the lock may be long */
    PyObject *all = PyTuple_New(count), *sum = NULL;
    EACH(at, all ? count : 0) PyTuple_SET_ITEM(all, at, PyFloat_FromDouble(values[at]));
    if (!PyErr_Occurred())
        sum = PyObject_CallOneArg(fsum, all);
    const double found = sum ? PyFloat_AsDouble(sum) : NAN;
    Py_XDECREF(all);
    Py_XDECREF(sum);
    return found;
}

/* -1 unless each value is 0 or 1. */
static Py_ssize_t count_passes(const double *values, Py_ssize_t count) {
    uint64_t ones = 0, others = 0, bits;
    EACH(at, count) {
        memcpy(&bits, values + at, sizeof bits);
        const uint64_t is_one = bits >> 52 & 1;
        ones += is_one, others |= bits ^ (-is_one & 0x3FFULL << 52);
    }
    return others ? -1 : (Py_ssize_t)ones;
}

PASS(row_moments, "+dn") {
    const Py_ssize_t size = call->in[1].size, rows = size && call->length % size == 0 ? call->length / size : 0;
    double *columns[3], *own = rows ? scratch(call, size * sizeof *own) : NULL;
    EACH(at, 3) if (!own || !(columns[at] = made(call, rows, float64))) return NULL;
    unlock(call);
    Py_ssize_t alike[MAX_RUN + 1] = {0}; /* by its count of ones: the last row that had only zeros and ones, from 1 */
    EACH(row, rows) {
        const double *given = call->in[0].floats + row * size;
        const Py_ssize_t ones = size <= MAX_RUN ? count_passes(given, size) : -1;
        if (ones >= 0 && alike[ones]) { /* an exact sum is the same in any order */
            EACH(at, 3) columns[at][row] = columns[at][alike[ones] - 1];
            continue;
        }
        if (ones >= 0)
            alike[ones] = row + 1;
        double low = INFINITY, high = -INFINITY, mean = 0, squares = 0;
        Py_ssize_t n = 0;
        EACH(at, size) {
            const double value = own[n] = given[at];
            n += value == value, low = value < low ? value : low, high = value > high ? value : high;
        }
        if (n) {
            if (low < -1e100 || high > 1e100)
                return NULL;
            if (isnan(mean = exact_sum(call, own, n, larger(-low, high)) / n))
                return NULL;
            mean = mean < low ? low : mean > high ? high : mean;
            EACH(at, n) own[at] = (own[at] - mean) * (own[at] - mean);
            const double farthest = larger(mean - low, high - mean);
            if (isnan(squares = exact_sum(call, own, n, farthest * farthest)))
                return NULL;
        }
        columns[0][row] = mean + 0.0, columns[1][row] = squares, columns[2][row] = n;
    }
    lock(call);
    return PyTuple_Pack(3, call->out[0], call->out[1], call->out[2]);
}

#define METHOD(name) {#name, (PyCFunction)(void *)name, METH_FASTCALL | METH_KEYWORDS, NULL}
static PyMethodDef methods[] = {
    METHOD(count), METHOD(most), METHOD(total), METHOD(dot), METHOD(sum_by), METHOD(product_by), METHOD(max_by),
    METHOD(picked), METHOD(fade), METHOD(ranked), METHOD(weighed), METHOD(moments), METHOD(order_within),
    METHOD(parts_of), METHOD(ranks), METHOD(searched), METHOD(row_moments), METHOD(marked), METHOD(sum_picked),
    METHOD(run_sums), {NULL},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_passes", NULL, 0, methods};

PyMODINIT_FUNC PyInit__passes(void) {
    PyObject *numpy = PyImport_ImportModule("numpy");
    PyObject **objects[] = {&empty, &float64, &int64, &uint64, &boolean, &ndarray, &float32};
    const char *names[] = {"empty", "float64", "int64", "uint64", "bool_", "ndarray", "float32"};
    EACH(at, 7) if (!numpy || !(*objects[at] = PyObject_GetAttrString(numpy, names[at]))) return NULL;
    Py_DECREF(numpy);
    PyObject *math = PyImport_ImportModule("math");
    if (!math || !(fsum = PyObject_GetAttrString(math, "fsum")))
        return NULL;
    Py_DECREF(math);
    return (several = PyUnicode_InternFromString("several")) ? PyModule_Create(&definition) : NULL;
}
