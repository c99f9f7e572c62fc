/* Loops that give the same bits as the numpy calls and Python operators that they are named after.

   Each takes numbers and flat arrays, with booleans and integers held as doubles. It returns false for any input
   that it is not sure of, and `_replay.c` then makes the real call. The compiler must not fuse a product with a sum. */

#include <math.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>

#define MAX_CELLS 8192   /* some releases of numpy add up a longer array in pieces of this size */
#define MAX_WHOLE 0x1p39 /* so that a sum of integers is exact */
#define MAX_OPERANDS 3

#if defined(__x86_64__) && defined(__GLIBC__) && !defined(__clang__)
#define VECTORIZED __attribute__((target_clones("avx512f", "avx2", "default"))) static
#else
#define VECTORIZED static
#endif
#define EACH(n) for (int i = 0, end = (n); i < end; i++)

/* The union of two kinds is the kind of their sum. A number is Python's unless it is NUMPY, and 0 is None. */
enum { BOOL = 1, INT = 3, FLOAT = 7, ELEMENT = 7, NUMPY = 8, SHAPED = 16, ARRAY = SHAPED | NUMPY };

typedef struct {
    int kind, length;
    double number;
    double *cells;     /* an array is here, */
    char *data;        /* or in numpy's own memory */
    Py_ssize_t stride;
} Value;

#define PASS(name) VECTORIZED bool name##_pass(Value *a, Value *b, Value *c, Value *out)
#define IS(value, element) (((value)->kind & ELEMENT) == (element))
#define IS_ARRAY(value) ((value)->kind & SHAPED)
#define NEED(condition) if (!(condition)) return false

static _Alignas(64) double converted[MAX_OPERANDS][MAX_CELLS + 40]; /* the GIL guards these */
static int64_t converted_places[MAX_CELLS];

/* Gives an array its `cells`. */
VECTORIZED bool read_cells(Value *a, int slot) {
    if (a->cells || !IS_ARRAY(a))
        return true;
    double *restrict to = a->cells = converted[slot];
    const char *restrict from = a->data;
    const Py_ssize_t stride = a->stride;
    int64_t lost = 0;
    if (IS(a, FLOAT) && stride == 8)
        a->cells = (double *)a->data;
    else if (IS(a, FLOAT))
        EACH(a->length) to[i] = *(double *)(from + i * stride);
    else if (IS(a, BOOL) && stride == 1)
        EACH(a->length) to[i] = (int)from[i];
    else if (IS(a, INT) && stride == 8)
        EACH(a->length) {
            int64_t whole = ((int64_t *)from)[i];
            to[i] = (int32_t)whole;
            lost |= whole ^ (int32_t)whole;
        }
    else
        return false;
    return !lost;
}
#define READ_ARRAY(value, slot) NEED(IS_ARRAY(value) && read_cells(value, slot))

/* An array of integers that are all from 0 to under `limit`, or else NULL. */
VECTORIZED const int64_t *read_places(const Value *a, int limit, int *last) {
    if (a->kind != (ARRAY | INT) || (!a->cells && a->stride != 8))
        return NULL;
    const int64_t *places = a->cells ? converted_places : (int64_t *)a->data;
    if (a->cells)
        EACH(a->length) converted_places[i] = a->cells[i];
    uint64_t most = 0; /* unsigned, so that a negative one is too large */
    EACH(a->length) most = (uint64_t)places[i] > most ? (uint64_t)places[i] : most;
    *last = most;
    return most < (uint64_t)limit ? places : NULL;
}

static inline bool number_of(Value *out, int kind, double number) { return out->kind = kind, out->number = number, true; }
static inline bool array_of(Value *out, int kind, int length) { return out->kind = kind | ARRAY, out->length = length, length > 0; }

/* ---- Element by element ---- */

/* An integer has no -0, and must be small enough to be exact. */
VECTORIZED bool settle(Value *out) {
    int64_t too_large = 0;
    double *cells = IS_ARRAY(out) ? out->cells : &out->number;
    EACH(IS_ARRAY(out) ? out->length : 1) too_large |= !(fabs(cells[i] += 0.0) < MAX_WHOLE);
    return !too_large;
}

#define UNARY(name, condition, result_kind, formula)                \
    PASS(name) {                                                    \
        NEED((condition) && (!IS_ARRAY(a) || read_cells(a, 0)));    \
        double x = a->number, *xs = a->cells, *restrict to = out->cells; \
        out->kind = result_kind, out->length = a->length;           \
        if (IS_ARRAY(a))                                            \
            EACH(a->length) x = xs[i], to[i] = formula;             \
        else                                                        \
            out->number = formula;                                  \
        return !IS(out, INT) || settle(out);                        \
    }

#define BINARY(name, condition, result_kind, formula)                                          \
    PASS(name) {                                                                               \
        const int both = a->kind | b->kind;                                                    \
        NEED((condition) && (!(both & SHAPED) || (read_cells(a, 0) && read_cells(b, 1))));     \
        double x = a->number, y = b->number, *xs = a->cells, *ys = b->cells, *restrict to = out->cells; \
        out->kind = result_kind, out->length = xs ? a->length : b->length;                     \
        if (xs && ys) {                                                                        \
            NEED(a->length == b->length);                                                      \
            EACH(a->length) x = xs[i], y = ys[i], to[i] = formula;                             \
        } else if (xs)                                                                         \
            EACH(a->length) x = xs[i], to[i] = formula;                                        \
        else if (ys)                                                                           \
            EACH(b->length) y = ys[i], to[i] = formula;                                        \
        else                                                                                   \
            out->number = formula;                                                             \
        return !IS(out, INT) || settle(out);                                                   \
    }
#define ARITHMETIC(name, formula) BINARY(name, (both & ELEMENT) != BOOL, both, formula)
#define COMPARISON(name, test) BINARY(name, true, (both & ARRAY) | BOOL, test ? 1.0 : 0.0)

ARITHMETIC(add, x + y)
ARITHMETIC(sub, x - y)
ARITHMETIC(mul, x * y)
ARITHMETIC(maximum, (x > y) | (x != x) ? x : y)
ARITHMETIC(minimum, (x < y) | (x != x) ? x : y)
BINARY(truediv, both & NUMPY || b->number != 0, both | FLOAT, x / y)
BINARY(floordiv, both == INT && b->number != 0, INT, floor(x / y))
BINARY(and_, (both & ELEMENT) == BOOL, both, x * y)
BINARY(or_, (both & ELEMENT) == BOOL, both, x > y ? x : y)
COMPARISON(lt, x < y)
COMPARISON(le, x <= y)
COMPARISON(gt, x > y)
COMPARISON(ge, x >= y)
COMPARISON(eq, x == y)
COMPARISON(ne, x != y)
UNARY(neg, !IS(a, BOOL), a->kind, -x)
UNARY(abs, !IS(a, BOOL), a->kind, fabs(x))
UNARY(invert, IS(a, BOOL) && a->kind & NUMPY, a->kind, 1 - x)
UNARY(truth, !IS_ARRAY(a), BOOL, x != 0)
UNARY(float, !IS_ARRAY(a), FLOAT, x)
UNARY(int, !IS_ARRAY(a), INT, trunc(x))
UNARY(sqrt, !IS_ARRAY(a) && a->number >= 0, FLOAT, sqrt(x))
UNARY(np_absolute, IS(a, FLOAT), a->kind | NUMPY, fabs(x))
UNARY(np_square, IS(a, FLOAT), a->kind | NUMPY, x * x)
UNARY(np_sqrt, IS(a, FLOAT), a->kind | NUMPY, sqrt(x))
UNARY(np_rint, IS(a, FLOAT), a->kind | NUMPY, rint(x))
UNARY(np_copy, IS_ARRAY(a), a->kind, x)
PASS(np_maximum) { return a->kind |= NUMPY, maximum_pass(a, b, c, out); }
PASS(np_minimum) { return a->kind |= NUMPY, minimum_pass(a, b, c, out); }

/* Python's `max` and `min` keep the first of equal numbers, with its type. */
static inline bool pick(const Value *a, const Value *b, const Value *c, Value *out, double way) {
    a = way * b->number > way * a->number ? b : a;
    a = c->kind && way * c->number > way * a->number ? c : a;
    return number_of(out, a->kind, a->number);
}
PASS(max) { return !((a->kind | b->kind | c->kind) & SHAPED) && pick(a, b, c, out, 1); }
PASS(min) { return !((a->kind | b->kind | c->kind) & SHAPED) && pick(a, b, c, out, -1); }

static inline bool spread(Value *a, int slot, int length) {
    if (IS_ARRAY(a))
        return a->length == length && read_cells(a, slot);
    const double x = a->number;
    EACH(length) converted[slot][i] = x;
    return (a->cells = converted[slot]);
}

PASS(np_where) {
    READ_ARRAY(a, 0);
    NEED(spread(b, 1, a->length) && spread(c, 2, a->length));
    double *tests = a->cells, *xs = b->cells, *ys = c->cells, *restrict to = out->cells;
    EACH(a->length) {
        double x = xs[i], y = ys[i];
        to[i] = tests[i] != 0 ? x : y;
    }
    return array_of(out, b->kind | c->kind, a->length);
}

/* ---- Over a whole array ---- */

/* In numpy's order: pairwise, down to blocks of 128 with eight running sums. */
VECTORIZED double sum_of(const double *xs, int n) {
    if (n > 128) {
        const int half = n / 2 - n / 2 % 8;
        return sum_of(xs, half) + sum_of(xs + half, n - half);
    }
    double sum = -0.0;
    int at = 0;
    if (n >= 8) {
        double __attribute__((vector_size(64))) r, more;
        memcpy(&r, xs, sizeof r);
        for (at = 8; at + 8 <= n; at += 8)
            memcpy(&more, xs + at, sizeof more), r += more;
        sum = ((r[0] + r[1]) + (r[2] + r[3])) + ((r[4] + r[5]) + (r[6] + r[7]));
    }
    while (at < n)
        sum += xs[at++];
    return sum;
}

/* The bits of a double, changed so that they compare as the doubles do. Its own inverse. */
static inline int64_t sortable(int64_t bits) { return bits ^ (int64_t)((uint64_t)(bits >> 63) >> 1); }
static inline int64_t bits_of(double x) { return (union { double x; int64_t bits; }){x}.bits; }

/* False where the order of the search would matter: with a NaN, or if 0 and -0 are both the largest. */
VECTORIZED bool find_most(const double *xs, int n, double *found) {
    int64_t most = INT64_MIN, is_unsure = 0;
    EACH(n) {
        int64_t key = sortable(bits_of(xs[i]));
        most = key > most ? key : most, is_unsure |= xs[i] != xs[i];
    }
    if (!most)
        EACH(n) is_unsure |= bits_of(xs[i]) == INT64_MIN;
    most = sortable(most), memcpy(found, &most, sizeof most);
    return !is_unsure;
}

PASS(np_count_nonzero) {
    NEED(IS_ARRAY(a) && (a->cells || !IS(a, BOOL)) && read_cells(a, 0)); /* numpy counts its own masks faster */
    int64_t found = 0;
    const double *xs = a->cells;
    EACH(a->length) found += xs[i] != 0;
    return number_of(out, NUMPY | INT, found);
}
PASS(np_any) { return np_count_nonzero_pass(a, b, c, out) && number_of(out, NUMPY | BOOL, out->number > 0); }
PASS(np_all) { return np_count_nonzero_pass(a, b, c, out) && number_of(out, NUMPY | BOOL, out->number == a->length); }
PASS(len) { return IS_ARRAY(a) && number_of(out, INT, a->length); }

PASS(np_add_reduce) {
    READ_ARRAY(a, 0);
    return number_of(out, (a->kind | INT) & ~SHAPED, 0.0 + sum_of(a->cells, a->length)) && (IS(a, FLOAT) || settle(out));
}

PASS(np_cumsum) {
    READ_ARRAY(a, 0);
    double sum = -0.0, *xs = a->cells, *restrict to = out->cells;
    EACH(a->length) to[i] = sum += xs[i];
    return array_of(out, a->kind | INT, a->length) && (IS(a, FLOAT) || settle(out));
}

PASS(np_max) {
    READ_ARRAY(a, 0);
    return out->kind = a->kind & ~SHAPED, find_most(a->cells, a->length, &out->number);
}

PASS(np_argmax) {
    NEED(np_max_pass(a, b, c, out));
    const double *xs = a->cells, most = out->number;
    for (int64_t is_here = 0; xs + 64 < a->cells + a->length; xs += 64) {
        EACH(64) is_here |= xs[i] == most;
        if (is_here)
            break;
    }
    while (*xs != most)
        xs++;
    return number_of(out, NUMPY | INT, xs - a->cells);
}

/* Among a few values, counting those below is quicker than a search, whose branches cannot be foreseen. */
PASS(np_searchsorted) {
    READ_ARRAY(a, 0);
    READ_ARRAY(b, 1);
    double *xs = b->cells, *restrict to = memset(out->cells, 0, b->length * sizeof *to), last = -INFINITY;
    NEED(a->length <= 128);
    for (int at = 0; at < a->length; at++) {
        NEED(last <= a->cells[at]);
        last = a->cells[at];
        EACH(b->length) to[i] += xs[i] <= last ? 0.0 : 1.0;
    }
    return array_of(out, INT, b->length);
}

/* ---- By group and by worker ---- */

#define BY_RUN(name, statement)                                                            \
    PASS(name) {                                                                           \
        int last;                                                                          \
        READ_ARRAY(a, 0);                                                                  \
        const int64_t *starts = read_places(b, a->length, &last);                          \
        NEED(starts && IS(a, FLOAT));                                                      \
        EACH(b->length) {                                                                  \
            const double *xs = a->cells + starts[i];                                       \
            const int n = (i + 1 < b->length ? starts[i + 1] : a->length) - starts[i];     \
            NEED(n > 0);                                                                   \
            statement;                                                                     \
        }                                                                                  \
        return array_of(out, FLOAT, b->length);                                            \
    }
BY_RUN(np_add_reduceat, out->cells[i] = xs[0] + sum_of(xs + 1, n - 1))
BY_RUN(np_maximum_reduceat, NEED(find_most(xs, n, out->cells + i)))

PASS(np_repeat) {
    int last, length = 0;
    READ_ARRAY(a, 0);
    const int64_t *times = read_places(b, MAX_CELLS, &last);
    NEED(times && a->length == b->length);
    for (int at = 0; at < a->length; length += times[at++]) {
        NEED(length + times[at] <= MAX_CELLS);
        double x = a->cells[at], *to = out->cells + length;
        EACH(times[at]) to[i] = x;
    }
    return array_of(out, a->kind, length);
}

PASS(np_bincount) {
    int last;
    const int64_t *places = read_places(a, MAX_CELLS, &last);
    NEED(places && (!c->kind || (IS(c, INT) && !IS_ARRAY(c) && c->number >= 0 && c->number <= MAX_CELLS)));
    array_of(out, b->kind ? FLOAT : INT, c->kind && c->number > last ? c->number : last + 1);
    b->number = 1;
    NEED((!b->kind || IS_ARRAY(b)) && spread(b, 1, a->length));
    double *xs = b->cells, *restrict to = memset(out->cells, 0, out->length * sizeof *to);
    EACH(a->length) to[places[i]] += xs[i];
    return true;
}

PASS(np_maximum_at) {
    int last;
    NEED(a->kind == (ARRAY | FLOAT) && !a->cells && a->stride == 8);
    READ_ARRAY(c, 2);
    const int64_t *places = read_places(b, a->length, &last);
    double *xs = c->cells, *to = (double *)a->data;
    NEED(places && b->length == c->length && (xs + c->length <= to || to + a->length <= xs));
    int64_t is_unsure = 0;
    EACH(a->length) is_unsure |= to[i] != to[i];
    EACH(c->length) is_unsure |= xs[i] != xs[i];
    NEED(!is_unsure);
    EACH(c->length) to[places[i]] = to[places[i]] > xs[i] ? to[places[i]] : xs[i];
    return true;
}

static inline bool item_of(Value *a, double place, Value *out) {
    NEED(place >= -a->length && place < a->length);
    const int at = place < 0 ? place + a->length : place;
    if (a->cells)
        a->cells += at;
    else
        a->data += at * a->stride, a->length = 1;
    return read_cells(a, 0) && number_of(out, a->kind & ~SHAPED, *a->cells);
}

PASS(np_take) {
    int last;
    NEED(IS_ARRAY(a) && (a->cells || !IS(a, INT))); /* other integers are mostly places, which need no cells */
    const int64_t *places = read_places(b, a->length, &last);
    NEED(places && read_cells(a, 0));
    double *xs = a->cells, *restrict to = out->cells;
    EACH(b->length) to[i] = xs[places[i]];
    return array_of(out, a->kind, b->length);
}

PASS(getitem) {
    NEED(IS_ARRAY(a));
    if (IS(b, INT))
        return IS_ARRAY(b) ? np_take_pass(a, b, c, out) : item_of(a, b->number, out);
    NEED(b->kind == (ARRAY | BOOL) && b->cells && a->length == b->length && read_cells(a, 0));
    int length = 0;
    double *xs = a->cells, *tests = b->cells, *restrict to = out->cells;
    EACH(a->length) to[length] = xs[i], length += tests[i] > 0;
    return array_of(out, a->kind, length);
}

PASS(np_full) {
    NEED(a->kind == INT && a->number > 0 && a->number <= MAX_CELLS && !IS_ARRAY(b));
    double x = b->number, *to = out->cells;
    EACH(a->number) to[i] = x;
    return array_of(out, b->kind, a->number);
}
PASS(np_ones) { return number_of(b, FLOAT, 1) && np_full_pass(a, b, c, out); }

PASS(np_append) {
    READ_ARRAY(a, 0);
    NEED(!IS_ARRAY(b) && a->length < MAX_CELLS);
    memcpy(out->cells, a->cells, a->length * sizeof *a->cells), out->cells[a->length] = b->number;
    return array_of(out, a->kind | b->kind, a->length + 1);
}

typedef struct {
    const char *name;
    bool (*run)(Value *, Value *, Value *, Value *);
    int least, most; /* operands */
} Pass;

#define TAKES(name, least, most) {#name, name##_pass, least, most}
#define ONE(name) TAKES(name, 1, 1)
#define TWO(name) TAKES(name, 2, 2)
static const Pass passes[] = {
    TWO(add), TWO(sub), TWO(mul), TWO(truediv), TWO(floordiv), TWO(and_), TWO(or_), ONE(neg), ONE(abs), ONE(invert),
    TWO(lt), TWO(le), TWO(gt), TWO(ge), TWO(eq), TWO(ne), TAKES(max, 2, 3), TAKES(min, 2, 3),
    ONE(truth), ONE(float), ONE(int), ONE(sqrt), ONE(len), TWO(getitem),
    ONE(np_absolute), ONE(np_square), ONE(np_sqrt), ONE(np_rint), TWO(np_maximum), TWO(np_minimum), TAKES(np_where, 3, 3),
    ONE(np_count_nonzero), ONE(np_any), ONE(np_all), ONE(np_add_reduce), ONE(np_max), ONE(np_argmax),
    TWO(np_add_reduceat), TWO(np_maximum_reduceat), TWO(np_repeat), TAKES(np_bincount, 1, 3), TWO(np_take), TWO(np_append),
    TAKES(np_maximum_at, 3, 3), TWO(np_full), ONE(np_ones), ONE(np_copy), ONE(np_cumsum), TWO(np_searchsorted),
    {NULL},
};
