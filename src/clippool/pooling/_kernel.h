/* What every kernel shares: taking checked arguments, making results, and the order of summation.
 *
 * A kernel takes its arguments in order, asks for the arrays that it will fill, and then says START. From there
 * on every size and index is known to fit, and it must not touch Python. It returns its new arrays, and then the
 * numbers that it gave.
 *
 * Stored results are recomputed bit for bit, so the order of every operation is part of the estimator's
 * version. Build with -ffp-contract=off, and never with -ffast-math. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

#define MAX_ARRAYS 32
#define MAX_RESULTS 16
#define MAX_LENGTH_WITH_GIL 20000 /* taking the lock back can cost more than a shorter pass */
#define TINY 1e-200
#define SHARED static __attribute__((noinline, unused)) /* one copy, since a cold call pays for each byte of code */

enum { LO, MID, HI };
typedef enum { REPORTS, WORKERS, MEMBERS, AXES } Axis;
typedef enum { FLOAT, FLAG, INDEX, HASH } Type;

typedef struct { double at[3]; } Span;
typedef struct { double *at[3]; } Rows;
typedef struct { bool *at[3]; } Masks;
typedef struct { const char *first; Py_ssize_t stride, size; } Column;
typedef struct { const Py_ssize_t *of_report; const double *sent; } Workers;

typedef struct { enum { ARRAY, ARRAYS, SET, NUMBER, COUNT } kind; Py_buffer *view; double value; } Result;
typedef struct {
    PyObject *const *arguments;
    Py_ssize_t arguments_left, length[AXES];
    int view_count, result_count;
    bool failed;
    const char *problem;
    PyThreadState *thread;
    Result results[MAX_RESULTS];
    Py_buffer views[MAX_ARRAYS];
} Call;

static PyObject *numpy_empty, *dtypes[4], *span_type, *from_bytes, *to_bytes;
static PyObject *side_names[3], *of_report_name, *reports_name, *little;

#define EACH(i, axis) for (Py_ssize_t i = 0, i##_end = c->length[axis]; i < i##_end; i++)
#define EACH_SIDE(s) for (int s = LO; s <= HI; s++)
#define START if (!start(c)) return
#define REQUIRE(condition, text) if (!(condition)) return (void)fail(c, text)

/* Arithmetic */

static const double WORST_FIRST[3] = {1, 0, -1}; /* times a slack: the distance that gives each side's weight */

static inline double max(double a, double b) { return a > b ? a : b; }
static inline double min(double a, double b) { return a < b ? a : b; }
static inline double square(double a) { return a * a; }

static inline double fade(double value, double start, double end) {
    if (__builtin_expect(value <= start, 1)) return 1;
    return min(1, max(0, (end - value / (start + TINY)) / (end - 1)));
}

/* By halves down to blocks of 128, each in eight lanes, as numpy 2.4 adds. */
SHARED double sum(const double *terms, Py_ssize_t count) {
    Py_ssize_t i = 0, half = count / 16 * 8;
    if (count > 128) return sum(terms, half) + sum(terms + half, count - half);
    double lanes[8] = {0};
    for (; i + 8 <= count; i += 8)
        for (int lane = 0; lane < 8; lane++) lanes[lane] += terms[i + lane];
    double total = ((lanes[0] + lanes[1]) + (lanes[2] + lanes[3])) + ((lanes[4] + lanes[5]) + (lanes[6] + lanes[7]));
    for (; i < count; i++) total += terms[i];
    return total;
}

/* Arguments. After a failure these do nothing, and START returns. */

SHARED void *fail(Call *c, const char *problem) {
    if (!c->failed) c->failed = true, c->problem = problem; /* with no problem, Python has already raised */
    return NULL;
}

SHARED PyObject *argument(Call *c) {
    if (c->failed || !c->arguments_left) return fail(c, "too few arguments");
    return c->arguments_left--, *c->arguments++;
}

SHARED const Py_buffer *any_view(Call *c, PyObject *array, Axis axis, int flags) {
    if (c->failed || c->view_count == MAX_ARRAYS) return fail(c, "too many arrays");
    Py_buffer *buffer = &c->views[c->view_count];
    if (PyObject_GetBuffer(array, buffer, flags)) return fail(c, NULL);
    c->view_count++;
    if (buffer->ndim != 1) return fail(c, "an array is not flat");
    if (c->length[axis] < 0) c->length[axis] = buffer->shape[0];
    return buffer->shape[0] == c->length[axis] ? buffer : fail(c, "the arrays differ in length");
}

SHARED void *view(Call *c, PyObject *array, Axis axis, Type type) {
    const Py_buffer *buffer = any_view(c, array, axis, PyBUF_ND);
    Py_ssize_t size = type == FLAG ? sizeof(bool) : type == INDEX ? sizeof(Py_ssize_t) : 8;
    bool fits = buffer && buffer->itemsize == size && !((uintptr_t)buffer->buf & (size - 1));
    return fits ? buffer->buf : fail(c, "an array is misaligned or of the wrong type");
}

/* A value of 8 bytes, or of `other_size`, for each report. It may have any stride and alignment. */
SHARED Column column(Call *c, Py_ssize_t other_size) {
    const Py_buffer *buffer = any_view(c, argument(c), REPORTS, PyBUF_STRIDES);
    if (buffer && (buffer->itemsize == 8 || buffer->itemsize == other_size))
        return (Column){buffer->buf, buffer->strides[0], buffer->itemsize};
    return fail(c, "an array is of the wrong type"), (Column){NULL};
}

#define AT(type, column, i) \
    (((const struct __attribute__((packed)) { type value; } *)((column).first + (i) * (column).stride))->value)

SHARED double as_number(Call *c, PyObject *object) {
    double value = c->failed ? 0 : PyFloat_AsDouble(object);
    if (value == -1 && PyErr_Occurred()) fail(c, NULL);
    return value;
}

SHARED PyObject *side(Call *c, PyObject *span, int s) {
    if (c->failed || Py_TYPE(span) != (PyTypeObject *)span_type) return fail(c, "expected a span");
    PyObject *value = PyObject_GetAttr(span, side_names[s]);
    Py_XDECREF(value); /* the span is frozen, so it keeps the value alive */
    return value ? value : fail(c, NULL);
}

SHARED void *array(Call *c, Axis axis, Type type) { return view(c, argument(c), axis, type); }
SHARED const double *floats(Call *c, Axis axis) { return array(c, axis, FLOAT); }
SHARED double number(Call *c) { return as_number(c, argument(c)); }

#define OF_SIDES(Kind, name, read, ...)             \
    SHARED Kind name(__VA_ARGS__) {                 \
        PyObject *given = argument(c);              \
        Kind sides;                                 \
        EACH_SIDE(s) sides.at[s] = read;            \
        return sides;                               \
    }
OF_SIDES(Span, span, as_number(c, side(c, given, s)), Call *c)
OF_SIDES(Rows, rows, view(c, side(c, given, s), axis, FLOAT), Call *c, Axis axis)
OF_SIDES(Masks, masks, view(c, side(c, given, s), axis, FLAG), Call *c, Axis axis)

/* Takes the next argument only if it is None. */
SHARED bool is_none(Call *c) { return c->arguments_left && *c->arguments == Py_None && argument(c); }

/* Enough low bits for any report's index, and at least `least_bits`. */
SHARED uint64_t index_mask(Call *c, int least_bits) {
    uint64_t mask = ((uint64_t)1 << least_bits) - 1;
    while (mask < (uint64_t)c->length[REPORTS]) mask = mask << 1 | 1;
    return mask;
}

/* One index for each report. A negative one, or one past the last, sets the top bit. */
SHARED void check_indexes(Call *c, const Py_ssize_t *indexes, Axis into) {
    if (c->failed) return;
    size_t signs = 0, last = c->length[into] - 1;
    EACH(i, REPORTS) signs |= (size_t)indexes[i] | (last - (size_t)indexes[i]);
    if (signs > PY_SSIZE_T_MAX) fail(c, "an index is out of range");
}

SHARED void *field(Call *c, PyObject *owner, PyObject *name, Axis axis, Type type) {
    PyObject *value = c->failed ? NULL : PyObject_GetAttr(owner, name);
    void *data = value ? view(c, value, axis, type) : fail(c, NULL);
    Py_XDECREF(value);
    return data;
}

SHARED Workers workers(Call *c) {
    PyObject *given = argument(c);
    const Py_ssize_t *of_report = field(c, given, of_report_name, REPORTS, INDEX);
    const double *sent = field(c, given, reports_name, WORKERS, FLOAT);
    check_indexes(c, of_report, WORKERS);
    return (Workers){of_report, sent};
}

/* Results */

/* An array that lasts until the kernel returns. Like every new array, it starts with any contents. */
SHARED void *scratch(Call *c, Axis axis, Type type) {
    PyObject *arguments[] = {c->failed ? NULL : PyLong_FromSsize_t(c->length[axis]), dtypes[type]};
    PyObject *made = arguments[0] ? PyObject_Vectorcall(numpy_empty, arguments, 2, NULL) : NULL;
    void *data = made ? view(c, made, axis, type) : fail(c, NULL);
    Py_XDECREF(arguments[0]);
    Py_XDECREF(made);
    return data;
}

SHARED void add_result(Call *c, int kind, double value) {
    if (c->result_count == MAX_RESULTS) fail(c, "too many results");
    else c->results[c->result_count++] = (Result){kind, &c->views[c->view_count], value};
}

SHARED void *new_array(Call *c, Axis axis, Type type) { return add_result(c, ARRAY, 0), scratch(c, axis, type); }
SHARED double *new_floats(Call *c, Axis axis) { return new_array(c, axis, FLOAT); }

#define NEW_SIDES(Kind, name, type)                          \
    SHARED Kind name(Call *c, Axis axis) {                   \
        Kind sides;                                          \
        add_result(c, ARRAYS, 0);                            \
        EACH_SIDE(s) sides.at[s] = scratch(c, axis, type);   \
        return sides;                                        \
    }
NEW_SIDES(Rows, new_rows, FLOAT)
NEW_SIDES(Masks, new_masks, FLAG)

static inline void give(Call *c, double value) { add_result(c, NUMBER, value); }
static inline void give_count(Call *c, Py_ssize_t count) { add_result(c, COUNT, count); }
static inline void give_sum(Call *c, const double *terms, Axis axis) { give(c, sum(terms, c->length[axis])); }
static inline void clear(Call *c, double *values, Axis axis) { memset(values, 0, c->length[axis] * sizeof(double)); }

/* Python holds a set of reports as the bits of an int, and a kernel as one bool each. */

SHARED bool *new_set(Call *c) { return add_result(c, SET, 0), scratch(c, REPORTS, FLAG); }

SHARED PyObject *set_as_int(const bool *chosen, Py_ssize_t count) {
    PyObject *bytes = PyBytes_FromStringAndSize(NULL, count / 8 + 1);
    if (!bytes) return NULL;
    uint8_t *packed = (uint8_t *)PyBytes_AS_STRING(bytes);
    for (Py_ssize_t at = 0; at <= count / 8; at++) {
        uint64_t eight = 0; /* little-endian, like every supported CPU */
        if (at < count / 8) memcpy(&eight, chosen + 8 * at, 8);
        else memcpy(&eight, chosen + 8 * at, count % 8);
        packed[at] = eight * 0x0102040810204080u >> 56;
    }
    PyObject *set = PyObject_Vectorcall(from_bytes, (PyObject *[]){bytes, little}, 2, NULL);
    Py_DECREF(bytes);
    return set;
}

/* The members in order, along the axis MEMBERS. The number of reports must be known already. */
SHARED Py_ssize_t *members(Call *c, bool is_result) {
    Py_ssize_t words = c->length[REPORTS] / 64 + 1, count = 0, *found;
    PyObject *set = argument(c), *size = set ? PyLong_FromSsize_t(8 * words) : NULL;
    PyObject *bytes = size ? PyObject_Vectorcall(to_bytes, (PyObject *[]){set, size, little}, 3, NULL) : NULL;
    Py_XDECREF(size);
    if (!bytes) return fail(c, NULL);
    Column bits = {PyBytes_AS_STRING(bytes), 8, 8};
    if (AT(uint64_t, bits, words - 1) >> c->length[REPORTS] % 64) fail(c, "an index is out of range");
    for (Py_ssize_t at = 0; at < words; at++) count += __builtin_popcountll(AT(uint64_t, bits, at));
    c->length[MEMBERS] = count, count = 0;
    found = is_result ? new_array(c, MEMBERS, INDEX) : scratch(c, MEMBERS, INDEX);
    for (Py_ssize_t at = 0; found && at < words; at++)
        for (uint64_t left = AT(uint64_t, bits, at); left; left &= left - 1)
            found[count++] = 64 * at + __builtin_ctzll(left);
    Py_DECREF(bytes);
    return found;
}

/* Sides that are equal become one array, so that `each` and `product` work on it once. */
SHARED PyObject *span_of_arrays(const Py_buffer *views) {
    PyObject *sides[3];
    EACH_SIDE(s) sides[s] = views[s != MID && memcmp(views[s].buf, views[MID].buf, views[s].len) ? s : MID].obj;
    return PyObject_Vectorcall(span_type, sides, 3, NULL);
}

SHARED PyObject *as_object(const Result *result) {
    if (result->kind == ARRAY) return Py_NewRef(result->view->obj);
    if (result->kind == ARRAYS) return span_of_arrays(result->view);
    if (result->kind == SET) return set_as_int(result->view->buf, result->view->len);
    return result->kind == COUNT ? PyLong_FromSsize_t(result->value) : PyFloat_FromDouble(result->value);
}

SHARED PyObject *results(const Call *c) {
    if (c->result_count == 1) return as_object(c->results);
    PyObject *all = PyTuple_New(c->result_count);
    for (int i = 0; all && i < c->result_count; i++) {
        PyObject *one = as_object(&c->results[i]);
        if (one) PyTuple_SET_ITEM(all, i, one);
        else Py_CLEAR(all);
    }
    return all;
}

/* Running */

SHARED bool start(Call *c) {
    if (c->arguments_left) fail(c, "too many arguments");
    if (!c->failed && Py_MAX(c->length[REPORTS], c->length[WORKERS]) > MAX_LENGTH_WITH_GIL)
        c->thread = PyEval_SaveThread();
    return !c->failed;
}

SHARED PyObject *run(void (*kernel)(Call *), const char *name, PyObject *const *arguments, Py_ssize_t count) {
    Call call, *c = &call;
    memset(c, 0, offsetof(Call, results));
    c->arguments = arguments, c->arguments_left = count;
    for (Axis axis = REPORTS; axis < AXES; axis++) c->length[axis] = -1;
    kernel(c);
    if (c->thread) PyEval_RestoreThread(c->thread);
    if (c->problem) PyErr_Format(PyExc_ValueError, "%s: %s", name, c->problem);
    PyObject *answer = c->failed ? NULL : results(c);
    while (c->view_count) PyBuffer_Release(&c->views[--c->view_count]);
    return answer;
}

#define KERNEL(name)                                                                              \
    static void name##_kernel(Call *c);                                                           \
    static PyObject *name##_entry(PyObject *module, PyObject *const *arguments, Py_ssize_t count) { \
        return run(name##_kernel, #name, arguments, count);                                       \
    }                                                                                             \
    static void name##_kernel(Call *c)
#define METHOD(name) {#name, (PyCFunction)(void (*)(void))name##_entry, METH_FASTCALL, NULL}

static PyObject *imported(const char *module_name, const char *name) {
    PyObject *module = PyImport_ImportModule(module_name);
    PyObject *value = module ? PyObject_GetAttrString(module, name) : NULL;
    Py_XDECREF(module);
    return value;
}

static PyObject *module_of(PyModuleDef *definition) {
    static const char *const type_names[] = {"float64", "bool", "intp", "uint64"}, *const sides[] = {"lo", "mid", "hi"};
    PyObject *dtype = imported("numpy", "dtype");
    bool ready = dtype && (numpy_empty = imported("numpy", "empty")) &&
                 (span_type = imported("clippool.pooling.spans", "Span")) &&
                 (from_bytes = PyObject_GetAttrString((PyObject *)&PyLong_Type, "from_bytes")) &&
                 (to_bytes = PyObject_GetAttrString((PyObject *)&PyLong_Type, "to_bytes")) &&
                 (little = PyUnicode_InternFromString("little")) &&
                 (of_report_name = PyUnicode_InternFromString("of_report")) &&
                 (reports_name = PyUnicode_InternFromString("reports"));
    for (Type type = FLOAT; ready && type <= HASH; type++)
        ready = (dtypes[type] = PyObject_CallFunction(dtype, "s", type_names[type]));
    EACH_SIDE(s) ready = ready && (side_names[s] = PyUnicode_InternFromString(sides[s]));
    Py_XDECREF(dtype);
    return ready ? PyModuleDef_Init(definition) : NULL;
}
