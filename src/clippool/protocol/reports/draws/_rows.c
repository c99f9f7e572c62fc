/* The rows of one job's table of draws: it merges them in, and copies them out.

   It knows the order in which rows win, and nothing of who may write. `_rows.pyi` says what the arguments are. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <stdint.h>
#include <string.h>
#include <structmember.h>

#define PACKED __attribute__((packed)) /* since a column may start at any address */
#define BLOCK 64                       /* rollouts that share a checksum */
#define MAX_METRICS 64
#define MIN_TELLING_ROWS 1000 /* a first part of so many foretells the text of the others */
#define MAX_FORESEEN_PARTS 16
#define MAX_CODE 64 /* of a cause or a suspicion */
#define MAX_LOCKED_ROWS 65536 /* a pass over more, of rows that cannot change, lets other threads run */

enum { GRANTED = 1, DENIED = 2, SCORED = 4 };                       /* as in `model.draws.Stage` */
enum { CONFLICTING = 1, AVERAGED = 4, OUTDATED = 8, SENT_ROW = 32 }; /* as in `model.draws.Sent` */
enum { STAGE = 7, SHORT = 8, HAS_LATER = 16 };                      /* this and the next three are as in `table` */
enum { IN_FIRST = 1, LINKED = 2, HAS_SCORE = 4, MAY_BE_SHORT = 8, HAS_LIST = 16 };
enum { IS_SHORT = 2 };                                              /* as in `model.draws` */
enum { FIRST = 1, LATER = 2, SENT = 4 };
enum { LEADS_OPEN = 32, LEADS_FULL = 64, LEADS_SHORT = 128, LEADS = 224 }; /* in a mark, if a later draw leads */
enum { NO_TEXT, ALL_TEXT, TRACES };
enum { PLACED, MALFORMED, NO_MEMORY, SKIPPED };

typedef struct PACKED { /* DRAW */
    uint64_t runner;
    uint32_t rollout, draw, epoch, session, generation;
    float seconds;
    uint16_t uri_bytes, trace_bytes;
    uint8_t stage, cause, cut_short, suspect;
} Row;

typedef struct PACKED { /* AGE */
    uint32_t rollout, draw;
    float seconds;
} Age;

typedef struct PACKED { /* HEAD */
    uint64_t key, nonce;
    uint32_t epoch, generation, rows, text_bytes, ages;
    uint16_t metrics;
    uint8_t is_over;
} Head;

typedef struct { /* PLACING */
    int64_t status, has_changed, count, ends, size_bytes;
} Placing;

/* A row less its key, followed by its scores. The `seconds` of an open one are its age, or NaN. */
typedef struct PACKED {
    uint64_t runner;
    uint32_t epoch, session, generation, text_at;
    float seconds;
    uint16_t uri_bytes, trace_bytes;
    uint16_t stage : 3, cut_short : 1, cause : 6, suspect : 6;
    char scores[];
} Cell;

/* A draw after a rollout's first, followed by its cell. `next` counts from 1, and leads to lower draws.
   A rollout's sent rows have a list of their own, in no order. One of attempt 0 takes the first draw's place if that is free. */
typedef struct PACKED {
    uint32_t draw, next;
} Link;

typedef struct {
    char *data;
    size_t used, room;
} Heap;

typedef struct {
    PyObject_HEAD
    Py_ssize_t rollouts, metrics, count, sent, open, changes, ends;
    unsigned long long checksum, causes; /* the latter has a bit for each cause that any row has had */
    unsigned long long drawn_checksum;   /* without the sent rows */
    unsigned int top_epoch;
    uint8_t *marks; /* by rollout. This and the next three come with the first row */
    char *firsts;
    uint64_t *sums, *sizes; /* by block */
    uint32_t *latest;       /* by rollout: its highest later draw, as `Link.next`. It comes with the first of those */
    uint8_t *sent_marks;    /* by rollout. This and the next come with the first sent row */
    uint32_t *sent_links;   /* as `latest` */
    Heap later, text;
    size_t *sharers; /* how many tables have those very columns, once it has been frozen */
    int is_frozen;
    double *ranges;
} Rows;

static PyTypeObject RowsType;

static size_t score_bytes(const Rows *self) { return 8 * self->metrics; }
static size_t cell_bytes(const Rows *self) { return sizeof(Cell) + score_bytes(self); }
static size_t link_bytes(const Rows *self) { return sizeof(Link) + cell_bytes(self); }
static size_t blocks(const Rows *self) { return (self->rollouts + BLOCK - 1) / BLOCK; }
static size_t text_of(const Cell *cell) { return (size_t)cell->uri_bytes + cell->trace_bytes; }
static Link *link_at(const Rows *self, uint32_t at) { return (Link *)(self->later.data + (at - 1) * link_bytes(self)); }
static Cell *first_of(const Rows *self, uint32_t rollout) { return (Cell *)(self->firsts + rollout * cell_bytes(self)); }

static int64_t size_bytes(const Rows *self) {
    size_t by_rollout = (self->marks ? 1 + cell_bytes(self) : 0) + (self->latest ? sizeof *self->latest : 0);
    by_rollout += self->sent_marks ? 1 + (self->later.used ? sizeof *self->sent_links : 0) : 0;
    return self->rollouts * by_rollout + self->later.used + self->text.used;
}

static Row row_of(const Cell *cell, uint32_t rollout, uint32_t draw, int with_age) {
    float seconds = cell->stage == GRANTED && !with_age ? NAN : cell->seconds;
    return (Row){cell->runner,    rollout,           draw,        cell->epoch, cell->session,   cell->generation, seconds,
                 cell->uri_bytes, cell->trace_bytes, cell->stage, cell->cause, cell->cut_short, cell->suspect};
}

static uint64_t mixed(uint64_t hash, const void *data, size_t size) {
    for (size_t at = 0; at < size; at += 8) {
        uint64_t word = 0;
        size - at >= 8 ? memcpy(&word, (const char *)data + at, 8) : memcpy(&word, (const char *)data + at, size - at);
        hash = (hash ^ word) * 0x9E3779B97F4A7C15u; /* each step is one to one, so no single change is lost */
        hash = (hash ^ hash >> 32) * 0xD6E8FEB86659FD93u;
        hash ^= hash >> 29;
    }
    return hash;
}

/* Stored digests are made of these, so it may change only with the stored format. */
static uint64_t hash_with(const Row *row, const char *scores, size_t score_bytes, const char *text) {
    uint64_t hash = mixed(mixed(1, row, sizeof *row), scores, score_bytes);
    return mixed(hash, text, (size_t)row->uri_bytes + row->trace_bytes);
}

static uint64_t hash_of(const Rows *self, const Row *row, const char *scores, const char *text) {
    return hash_with(row, scores, score_bytes(self), text);
}

/* Sharing */

#define COLUMNS 9

static void columns_of(Rows *self, void **places[COLUMNS], size_t used[COLUMNS]) {
    size_t n = self->rollouts, by_block = 8 * blocks(self);
    void *all[] = {&self->marks,      &self->firsts,     &self->sums,       &self->sizes,    &self->latest,
                   &self->sent_marks, &self->sent_links, &self->later.data, &self->text.data};
    size_t sizes[] = {n, n * cell_bytes(self), by_block, by_block, 4 * n, n, 4 * n, self->later.used, self->text.used};
    memcpy(places, all, sizeof all), memcpy(used, sizes, sizeof sizes);
}

/* Whether it was the last to have its columns. */
static int stop_sharing(Rows *self) {
    int was_last = !self->sharers || !--*self->sharers;
    if (was_last)
        PyMem_RawFree(self->sharers);
    self->sharers = NULL;
    return was_last;
}

/* Call before a row changes. An age may change in place, since a frozen table never reads one. 0 if memory lacks. */
static int own_columns(Rows *self) {
    if (self->sharers && *self->sharers > 1) {
        void **places[COLUMNS], *copies[COLUMNS];
        size_t used[COLUMNS];
        columns_of(self, places, used);
        for (int at = 0; at < COLUMNS; at++)
            if (!(copies[at] = *places[at] ? PyMem_RawMalloc(used[at]) : NULL) && *places[at]) {
                while (at--)
                    PyMem_RawFree(copies[at]);
                return 0;
            }
        for (int at = 0; at < COLUMNS; at++)
            *places[at] = copies[at] ? memcpy(copies[at], *places[at], used[at]) : NULL;
        self->later.room = self->later.used, self->text.room = self->text.used;
    }
    stop_sharing(self);
    return 1;
}

static PyObject *refuse_frozen(void) { return PyErr_Format(PyExc_ValueError, "a frozen table cannot change, and has no ages"); }

static PyObject *frozen(Rows *self, PyObject *none) {
    if (!self->sharers && (self->sharers = PyMem_RawMalloc(sizeof *self->sharers)))
        *self->sharers = 1;
    Rows *copy = self->sharers ? (Rows *)RowsType.tp_alloc(&RowsType, 0) : (Rows *)PyErr_NoMemory();
    if (copy) {
        memcpy(&copy->rollouts, &self->rollouts, sizeof *self - offsetof(Rows, rollouts));
        copy->ranges = NULL, copy->is_frozen = 1, ++*self->sharers;
    }
    return (PyObject *)copy;
}

/* Merging */

/* As `model.draws.winners`, in which NaN is the greatest. */
static int order_of(const Row *one, const Row *other) {
    if (one->stage != other->stage)
        return one->stage - other->stage;
    if (one->epoch != other->epoch)
        return one->epoch > other->epoch ? 1 : -1;
    if (!isnan(one->seconds) != !isnan(other->seconds))
        return isnan(one->seconds) ? 1 : -1;
    if (one->seconds > other->seconds || one->seconds < other->seconds)
        return one->seconds > other->seconds ? 1 : -1;
    return (one->uri_bytes + one->trace_bytes) - (other->uri_bytes + other->trace_bytes);
}

static Cell *link_sent(Rows *self, uint32_t rollout, uint32_t draw) {
    uint32_t added = (self->later.used += link_bytes(self)) / link_bytes(self);
    *link_at(self, added) = (Link){draw, self->sent_marks[rollout] & LINKED ? self->sent_links[rollout] : 0};
    self->sent_links[rollout] = added, self->sent_marks[rollout] |= LINKED;
    return (Cell *)(link_at(self, added) + 1);
}

/* NULL if the draw has no row, unless `may_add`. Its cell then has a stage of 0, and there must be room for it. */
static Cell *find(Rows *self, uint32_t rollout, uint32_t draw, int may_add) {
    Cell *cell;
    if (!draw) {
        cell = first_of(self, rollout);
        if (self->marks[rollout] & STAGE)
            return cell;
        if (may_add && self->sent_marks && self->sent_marks[rollout] & IN_FIRST) {
            memcpy(link_sent(self, rollout, 0), cell, cell_bytes(self));
            self->sent_marks[rollout] &= ~IN_FIRST;
        }
        return may_add ? memset(cell, 0, sizeof *cell) : NULL;
    }
    Link *higher = NULL;
    uint32_t at = self->marks[rollout] & HAS_LATER ? self->latest[rollout] : 0;
    for (; at && link_at(self, at)->draw > draw; at = higher->next)
        higher = link_at(self, at);
    if (at && link_at(self, at)->draw == draw)
        return (Cell *)(link_at(self, at) + 1);
    if (!may_add)
        return NULL;
    uint32_t added = (self->later.used += link_bytes(self)) / link_bytes(self);
    *link_at(self, added) = (Link){draw, at};
    if (higher)
        higher->next = added;
    else
        self->latest[rollout] = added;
    self->marks[rollout] |= HAS_LATER;
    return memset(link_at(self, added) + 1, 0, sizeof *cell);
}

#define SUMS_TOO_FEW(row) ((row)->cut_short && (row)->suspect & IS_SHORT)

static int is_short(const Rows *self, const char *scores) {
    int found = 0;
    for (Py_ssize_t at = 0; at < self->metrics; at++) {
        double score;
        memcpy(&score, scores + 8 * at, 8);
        found |= isnan(score) != 0;
    }
    return found;
}

/* Into a cell that has a stage of 0, or else a row with `old_hash`. */
static void store(Rows *self, Cell *cell, const Row *row, const char *scores, const char *text, uint64_t hash, uint64_t old_hash) {
    size_t size = (size_t)row->uri_bytes + row->trace_bytes, block = row->rollout / BLOCK;
    if (!cell->stage)
        self->count++, self->sizes[block] += sizeof *row + score_bytes(self);
    self->sizes[block] += size - text_of(cell), self->open += (row->stage == GRANTED) - (cell->stage == GRANTED);
    uint32_t text_at = cell->text_at;
    if (size > text_of(cell))
        text_at = self->text.used, self->text.used += size;
    memmove(self->text.data + text_at, text, size);
    *cell = (Cell){row->runner,    row->epoch,       row->session, row->generation, text_at,    row->seconds,
                   row->uri_bytes, row->trace_bytes, row->stage,   row->cut_short,  row->cause, row->suspect};
    memmove(cell->scores, scores, score_bytes(self));
    self->sums[block] += hash - old_hash, self->checksum += hash - old_hash;
    self->changes++, self->ends += row->stage != GRANTED, self->causes |= 1ULL << (row->cause & 63);
}

/* Kept up as rows come, since later draws lie all over the memory. */
static void mark_leader(Rows *self, uint32_t rollout) {
    int marks = self->marks[rollout] & ~LEADS, stage = marks & STAGE, lead = 0;
    uint32_t next = marks & HAS_LATER && stage != GRANTED && stage != SCORED ? self->latest[rollout] : 0;
    for (; next; next = link_at(self, next)->next) {
        const Cell *cell = (const Cell *)(link_at(self, next) + 1);
        if (cell->stage == GRANTED || cell->stage == SCORED)
            lead = cell->stage == GRANTED ? LEADS_OPEN : is_short(self, cell->scores) || SUMS_TOO_FEW(cell) ? LEADS_SHORT : LEADS_FULL;
    }
    self->marks[rollout] = marks | lead;
}

static void merge(Rows *self, Row row, const char *scores, const char *text) {
    Cell *cell = find(self, row.rollout, row.draw, 1);
    if (row.stage == GRANTED)
        row.seconds = NAN;
    uint64_t hash = hash_of(self, &row, scores, text), old_hash = 0;
    if (cell->stage) {
        Row old = row_of(cell, row.rollout, row.draw, 0);
        int order = order_of(&row, &old);
        if (order < 0)
            return;
        old_hash = hash_of(self, &old, cell->scores, self->text.data + cell->text_at);
        if (!order && hash <= old_hash) /* a tie must end the same way on every replica */
            return;
        if (row.stage == GRANTED && old.runner == row.runner && old.session == row.session)
            row.seconds = cell->seconds; /* the same grant keeps its age */
    }
    store(self, cell, &row, scores, text, hash, old_hash);
    self->drawn_checksum += hash - old_hash;
    if (!row.draw)
        self->marks[row.rollout] =
            (self->marks[row.rollout] & HAS_LATER) | row.stage |
            (row.stage == SCORED && (is_short(self, scores) || SUMS_TOO_FEW(&row)) ? SHORT : 0);
    mark_leader(self, row.rollout);
    self->top_epoch = row.epoch > self->top_epoch ? row.epoch : self->top_epoch;
}

/* Sent rows */

typedef struct {
    Cell *cell; /* NULL past the last */
    Link *link; /* NULL in the first draw's place */
} Held;

static Held next_sent(const Rows *self, uint32_t rollout, Held after) {
    int marks = self->sent_marks ? self->sent_marks[rollout] : 0;
    if (!after.cell && marks & IN_FIRST)
        return (Held){first_of(self, rollout), NULL};
    uint32_t at = after.link ? after.link->next : marks & LINKED ? self->sent_links[rollout] : 0;
    return at ? (Held){(Cell *)(link_at(self, at) + 1), link_at(self, at)} : (Held){0};
}

#define EACH_SENT(one, rollout) for (Held one = next_sent(self, rollout, (Held){0}); one.cell; one = next_sent(self, rollout, one))
#define COMPARE(a, b) if ((a) != (b)) return (a) < (b) ? -1 : 1

static Row sent_row(Held one, uint32_t rollout) { return row_of(one.cell, rollout, one.link ? one.link->draw : 0, 0); }

/* Below 0 if `one` comes first. */
static int rank_of(const Row *one, const Row *other) {
    COMPARE(one->suspect & OUTDATED, other->suspect & OUTDATED);
    COMPARE(one->draw, other->draw);
    COMPARE(one->session, other->session); /* the high half of the stamp */
    COMPARE(one->epoch, other->epoch);
    COMPARE(one->runner, other->runner);
    return 0;
}

static Held best_sent(const Rows *self, uint32_t rollout, int stage) {
    Held best = {0};
    EACH_SENT(one, rollout) {
        if (one.cell->stage != stage)
            continue;
        Row row = sent_row(one, rollout), other = best.cell ? sent_row(best, rollout) : row;
        best = !best.cell || rank_of(&row, &other) < 0 ? one : best;
    }
    return best;
}

static int differs(const Rows *self, const Cell *cell, int flags, const char *scores) {
    int found = (cell->suspect ^ flags) & AVERAGED;
    for (Py_ssize_t at = 0; at < self->metrics; at++) {
        double own, other;
        memcpy(&own, cell->scores + 8 * at, 8), memcpy(&other, scores + 8 * at, 8);
        found |= own != other && !(isnan(own) && isnan(other));
    }
    return found != 0;
}

static uint64_t unflagged_hash(const Rows *self, Row row, const char *scores, const char *text) {
    row.suspect &= ~CONFLICTING;
    return hash_of(self, &row, scores, text);
}

/* Returns whether its scores differ from those that counted. Of rivals whose order no redo can change, it keeps the best. */
static int merge_sent(Rows *self, Row row, const char *scores, const char *text) {
    Held alike = {0}, best = row.stage == SCORED ? best_sent(self, row.rollout, SCORED) : alike;
    int conflicts = best.cell && differs(self, best.cell, row.suspect, scores);
    uint8_t *marks = self->sent_marks + row.rollout;
    uint64_t old_hash = 0;
    EACH_SENT(one, row.rollout)
        if (one.cell->stage == row.stage && one.cell->runner == row.runner && !((one.cell->suspect ^ row.suspect) & OUTDATED))
            alike = one;
    if (alike.cell) {
        Row old = sent_row(alike, row.rollout);
        const char *old_scores = alike.cell->scores, *old_text = self->text.data + alike.cell->text_at;
        int flag = (old.suspect | row.suspect) & CONFLICTING, rank = rank_of(&row, &old);
        flag |= differs(self, alike.cell, row.suspect, scores) ? CONFLICTING : 0;
        if (rank > 0 || (!rank && unflagged_hash(self, row, scores, text) <= unflagged_hash(self, old, old_scores, old_text))) {
            if (flag == (old.suspect & CONFLICTING))
                return conflicts;
            row = old, scores = old_scores, text = old_text;
        }
        row.suspect |= flag, old_hash = hash_of(self, &old, old_scores, old_text);
        if (alike.link) /* or else both have attempt 0 */
            alike.link->draw = row.draw;
    } else {
        int is_first = !row.draw && !(self->marks[row.rollout] & STAGE) && !(*marks & IN_FIRST);
        alike.cell = memset(is_first ? first_of(self, row.rollout) : link_sent(self, row.rollout, row.draw), 0, sizeof(Cell));
        *marks |= is_first ? IN_FIRST : 0, self->sent++;
    }
    *marks |= row.stage != SCORED ? HAS_LIST : is_short(self, scores) ? HAS_SCORE | MAY_BE_SHORT : HAS_SCORE;
    store(self, alike.cell, &row, scores, text, hash_of(self, &row, scores, text), old_hash);
    return conflicts;
}

static void uncount(Rows *self, const Cell *cell, uint32_t rollout, uint32_t draw) {
    Row row = row_of(cell, rollout, draw, 0);
    uint64_t hash = hash_of(self, &row, cell->scores, self->text.data + cell->text_at);
    self->sums[rollout / BLOCK] -= hash, self->checksum -= hash;
    self->sizes[rollout / BLOCK] -= sizeof row + score_bytes(self) + text_of(cell);
    self->count--, self->changes++, self->open -= cell->stage == GRANTED;
    cell->suspect & SENT_ROW ? (void)self->sent-- : (void)(self->drawn_checksum -= hash);
}

static PyObject *forget(Rows *self, PyObject *arguments) {
    const char *numbers;
    Py_ssize_t size;
    int are_sent;
    if (!PyArg_ParseTuple(arguments, "y#p", &numbers, &size, &are_sent))
        return NULL;
    if (self->is_frozen || !own_columns(self))
        return self->is_frozen ? refuse_frozen() : PyErr_NoMemory();
    for (Py_ssize_t at = 0; (are_sent ? self->sent_marks : self->marks) && at + 4 <= size; at += 4) {
        uint32_t rollout;
        memcpy(&rollout, numbers + at, 4);
        if (rollout >= self->rollouts)
            return PyErr_Format(PyExc_ValueError, "these are not rollouts of this table");
        if (are_sent) {
            EACH_SENT(one, rollout)
                uncount(self, one.cell, rollout, one.link ? one.link->draw : 0);
            self->sent_marks[rollout] = 0;
            continue;
        }
        if (self->marks[rollout] & STAGE)
            uncount(self, first_of(self, rollout), rollout, 0);
        for (uint32_t next = self->marks[rollout] & HAS_LATER ? self->latest[rollout] : 0; next; next = link_at(self, next)->next)
            uncount(self, (const Cell *)(link_at(self, next) + 1), rollout, link_at(self, next)->draw);
        self->marks[rollout] = 0;
    }
    Py_RETURN_NONE;
}

static PyObject *forget_ages(Rows *self, PyObject *none) {
    if (self->is_frozen)
        return refuse_frozen();
    for (Py_ssize_t rollout = 0; self->open && rollout < self->rollouts; rollout++)
        if ((self->marks[rollout] & STAGE) == GRANTED)
            first_of(self, rollout)->seconds = NAN;
    for (size_t at = 1; self->open && at <= self->later.used / link_bytes(self); at++)
        if (((Cell *)(link_at(self, at) + 1))->stage == GRANTED)
            ((Cell *)(link_at(self, at) + 1))->seconds = NAN;
    Py_RETURN_NONE;
}

static int reserve(Heap *heap, size_t more) {
    if (heap->data && heap->used + more <= heap->room)
        return 1;
    size_t room = heap->used + more + heap->used / 2 + 1;
    char *data = heap->used + more <= UINT32_MAX ? PyMem_RawRealloc(heap->data, room) : NULL;
    if (data)
        heap->data = data, heap->room = room;
    return data != NULL;
}

static void release(Rows *self) {
    void **places[COLUMNS];
    size_t used[COLUMNS];
    columns_of(self, places, used);
    for (int at = 0, was_last = stop_sharing(self); at < COLUMNS; *places[at++] = NULL)
        if (was_last)
            PyMem_RawFree(*places[at]);
    self->later = self->text = (Heap){0};
    self->count = self->sent = self->open = self->checksum = self->drawn_checksum = 0;
}

/* So that no row of a part can fail once one has been merged. */
static int make_room(Rows *self, size_t rows, size_t later_rows, size_t sent_rows, size_t text_bytes) {
    if (!own_columns(self))
        return 0;
    if (!self->marks) {
        self->marks = PyMem_RawCalloc(self->rollouts, 1), self->firsts = PyMem_RawMalloc(self->rollouts * cell_bytes(self));
        self->sums = PyMem_RawCalloc(blocks(self), 8), self->sizes = PyMem_RawCalloc(blocks(self), 8);
        if (!self->marks || !self->firsts || !self->sums || !self->sizes)
            return release(self), 0;
    }
    if (later_rows && !self->latest && !(self->latest = PyMem_RawMalloc(self->rollouts * sizeof *self->latest)))
        return 0;
    if (sent_rows && !self->sent_links && !(self->sent_links = PyMem_RawMalloc(self->rollouts * sizeof *self->sent_links)))
        return 0;
    if (sent_rows && !self->sent_marks && !(self->sent_marks = PyMem_RawCalloc(self->rollouts, 1)))
        return 0;
    size_t links = self->sent_marks ? rows : later_rows;
    if (!self->text.data && rows >= MIN_TELLING_ROWS) /* a heap that moves as it grows leaves used pages behind */
        reserve(&self->text, text_bytes * Py_MIN(self->rollouts / rows + 1, MAX_FORESEEN_PARTS));
    return (!links || reserve(&self->later, links * link_bytes(self))) && reserve(&self->text, text_bytes);
}

typedef struct {
    const Row *rows;
    const char *scores, *text;
    const Age *ages;
    PyObject *runners;
    int causes, suspicions, are_sent; /* the last is whether it may have sent rows */
    char *conflicts;                  /* for each row, if wanted */
} Columns;

static int is_known(PyObject *runners, uint64_t runner) {
    PyObject *key = PyLong_FromUnsignedLongLong(runner);
    int found = key ? PyDict_Contains(runners, key) : -1;
    Py_XDECREF(key);
    if (found < 0)
        PyErr_Clear();
    return found > 0;
}

/* How many of the part's rows are later draws, or -1 if it is malformed. */
static Py_ssize_t check(const Rows *self, const Head *head, const Columns *part, size_t *sent_rows) {
    Py_ssize_t later_rows = 0;
    uint64_t text_bytes = 0;
    int fits = !self->is_frozen && head->metrics == self->metrics && part->causes <= MAX_CODE && part->suspicions <= SENT_ROW;
    for (size_t at = 0; fits && at < head->rows; at++) {
        const Row *row = part->rows + at;
        if (part->are_sent && row->suspect & SENT_ROW) { /* its receiver has checked its numbers */
            fits = row->rollout < self->rollouts && (row->stage == SCORED || row->stage == DENIED) && row->suspect < MAX_CODE &&
                   !row->cause && !row->cut_short && ((at && row->runner == row[-1].runner) || is_known(part->runners, row->runner));
            ++*sent_rows, text_bytes += row->uri_bytes + row->trace_bytes;
            continue;
        }
        fits = row->rollout < self->rollouts && row->stage >= GRANTED && row->stage <= SCORED && row->epoch <= head->epoch &&
               row->generation <= head->generation && row->cause < part->causes && row->suspect < part->suspicions &&
               row->cut_short <= 1 && !(row->seconds < 0) && !isinf(row->seconds) &&
               ((at && row->runner == row[-1].runner) || is_known(part->runners, row->runner));
        for (Py_ssize_t metric = 0; row->stage == SCORED && metric < self->metrics; metric++) {
            double score;
            memcpy(&score, part->scores + at * score_bytes(self) + 8 * metric, 8);
            fits &= !(score < self->ranges[2 * metric] || score > self->ranges[2 * metric + 1]);
        }
        later_rows += row->draw > 0, text_bytes += row->uri_bytes + row->trace_bytes;
    }
    for (size_t at = 0; fits && at < head->ages; at++)
        fits = part->ages[at].rollout < self->rollouts && !(part->ages[at].seconds < 0) && !isinf(part->ages[at].seconds);
    return fits && text_bytes == head->text_bytes ? later_rows : -1;
}

static int place_part(Rows *self, const Head *head, const Columns *part) {
    size_t sent_rows = 0;
    Py_ssize_t later_rows = check(self, head, part, &sent_rows);
    if (later_rows < 0)
        return MALFORMED;
    if (head->rows && !make_room(self, head->rows, later_rows, sent_rows, head->text_bytes))
        return NO_MEMORY;
    const char *text = part->text;
    Py_ssize_t changes = self->changes;
    for (size_t at = 0; at < head->rows; at++) {
        if (at + 8 < head->rows)
            __builtin_prefetch(first_of(self, part->rows[at + 8].rollout), 1);
        const char *scores = part->scores + at * score_bytes(self);
        if (!(part->rows[at].suspect & SENT_ROW))
            merge(self, part->rows[at], scores, text);
        else if (merge_sent(self, part->rows[at], scores, text) && part->conflicts)
            part->conflicts[at] = 1;
        text += part->rows[at].uri_bytes + part->rows[at].trace_bytes;
    }
    for (size_t at = 0; self->marks && at < head->ages; at++) {
        if (at + 8 < head->ages)
            __builtin_prefetch(first_of(self, part->ages[at + 8].rollout), 1);
        Age age = part->ages[at];
        Cell *cell = find(self, age.rollout, age.draw, 0);
        if (cell && cell->stage == GRANTED && (isnan(age.seconds) ? self->changes > changes : !(cell->seconds >= age.seconds)))
            cell->seconds = age.seconds + 0.0f;
    }
    if (head->rows && !self->later.used && !self->sharers) /* any sent row might have needed a link, and none did */
        PyMem_RawFree(self->later.data), self->later = (Heap){0};
    return PLACED;
}

static PyObject *place(PyObject *module, PyObject *arguments) {
    PyObject *tables;
    const char *heads, *rows, *ages;
    Py_ssize_t head_bytes, sizes[4];
    PyObject *conflicts = NULL;
    Columns part;
    if (!PyArg_ParseTuple(arguments, "O!y#y#y#y#y#O!ii|Y", &PyTuple_Type, &tables, &heads, &head_bytes, &rows, sizes, &part.scores,
                          sizes + 1, &part.text, sizes + 2, &ages, sizes + 3, &PyDict_Type, &part.runners, &part.causes,
                          &part.suspicions, &conflicts))
        return NULL;
    Py_ssize_t count = PyTuple_GET_SIZE(tables);
    int fits = head_bytes == count * (Py_ssize_t)sizeof(Head);
    fits &= !conflicts || PyByteArray_GET_SIZE(conflicts) == sizes[0] / (Py_ssize_t)sizeof(Row);
    part.are_sent = conflicts != NULL, part.conflicts = conflicts ? PyByteArray_AS_STRING(conflicts) : NULL;
    for (Py_ssize_t at = 0; fits && at < count; at++) {
        const Head *head = (const Head *)heads + at;
        PyObject *table = PyTuple_GET_ITEM(tables, at);
        sizes[0] -= (Py_ssize_t)head->rows * (Py_ssize_t)sizeof(Row), sizes[1] -= (Py_ssize_t)head->rows * head->metrics * 8;
        sizes[2] -= head->text_bytes, sizes[3] -= (Py_ssize_t)head->ages * (Py_ssize_t)sizeof(Age);
        fits = (sizes[0] | sizes[1] | sizes[2] | sizes[3]) >= 0 && (table == Py_None || Py_IS_TYPE(table, &RowsType));
    }
    if (!fits || sizes[0] | sizes[1] | sizes[2] | sizes[3])
        return PyErr_Format(PyExc_ValueError, "the columns of these draws do not fit their heads");
    PyObject *result = PyBytes_FromStringAndSize(NULL, count * sizeof(Placing));
    part.rows = (const Row *)rows, part.ages = (const Age *)ages;
    for (Py_ssize_t at = 0; result && at < count; at++) {
        const Head *head = (const Head *)heads + at;
        Placing placing = {.status = SKIPPED};
        if (PyTuple_GET_ITEM(tables, at) != Py_None) {
            Rows *self = (Rows *)PyTuple_GET_ITEM(tables, at);
            Py_ssize_t before = self->changes;
            int status = place_part(self, head, &part);
            placing = (Placing){status, self->changes > before, self->count, self->ends, size_bytes(self)};
        }
        memcpy(PyBytes_AS_STRING(result) + at * sizeof placing, &placing, sizeof placing);
        part.rows += head->rows, part.scores += (size_t)head->rows * head->metrics * 8;
        part.text += head->text_bytes, part.ages += head->ages;
        part.conflicts = part.conflicts ? part.conflicts + head->rows : NULL;
    }
    return result;
}

static PyObject *merge_copy(Rows *self, PyObject *arguments) {
    const char *rows, *ages;
    Py_ssize_t sizes[4];
    Columns part;
    if (!PyArg_ParseTuple(arguments, "y#y#y#y#O!ii", &rows, sizes, &part.scores, sizes + 1, &part.text, sizes + 2, &ages, sizes + 3,
                          &PyDict_Type, &part.runners, &part.causes, &part.suspicions))
        return NULL;
    Head head = {0, 0, UINT32_MAX, UINT32_MAX, sizes[0] / sizeof(Row), sizes[2], sizes[3] / sizeof(Age), self->metrics};
    int fits = head.rows * sizeof(Row) == (size_t)sizes[0] && head.rows * score_bytes(self) == (size_t)sizes[1] &&
               head.text_bytes == sizes[2] && head.ages * sizeof(Age) == (size_t)sizes[3];
    part.rows = (const Row *)rows, part.ages = (const Age *)ages, part.are_sent = 1, part.conflicts = NULL;
    int status = fits ? place_part(self, &head, &part) : MALFORMED;
    if (status == PLACED)
        Py_RETURN_NONE;
    return status == NO_MEMORY ? PyErr_NoMemory() : PyErr_Format(PyExc_ValueError, "these draws do not fit their job");
}

/* Copying */

typedef struct { /* a set of runners' keys. They are hashes, and 0 marks a free slot */
    uint64_t *slots;
    size_t mask, count;
    int has_zero, has_failed;
} Keys;

static uint64_t *slot_of(const Keys *keys, uint64_t key) {
    size_t at = key * 0x9E3779B97F4A7C15u >> 32;
    while (keys->slots[at &= keys->mask] != key && keys->slots[at])
        at++;
    return keys->slots + at;
}

static void add_new_key(Keys *keys, uint64_t key) {
    if (8 * keys->count >= keys->mask) {
        Keys wider = *keys;
        wider.mask = 4 * keys->mask | 255, wider.slots = PyMem_RawCalloc(wider.mask + 1, 8);
        if ((keys->has_failed |= !wider.slots)) {
            PyMem_RawFree(wider.slots);
            return;
        }
        for (size_t at = 0; keys->slots && at <= keys->mask; at++)
            if (keys->slots[at])
                *slot_of(&wider, keys->slots[at]) = keys->slots[at];
        PyMem_RawFree(keys->slots);
        *keys = wider;
    }
    *slot_of(keys, key) = key, keys->count += key != 0, keys->has_zero |= !key;
}

static inline void add_key(Keys *keys, uint64_t key) {
    if (!(keys->slots && key && *slot_of(keys, key)))
        add_new_key(keys, key);
}

/* It frees the set. */
static PyObject *listed(Keys *keys) {
    PyObject *found = keys->has_failed ? PyErr_NoMemory() : PyBytes_FromStringAndSize(NULL, 8 * (keys->count + keys->has_zero));
    char *next = found ? memset(PyBytes_AS_STRING(found), 0, PyBytes_GET_SIZE(found)) : NULL;
    for (size_t at = 0; next && keys->slots && at <= keys->mask; at++)
        if (keys->slots[at])
            memcpy(next, keys->slots + at, 8), next += 8;
    PyMem_RawFree(keys->slots);
    return found;
}

/* Columns that are filled from their ends, since later draws are linked downwards. With no `rows`, it only counts. */
typedef struct {
    char *rows, *scores, *text;
    size_t count, text_bytes;
    int with_text, with_ages, is_settled;
    Keys *runners; /* while it counts */
} Output;

static inline __attribute__((always_inline)) void put(const Rows *self, Output *out, const Cell *cell, uint32_t rollout, uint32_t draw, int flags) {
    int has_figures = cell->suspect & SENT_ROW || (cell->stage == SCORED && cell->cut_short); /* in its trace */
    size_t trace_bytes = out->with_text || has_figures ? cell->trace_bytes : 0;
    size_t uri_bytes = out->with_text == ALL_TEXT ? cell->uri_bytes : 0, size = uri_bytes + trace_bytes;
    if (!out->rows) {
        out->count++, out->text_bytes += size, add_key(out->runners, cell->runner);
        return;
    }
    Row *row = (Row *)out->rows + --out->count;
    *row = row_of(cell, rollout, draw, out->with_ages);
    row->uri_bytes = uri_bytes, row->trace_bytes = trace_bytes, row->suspect = cell->suspect | flags;
    char *scores = out->scores + out->count * score_bytes(self);
    self->metrics == 1 ? memcpy(scores, cell->scores, 8) : memcpy(scores, cell->scores, score_bytes(self)); /* the first is no call */
    if (size)
        memcpy(out->text + (out->text_bytes -= size), self->text.data + cell->text_at + cell->uri_bytes - uri_bytes, size);
}

static void put_sent(const Rows *self, Output *out, uint32_t rollout) {
    if (!out->is_settled || !(self->sent_marks[rollout] & LINKED)) {
        EACH_SENT(one, rollout)
            put(self, out, one.cell, rollout, one.link ? one.link->draw : 0, 0);
        return;
    }
    Held list = best_sent(self, rollout, DENIED), best = best_sent(self, rollout, SCORED);
    if (list.cell)
        put(self, out, list.cell, rollout, list.link ? list.link->draw : 0, 0);
    int flags = 0;
    EACH_SENT(one, rollout)
        if (one.cell->stage == SCORED && (one.cell->suspect & CONFLICTING || differs(self, one.cell, best.cell->suspect, best.cell->scores)))
            flags = CONFLICTING;
    if (best.cell)
        put(self, out, best.cell, rollout, best.link ? best.link->draw : 0, flags);
}

/* Later draws lie in the order of their coming, so a pass by rollout would wait for the memory of each. */
static void prefetch_later(const Rows *self, size_t rollout) {
    if (self->latest && rollout < (size_t)self->rollouts && self->marks[rollout] & HAS_LATER) {
        const char *link = (const char *)link_at(self, self->latest[rollout]);
        __builtin_prefetch(link), __builtin_prefetch(link + sizeof(Link) + sizeof(Cell));
    }
}

/* It works on copies of both structs, which the compiler need not read again after each byte that it writes. */
static int walk(const Rows *table, Output *given, const char *numbers, const char *parts, Py_ssize_t count) {
    const Rows own = *table, *self = &own;
    Output copy = *given, *out = &copy;
    PyThreadState *unlocked = self->is_frozen && count > MAX_LOCKED_ROWS ? PyEval_SaveThread() : NULL;
    Py_ssize_t at = count;
    while (at--) {
        uint32_t rollout;
        memcpy(&rollout, numbers + 4 * at, 4);
        if (rollout >= self->rollouts)
            break;
        prefetch_later(self, (size_t)rollout - BLOCK);
        if (rollout >= BLOCK && self->firsts)
            __builtin_prefetch(first_of(self, rollout - BLOCK));
        int wanted = parts ? parts[at] : FIRST | LATER | SENT, marks = self->marks ? self->marks[rollout] : 0;
        for (uint32_t next = wanted & LATER && marks & HAS_LATER ? self->latest[rollout] : 0; next;) {
            const Link *link = link_at(self, next);
            put(self, out, (const Cell *)(link + 1), rollout, link->draw, 0);
            next = link->next;
        }
        if (wanted & FIRST && marks & STAGE)
            put(self, out, first_of(self, rollout), rollout, 0, 0);
        int sent = wanted & SENT && self->sent_marks ? self->sent_marks[rollout] & (IN_FIRST | LINKED) : 0;
        if (sent == IN_FIRST) /* as most are */
            put(self, out, first_of(self, rollout), rollout, 0, 0);
        else if (sent)
            *given = copy, put_sent(table, given, rollout), copy = *given;
    }
    *given = copy;
    if (unlocked)
        PyEval_RestoreThread(unlocked);
    return at < 0;
}

/* The first walk. It gives the keys of the runners. */
static PyObject *counted(Rows *self, Output *out, PyObject *numbers, PyObject *parts) {
    Py_ssize_t count = PyBytes_GET_SIZE(numbers) / 4, part_bytes = parts ? PyBytes_GET_SIZE(parts) : 0;
    Keys runners = {0};
    out->runners = &runners;
    if (PyBytes_GET_SIZE(numbers) % 4 == 0 && (!part_bytes || part_bytes == count) &&
        walk(self, out, PyBytes_AS_STRING(numbers), part_bytes ? PyBytes_AS_STRING(parts) : NULL, count))
        return listed(&runners);
    PyMem_RawFree(runners.slots);
    return PyErr_Format(PyExc_ValueError, "these are not rollouts of this table");
}

static PyObject *runners_of(Rows *self, PyObject *arguments) {
    PyObject *numbers;
    Output out = {0};
    return PyArg_ParseTuple(arguments, "Sp", &numbers, &out.is_settled) ? counted(self, &out, numbers, NULL) : NULL;
}

static PyObject *gather(Rows *self, PyObject *arguments) {
    PyObject *numbers, *parts;
    Output out = {0};
    if (!PyArg_ParseTuple(arguments, "SSip|p", &numbers, &parts, &out.with_text, &out.with_ages, &out.is_settled))
        return NULL;
    if (self->is_frozen && out.with_ages)
        return refuse_frozen();
    PyObject *runners = counted(self, &out, numbers, parts), *result = NULL;
    PyObject *rows = runners ? PyBytes_FromStringAndSize(NULL, out.count * sizeof(Row)) : NULL;
    PyObject *scores = rows ? PyBytes_FromStringAndSize(NULL, out.count * score_bytes(self)) : NULL;
    PyObject *text = scores ? PyBytes_FromStringAndSize(NULL, out.text_bytes) : NULL;
    if (text) {
        out.rows = PyBytes_AS_STRING(rows), out.scores = PyBytes_AS_STRING(scores), out.text = PyBytes_AS_STRING(text);
        walk(self, &out, PyBytes_AS_STRING(numbers), PyBytes_GET_SIZE(parts) ? PyBytes_AS_STRING(parts) : NULL, PyBytes_GET_SIZE(numbers) / 4);
        result = PyTuple_Pack(4, rows, scores, text, runners);
    }
    Py_XDECREF(runners);
    Py_XDECREF(rows);
    Py_XDECREF(scores);
    Py_XDECREF(text);
    return result;
}

/* Reading */

static PyObject *leaves(PyObject *module, PyObject *arguments) {
    const char *data, *scores, *text;
    Py_ssize_t sizes[3], metrics;
    if (!PyArg_ParseTuple(arguments, "y#y#y#n", &data, sizes, &scores, sizes + 1, &text, sizes + 2, &metrics))
        return NULL;
    const Row *rows = (const Row *)data;
    size_t count = sizes[0] / sizeof *rows, runs = 0, text_bytes = 0;
    for (size_t at = 0; at < count; at++)
        runs += !at || rows[at].rollout / BLOCK != rows[at - 1].rollout / BLOCK, text_bytes += rows[at].uri_bytes + rows[at].trace_bytes;
    if (sizes[0] % sizeof *rows || metrics < 1 || metrics > MAX_METRICS || (size_t)sizes[1] != 8 * count * metrics || (size_t)sizes[2] != text_bytes)
        return PyErr_Format(PyExc_ValueError, "the columns of these draws do not fit each other");
    PyObject *found = PyBytes_FromStringAndSize(NULL, runs * 24);
    if (!found)
        return NULL;
    PyThreadState *unlocked = count > MAX_LOCKED_ROWS ? PyEval_SaveThread() : NULL;
    for (size_t at = 0, run = 0; at < count && run < runs; run++) {
        uint64_t leaf[3] = {rows[at].rollout / BLOCK};
        for (; at < count && rows[at].rollout / BLOCK == leaf[0]; at++) {
            size_t size = (size_t)rows[at].uri_bytes + rows[at].trace_bytes;
            leaf[1] += hash_with(rows + at, scores, 8 * metrics, text), leaf[2] += sizeof *rows + 8 * metrics + size;
            scores += 8 * metrics, text += size;
        }
        memcpy(PyBytes_AS_STRING(found) + 24 * run, leaf, 24);
    }
    if (unlocked)
        PyEval_RestoreThread(unlocked);
    return found;
}

static PyObject *bytes_of(const Rows *self, const void *data, size_t size) {
    return PyBytes_FromStringAndSize(self->count ? data : "", self->count ? size : 0);
}

static PyObject *marks_with(Rows *self, int is_leading) {
    PyObject *found = bytes_of(self, NULL, self->rollouts);
    if (!found || !self->count)
        return found;
    const uint8_t *restrict marks = self->marks;
    uint8_t *restrict out = (uint8_t *)PyBytes_AS_STRING(found);
    for (Py_ssize_t at = 0, end = self->rollouts; at < end; at++) {
        const uint8_t own = marks[at], later = own & LEADS_OPEN ? GRANTED : own & LEADS_SHORT ? SCORED | SHORT : SCORED;
        out[at] = !is_leading ? own & ~LEADS : own & LEADS ? later : own & ~HAS_LATER;
    }
    return found;
}

static PyObject *get_marks(Rows *self, PyObject *none) { return marks_with(self, 0); }
static PyObject *leading_marks(Rows *self, PyObject *none) { return marks_with(self, 1); }

typedef struct {
    const char *keys; /* uint64, ascending */
    size_t count;
    uint8_t may_have[4096]; /* by a key's last bits */
} Sought;

static int has_key(const Sought *set, uint64_t key) {
    size_t low = 0, high = set->may_have[key % sizeof set->may_have] ? set->count : 0;
    while (low < high) {
        uint64_t middle;
        memcpy(&middle, set->keys + 8 * ((low + high) / 2), 8);
        if (middle == key)
            return 1;
        middle < key ? (low = (low + high) / 2 + 1) : (high = (low + high) / 2);
    }
    return 0;
}

static int has_key_in_list(const Rows *self, const Sought *set, uint32_t next) {
    for (; next; next = link_at(self, next)->next)
        if (has_key(set, ((const Cell *)(link_at(self, next) + 1))->runner))
            return 1;
    return 0;
}

static PyObject *run_by(Rows *self, PyObject *arguments) {
    Sought set = {0};
    Py_ssize_t size;
    if (!PyArg_ParseTuple(arguments, "y#", &set.keys, &size))
        return NULL;
    if (size % 8)
        return PyErr_Format(PyExc_ValueError, "the keys must be uint64");
    for (uint64_t key; set.count < (size_t)size / 8; set.count++) {
        memcpy(&key, set.keys + 8 * set.count, 8);
        set.may_have[key % sizeof set.may_have] = 1;
    }
    PyObject *found = PyBytes_FromStringAndSize(NULL, self->rollouts);
    if (found)
        memset(PyBytes_AS_STRING(found), 0, self->rollouts);
    for (Py_ssize_t rollout = 0; found && self->count && size && rollout < self->rollouts; rollout++) {
        int marks = self->marks[rollout], sent = self->sent ? self->sent_marks[rollout] : 0;
        PyBytes_AS_STRING(found)[rollout] =
            ((marks & STAGE || sent & IN_FIRST) && has_key(&set, first_of(self, rollout)->runner)) ||
            (marks & HAS_LATER && has_key_in_list(self, &set, self->latest[rollout])) ||
            (sent & LINKED && has_key_in_list(self, &set, self->sent_links[rollout]));
    }
    return found;
}

static PyObject *with_causes(Rows *self, PyObject *arguments) {
    unsigned long long causes;
    if (!PyArg_ParseTuple(arguments, "K", &causes))
        return NULL;
    PyObject *found = PyBytes_FromStringAndSize(NULL, self->count && self->causes & causes ? self->rollouts : 0);
    for (Py_ssize_t rollout = 0; found && rollout < PyBytes_GET_SIZE(found); rollout++) {
        int marks = self->marks[rollout], has = marks & STAGE && causes >> first_of(self, rollout)->cause & 1;
        for (uint32_t at = marks & HAS_LATER ? self->latest[rollout] : 0; at; at = link_at(self, at)->next)
            has |= causes >> ((const Cell *)(link_at(self, at) + 1))->cause & 1;
        PyBytes_AS_STRING(found)[rollout] = has;
    }
    return found;
}

static PyObject *get_sent_marks(Rows *self, PyObject *none) {
    return PyBytes_FromStringAndSize(self->sent ? (char *)self->sent_marks : "", self->sent ? self->rollouts : 0);
}
static PyObject *get_sums(Rows *self, PyObject *none) { return bytes_of(self, self->sums, 8 * blocks(self)); }
static PyObject *get_sizes(Rows *self, PyObject *none) { return bytes_of(self, self->sizes, 8 * blocks(self)); }
static PyObject *get_size_bytes(Rows *self, void *none) { return PyLong_FromLongLong(size_bytes(self)); }
static PyObject *get_heap_bytes(Rows *self, void *none) { return PyLong_FromSize_t(self->later.used + self->text.used); }

static PyObject *clear(Rows *self, PyObject *none) {
    if (self->is_frozen)
        return refuse_frozen();
    release(self);
    self->changes++;
    Py_RETURN_NONE;
}

static PyObject *make(PyTypeObject *type, PyObject *arguments, PyObject *keywords) {
    Py_ssize_t rollouts, size;
    const char *ranges;
    if (!PyArg_ParseTuple(arguments, "ny#", &rollouts, &ranges, &size))
        return NULL;
    if (rollouts < 0 || rollouts > UINT32_MAX || !size || size % 16 || size / 16 > MAX_METRICS)
        return PyErr_Format(PyExc_ValueError, "a table needs its number of rollouts, and a range for each metric");
    Rows *self = (Rows *)type->tp_alloc(type, 0);
    if (self && !(self->ranges = PyMem_RawMalloc(size))) {
        Py_DECREF(self);
        return PyErr_NoMemory();
    }
    if (self)
        self->rollouts = rollouts, self->metrics = size / 16, memcpy(self->ranges, ranges, size);
    return (PyObject *)self;
}

static void destroy(Rows *self) {
    release(self);
    PyMem_RawFree(self->ranges);
    Py_TYPE(self)->tp_free(self);
}

static PyTypeObject RowsType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "clippool.protocol.reports.draws._rows.Rows",
    .tp_basicsize = sizeof(Rows),
    .tp_flags = Py_TPFLAGS_DEFAULT,
    .tp_new = make,
    .tp_dealloc = (destructor)destroy,
    .tp_methods = (PyMethodDef[]){{"merge", (PyCFunction)merge_copy, METH_VARARGS},
                                  {"gather", (PyCFunction)gather, METH_VARARGS},
                                  {"runners_of", (PyCFunction)runners_of, METH_VARARGS},
                                  {"run_by", (PyCFunction)run_by, METH_VARARGS},
                                  {"frozen", (PyCFunction)frozen, METH_NOARGS},
                                  {"leading_marks", (PyCFunction)leading_marks, METH_NOARGS},
                                  {"marks", (PyCFunction)get_marks, METH_NOARGS},
                                  {"sent_marks", (PyCFunction)get_sent_marks, METH_NOARGS},
                                  {"forget", (PyCFunction)forget, METH_VARARGS},
                                  {"forget_ages", (PyCFunction)forget_ages, METH_NOARGS},
                                  {"with_causes", (PyCFunction)with_causes, METH_VARARGS},
                                  {"sums", (PyCFunction)get_sums, METH_NOARGS},
                                  {"sizes", (PyCFunction)get_sizes, METH_NOARGS},
                                  {"clear", (PyCFunction)clear, METH_NOARGS},
                                  {NULL}},
    .tp_members = (PyMemberDef[]){{"count", T_PYSSIZET, offsetof(Rows, count), READONLY},
                                  {"sent", T_PYSSIZET, offsetof(Rows, sent), READONLY},
                                  {"open", T_PYSSIZET, offsetof(Rows, open), READONLY},
                                  {"changes", T_PYSSIZET, offsetof(Rows, changes), READONLY},
                                  {"ends", T_PYSSIZET, offsetof(Rows, ends), READONLY},
                                  {"checksum", T_ULONGLONG, offsetof(Rows, checksum), READONLY},
                                  {"drawn_checksum", T_ULONGLONG, offsetof(Rows, drawn_checksum), READONLY},
                                  {"top_epoch", T_UINT, offsetof(Rows, top_epoch), READONLY},
                                  {NULL}},
    .tp_getset = (PyGetSetDef[]){{"size_bytes", (getter)get_size_bytes}, {"heap_bytes", (getter)get_heap_bytes}, {NULL}},
};

static PyMethodDef methods[] = {{"place", place, METH_VARARGS, NULL}, {"leaves", leaves, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_rows", NULL, 0, methods};

PyMODINIT_FUNC PyInit__rows(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && (PyModule_AddType(module, &RowsType) || PyModule_AddIntMacro(module, BLOCK)))
        Py_CLEAR(module);
    return module;
}
