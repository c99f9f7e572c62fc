/* The estimator's passes over workers. `_by_worker.pyi` gives each one's formula. */

#include "_kernel.h"

#define MIN_INDEX_BITS 24

/* With None for the workers, each report is its own. The reports' arrays must have been taken already. */
static Workers workers_or_none(Call *c) {
    if (!is_none(c)) return workers(c);
    c->length[WORKERS] = c->length[REPORTS];
    return (Workers){NULL, NULL};
}

static inline Py_ssize_t source(Workers by, Py_ssize_t report) { return by.of_report ? by.of_report[report] : report; }

/* Grouping */

KERNEL(tag_keys) {
    const uint64_t *keys = array(c, REPORTS, HASH);
    uint64_t *tagged = new_array(c, REPORTS, HASH);
    START;
    uint64_t mask = index_mask(c, MIN_INDEX_BITS);
    EACH(i, REPORTS) tagged[i] = (keys[i] & ~mask) | i;
}

KERNEL(number_workers) {
    const uint64_t *tagged = array(c, REPORTS, HASH);
    Py_ssize_t *of_report = new_array(c, REPORTS, INDEX);
    double *sent = new_floats(c, REPORTS);
    START;
    uint64_t mask = index_mask(c, MIN_INDEX_BITS), previous = 0;
    Py_ssize_t count = 0, run = 0;
    EACH(i, REPORTS) {
        uint64_t key = tagged[i] & ~mask, report = tagged[i] & mask;
        REQUIRE(report < (uint64_t)c->length[REPORTS], "an index is out of range");
        Py_ssize_t is_first = (key != previous) | (key == 0);
        count += is_first, run = (run & (is_first - 1)) + 1, previous = key;
        of_report[report] = count - 1, sent[count - 1] = run;
    }
    Py_ssize_t with_several = 0;
    double shared = 0, busiest = 0, second = 0;
    for (Py_ssize_t w = 0; w < count; w++) {
        double reports = sent[w] * (sent[w] > 1);
        with_several += sent[w] > 1, shared += reports;
        second = max(second, min(reports, busiest)), busiest = max(reports, busiest);
    }
    give_count(c, count), give_count(c, with_several), give(c, shared - busiest - second);
}

KERNEL(totals) {
    Workers by = workers(c);
    const double *values = floats(c, REPORTS);
    double *totals = new_floats(c, WORKERS);
    START;
    clear(c, totals, WORKERS);
    EACH(i, REPORTS) totals[by.of_report[i]] += values[i];
}

KERNEL(largest_chosen) {
    const double *values = floats(c, REPORTS);
    Masks chosen = masks(c, REPORTS);
    Workers by = workers_or_none(c);
    Masks may_vote = is_none(c) ? (Masks){{NULL}} : masks(c, WORKERS);
    Rows votes = new_rows(c, WORKERS);
    START;
    EACH_SIDE(s) {
        double *vote = votes.at[s];
        if (s != LO && chosen.at[s] == chosen.at[s - 1]) {
            memcpy(vote, votes.at[s - 1], c->length[WORKERS] * sizeof(double));
            continue;
        }
        clear(c, vote, WORKERS);
        EACH(i, REPORTS) vote[source(by, i)] = max(values[i] * chosen.at[s][i], vote[source(by, i)]);
    }
    EACH_SIDE(s) if (may_vote.at[s]) EACH(w, WORKERS) votes.at[s][w] *= may_vote.at[s][w];
}

KERNEL(largest_up_to) {
    const double *values = floats(c, REPORTS);
    Span limit = span(c);
    Workers by = workers_or_none(c);
    Rows largest = new_rows(c, WORKERS);
    bool *has_any = scratch(c, WORKERS, FLAG);
    START;
    EACH_SIDE(s) clear(c, largest.at[s], WORKERS);
    memset(has_any, 0, c->length[WORKERS]);
    EACH(i, REPORTS) {
        Py_ssize_t w = source(by, i);
        double value = values[i];
        has_any[w] |= value > 0;
        EACH_SIDE(s) if (value <= limit.at[s]) largest.at[s][w] = max(value, largest.at[s][w]);
    }
    Py_ssize_t count = 0;
    EACH(w, WORKERS) count += has_any[w];
    give_count(c, count);
}

/* Step 2 */

KERNEL(count_near) {
    Workers by = workers(c);
    const double *strays = floats(c, REPORTS);
    Span limit = span(c), benefit = span(c);
    Rows near = new_rows(c, WORKERS);
    double *nearest = new_floats(c, WORKERS);
    Masks may_vote = new_masks(c, WORKERS);
    START;
    EACH_SIDE(s) clear(c, near.at[s], WORKERS);
    EACH(w, WORKERS) nearest[w] = INFINITY;
    EACH(i, REPORTS) {
        static const double ZERO_OR_ONE[] = {0, 1}; /* a branch here would often be mispredicted */
        Py_ssize_t w = by.of_report[i];
        double stray = strays[i];
        nearest[w] = min(stray, nearest[w]);
        EACH_SIDE(s) near.at[s][w] += ZERO_OR_ONE[stray <= limit.at[s]];
    }
    EACH_SIDE(s) {
        Py_ssize_t all_far = 0;
        EACH(w, WORKERS) {
            bool several = by.sent[w] > 1;
            may_vote.at[s][w] = several & (near.at[s][w] + benefit.at[s] >= by.sent[w] / 2);
            all_far += several & (near.at[HI - s][w] == 0);
        }
        give_count(c, all_far);
    }
}

/* Step 3 */

KERNEL(fade_nearest) {
    const double *sent = floats(c, WORKERS), *nearest = floats(c, WORKERS);
    double slack = number(c);
    Span levels[3];
    for (int kind = 0; kind < 3; kind++) levels[kind] = span(c);
    double end = number(c);
    Span pass = span(c);
    Rows trusted = new_rows(c, WORKERS);
    START;
    EACH_SIDE(s) {
        Py_ssize_t failing = 0;
        EACH(w, WORKERS) {
            double level = levels[(sent[w] > 1) + (sent[w] > 2)].at[s];
            trusted.at[s][w] = fade(nearest[w] + slack * WORST_FIRST[s], level, end);
            failing += trusted.at[s][w] < pass.at[s];
        }
        give_count(c, failing);
    }
}

KERNEL(clip_pulls) {
    Workers by = workers(c);
    const double *sizes = floats(c, REPORTS), *offsets = floats(c, REPORTS);
    Span limit = span(c);
    double slack = number(c), *pulls = new_floats(c, REPORTS);
    double *sums = new_floats(c, WORKERS), *plays = new_floats(c, WORKERS);
    double *highest = new_floats(c, WORKERS), *lowest = new_floats(c, WORKERS);
    double *play_squares = scratch(c, REPORTS, FLOAT);
    START;
    clear(c, sums, WORKERS), clear(c, plays, WORKERS), clear(c, highest, WORKERS), clear(c, lowest, WORKERS);
    double most_play = limit.at[HI] - limit.at[LO] + 2 * slack, widest = 0;
    Py_ssize_t far = 0;
    EACH(i, REPORTS) {
        Py_ssize_t w = by.of_report[i];
        double pull = sizes[i] * offsets[i];
        if (fabs(pull) > limit.at[LO] - slack) {
            double play = min(fabs(pull) + (slack - limit.at[LO]), most_play);
            plays[w] += play, play_squares[far++] = square(play);
            pull = copysign(min(fabs(pull), limit.at[MID]), pull);
        }
        pulls[i] = pull, sums[w] += pull, highest[w] = max(pull, highest[w]), lowest[w] = max(-pull, lowest[w]);
    }
    EACH(w, WORKERS) widest = max(highest[w] + lowest[w], widest);
    give(c, widest), give(c, sum(play_squares, far));
}

KERNEL(squares_within) {
    Workers by = workers(c);
    const double *values = floats(c, REPORTS), *sums = floats(c, WORKERS);
    double *means = scratch(c, WORKERS, FLOAT), *squares = scratch(c, REPORTS, FLOAT);
    START;
    EACH(w, WORKERS) means[w] = sums[w] / by.sent[w];
    EACH(i, REPORTS) squares[i] = square(values[i] - means[by.of_report[i]]);
    give_sum(c, squares, REPORTS);
}

KERNEL(mean_offsets) {
    const double *sums = floats(c, WORKERS), *plays = floats(c, WORKERS), *sizes = floats(c, WORKERS);
    Rows means = new_rows(c, WORKERS);
    START;
    EACH_SIDE(s) EACH(w, WORKERS) means.at[s][w] = (sums[w] - plays[w] * WORST_FIRST[s]) / sizes[w];
}

KERNEL(excesses) {
    const double *sent = floats(c, WORKERS), *sums = floats(c, WORKERS), *sizes = floats(c, WORKERS);
    const double *highest = floats(c, WORKERS), *lowest = floats(c, WORKERS), *plays = floats(c, WORKERS);
    Span upper = span(c), lower = span(c);
    double slack = number(c);
    Rows excess = new_rows(c, WORKERS), leans = new_rows(c, WORKERS);
    START;
    EACH(w, WORKERS) {
        double root = sqrt(max(sent[w] - 1, 1));
        EACH_SIDE(s) {
            double above = sums[w] - highest[w] - upper.at[s] * sizes[w];
            double below = lower.at[HI - s] * sizes[w] - (sums[w] + lowest[w]);
            excess.at[s][w] = max(above, below) + (plays[w] + slack) * WORST_FIRST[s];
            leans.at[HI - s][w] = excess.at[s][w] / root;
        }
    }
}

typedef struct { Span step, room, floor; } Allowance;

static inline double allowed(const Allowance *a, int s, double others) {
    return max(a->step.at[s] * sqrt(max(others, 1)) + a->room.at[s], a->floor.at[s]);
}

KERNEL(fade_excesses) {
    Rows excess = rows(c, WORKERS);
    const double *sent = floats(c, WORKERS), *sizes = floats(c, WORKERS);
    const double *highest = floats(c, WORKERS), *lowest = floats(c, WORKERS), *plays = floats(c, WORKERS);
    double per_size = number(c), most_per_size = number(c), cap = number(c);
    Allowance a;
    a.step = span(c), a.room = span(c), a.floor = span(c);
    double own_slack = number(c), new_pull = number(c), end = number(c);
    Rows trusted = new_rows(c, WORKERS);
    double *least = new_floats(c, WORKERS), *most = new_floats(c, WORKERS);
    START;
    EACH(w, WORKERS) {
        double limits[] = {
            allowed(&a, LO, sent[w] - 1),
            allowed(&a, MID, max(sent[w] - 1, sizes[w] * per_size - 1)),
            allowed(&a, HI, max(sent[w], (sizes[w] + cap) * most_per_size - 1)),
        };
        EACH_SIDE(s) trusted.at[s][w] = fade(excess.at[s][w], limits[s], end);
        double own = highest[w] + lowest[w] + plays[w] + own_slack;
        least[w] = fade(excess.at[LO][w] + own, allowed(&a, LO, sent[w] - 2), end);
        most[w] = fade(excess.at[HI][w] - own - new_pull, limits[HI], end);
    }
}

KERNEL(lesser_trust) {
    Rows far = rows(c, WORKERS), lean = rows(c, WORKERS);
    const double *least_lean = floats(c, WORKERS), *most_lean = floats(c, WORKERS), *near = floats(c, WORKERS);
    double floor = number(c);
    Rows level = new_rows(c, WORKERS);
    double *losing = new_floats(c, WORKERS), *gaining = new_floats(c, WORKERS), *most = new_floats(c, WORKERS);
    START;
    EACH_SIDE(s) EACH(w, WORKERS) level.at[s][w] = max(min(far.at[s][w], lean.at[s][w]), floor);
    EACH(w, WORKERS) losing[w] = near[w] >= 2 ? least_lean[w] : 0;
    EACH(w, WORKERS) gaining[w] = near[w] >= 1 ? least_lean[w] : 0;
    EACH(w, WORKERS) most[w] = max(most_lean[w], floor);
}

KERNEL(times_trust) {
    Workers by = workers(c);
    Rows terms = rows(c, REPORTS), level = rows(c, WORKERS), trusted = new_rows(c, REPORTS);
    START;
    EACH_SIDE(s) EACH(i, REPORTS) trusted.at[s][i] = terms.at[s][i] * level.at[s][by.of_report[i]];
}

/* The weighted mean */

KERNEL(touched_pulls) {
    Workers by = workers(c);
    const double *residuals = floats(c, REPORTS), *weights = floats(c, REPORTS);
    Rows level = rows(c, WORKERS);
    const double *losing = floats(c, WORKERS), *gaining = floats(c, WORKERS), *most = floats(c, WORKERS);
    double gone_down = number(c), gone_up = number(c), heaviest = -INFINITY;
    double *up = scratch(c, WORKERS, FLOAT), *down = scratch(c, WORKERS, FLOAT), *weight = scratch(c, WORKERS, FLOAT);
    START;
    clear(c, up, WORKERS), clear(c, down, WORKERS), clear(c, weight, WORKERS);
    EACH(i, REPORTS) {
        Py_ssize_t w = by.of_report[i];
        double pull = weights[i] * residuals[i], upward = (pull + fabs(pull)) / 2;
        up[w] += upward, down[w] += upward - pull, weight[w] += weights[i];
    }
    for (int falls = 0; falls < 2; falls++) {
        const double *helping = falls ? down : up, *opposing = falls ? up : down;
        double gone = falls ? gone_up : gone_down, by_loser = -INFINITY, by_gainer = -INFINITY;
        EACH(w, WORKERS) {
            double least = level.at[LO][w], helped = (most[w] - level.at[HI][w]) * helping[w];
            double not_yet_counted = losing[w] / least; /* the lost report's share beyond its worker's loss */
            by_loser = max(helped + (least - losing[w]) * opposing[w] + not_yet_counted * gone, by_loser);
            by_gainer = max(helped + (least - gaining[w]) * opposing[w], by_gainer);
        }
        give(c, by_loser + by_gainer);
    }
    EACH(w, WORKERS) heaviest = max((level.at[LO][w] - losing[w]) * weight[w], heaviest);
    give(c, heaviest);
}

/* Verdicts */

KERNEL(sent_by_at_most) {
    Workers by = workers(c);
    const double *values = floats(c, WORKERS);
    double limit = number(c);
    bool *set = new_set(c);
    START;
    EACH(i, REPORTS) set[i] = values[by.of_report[i]] <= limit;
}

KERNEL(sent_by_wholly) {
    Workers by = workers(c);
    const Py_ssize_t *chosen = members(c, false);
    double *counts = scratch(c, WORKERS, FLOAT);
    bool *set = new_set(c);
    START;
    Py_ssize_t senders = 0;
    clear(c, counts, WORKERS), memset(set, 0, c->length[REPORTS]);
    EACH(i, MEMBERS) counts[by.of_report[chosen[i]]]++;
    EACH(w, WORKERS) senders += (counts[w] > 1) & (counts[w] == by.sent[w]);
    EACH(i, MEMBERS) {
        Py_ssize_t w = by.of_report[chosen[i]];
        set[chosen[i]] = counts[w] > 1 && counts[w] == by.sent[w];
    }
    give_count(c, senders);
}

KERNEL(sent_in_runs) {
    Workers by = workers(c);
    const Py_ssize_t *chosen = members(c, false), *places = array(c, REPORTS, INDEX);
    double per_run = number(c), *runs = scratch(c, WORKERS, FLOAT);
    Py_ssize_t *sender_at = scratch(c, REPORTS, INDEX), *last_run = scratch(c, WORKERS, INDEX), run = 0;
    bool *set = new_set(c);
    START;
    EACH(place, REPORTS) sender_at[place] = -1;
    EACH(w, WORKERS) runs[w] = 0, last_run[w] = -1;
    EACH(i, MEMBERS) {
        REQUIRE((size_t)places[chosen[i]] < (size_t)c->length[REPORTS], "an index is out of range");
        sender_at[places[chosen[i]]] = by.of_report[chosen[i]];
    }
    EACH(place, REPORTS) {
        Py_ssize_t w = sender_at[place];
        if (w < 0) run++;
        else runs[w] += last_run[w] != run, last_run[w] = run;
    }
    EACH(i, REPORTS) set[i] = per_run * runs[by.of_report[i]] <= by.sent[by.of_report[i]];
}

static PyMethodDef methods[] = {
    METHOD(tag_keys), METHOD(number_workers), METHOD(totals), METHOD(largest_chosen), METHOD(largest_up_to),
    METHOD(count_near), METHOD(fade_nearest), METHOD(clip_pulls), METHOD(squares_within), METHOD(mean_offsets),
    METHOD(excesses), METHOD(fade_excesses), METHOD(lesser_trust), METHOD(times_trust), METHOD(touched_pulls),
    METHOD(sent_by_at_most), METHOD(sent_by_wholly), METHOD(sent_in_runs), {NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_by_worker", NULL, 0, methods};

PyMODINIT_FUNC PyInit__by_worker(void) { return module_of(&definition); }
