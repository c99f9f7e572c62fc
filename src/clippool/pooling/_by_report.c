/* The estimator's passes over reports. `_by_report.pyi` gives each one's formula. */

#include "_kernel.h"

#define MIXER 0x9E3779B97F4A7C15u

static inline uint64_t mix(uint64_t hash, uint64_t bits) { return hash ^= bits, (hash ^ hash >> 32) * MIXER; }

KERNEL(hashes) {
    Column x = column(c, 8), p = column(c, 8), n = column(c, 8), keys = column(c, 8);
    uint64_t *hashes = new_array(c, REPORTS, HASH);
    START;
    uint64_t mask = index_mask(c, 0);
    EACH(i, REPORTS) {
        uint64_t hash = mix(AT(uint64_t, keys, i) * MIXER, AT(uint64_t, x, i));
        hashes[i] = (mix(mix(hash, AT(uint64_t, p, i)), AT(uint64_t, n, i)) & ~mask) | i;
    }
}

KERNEL(arrange) {
    const uint64_t *hashes = array(c, REPORTS, HASH);
    Column x = column(c, 8), p = column(c, 8), n = column(c, 8), keys = column(c, 8);
    double max_n = number(c);
    Py_ssize_t *places = new_array(c, REPORTS, INDEX);
    double *new_x = new_floats(c, REPORTS), *new_p = new_floats(c, REPORTS), *new_n = new_floats(c, REPORTS);
    uint64_t *new_keys = new_array(c, REPORTS, HASH);
    START;
    uint64_t mask = index_mask(c, 0), named = 0;
    EACH(i, REPORTS) places[i] = hashes[i] & mask, named |= AT(uint64_t, keys, i);
    check_indexes(c, places, REPORTS);
    if (c->failed) return;
    EACH(i, REPORTS) {
        Py_ssize_t at = places[i];
        new_x[i] = AT(double, x, at) + 0.0, new_p[i] = AT(double, p, at), new_n[i] = min(AT(double, n, at), max_n);
        new_keys[i] = named ? AT(uint64_t, keys, at) : 0;
    }
    give_count(c, named != 0);
}

KERNEL(plain_terms) {
    Column x = column(c, 8), n = column(c, 8);
    double *terms = new_floats(c, REPORTS), *shares = new_floats(c, REPORTS), largest = 0;
    START;
    EACH(i, REPORTS) largest = max(AT(double, n, i), largest);
    EACH(i, REPORTS) shares[i] = AT(double, n, i) / largest, terms[i] = shares[i] * AT(double, x, i);
}

KERNEL(scaled) {
    const double *values = floats(c, REPORTS);
    double factor = number(c), *products = new_floats(c, REPORTS);
    START;
    EACH(i, REPORTS) products[i] = values[i] * factor;
}

KERNEL(total) {
    const double *terms = floats(c, REPORTS);
    START;
    give_sum(c, terms, REPORTS);
}

KERNEL(fade_one) {
    double value = number(c), from = number(c), end = number(c);
    START;
    give(c, fade(value, from, end));
}

KERNEL(fade_each) {
    const double *values = floats(c, REPORTS);
    double from = number(c), end = number(c), *shares = new_floats(c, REPORTS);
    START;
    EACH(i, REPORTS) shares[i] = fade(values[i], from, end);
}

/* Step 1 */

KERNEL(measure_pulls) {
    const double *x = floats(c, REPORTS), *n = floats(c, REPORTS);
    double cap = number(c), centre = number(c), smallest = INFINITY, largest = 0;
    double *sizes = new_floats(c, REPORTS), *offsets = new_floats(c, REPORTS), *pulls = new_floats(c, REPORTS);
    START;
    EACH(i, REPORTS) {
        double size = min(n[i], cap), offset = x[i] - centre;
        sizes[i] = size, offsets[i] = offset, pulls[i] = size * fabs(offset);
        smallest = min(size, smallest), largest = max(size, largest);
    }
    give(c, smallest), give(c, largest);
}

KERNEL(measure_claims) {
    const double *x = floats(c, REPORTS), *p = floats(c, REPORTS), *n = floats(c, REPORTS);
    const double *sizes = floats(c, REPORTS);
    double max_precision = number(c), min_precision = 1 / max_precision, max_errors = 1 / number(c);
    double *errors = new_floats(c, REPORTS), *claims = new_floats(c, REPORTS);
    START;
    Py_ssize_t count = 0;
    EACH(i, REPORTS) {
        double precision = min(max(p[i], min_precision), max_precision), root = sqrt(precision);
        int has_spread = (precision < max_precision) & (root * fabs(x[i]) < max_errors);
        errors[i] = sizes[i] / root * has_spread, claims[i] = precision / n[i] * has_spread;
        count += has_spread;
    }
    give_count(c, count);
}

KERNEL(within_errors) {
    const double *pulls = floats(c, REPORTS);
    double slack = number(c);
    const double *errors = floats(c, REPORTS);
    double how_many = number(c);
    Masks within = new_masks(c, REPORTS);
    START;
    EACH(i, REPORTS) {
        double pull = pulls[i], limit = how_many * errors[i];
        EACH_SIDE(s) within.at[s][i] = pull <= limit + (s - 1) * slack;
    }
}

/* Step 2 */

KERNEL(credible) {
    Masks explained = masks(c, REPORTS);
    const double *pulls = floats(c, REPORTS);
    Span reach = span(c);
    const double *claims = floats(c, REPORTS);
    Span absurd = span(c);
    Masks credible = new_masks(c, REPORTS);
    START;
    EACH_SIDE(s) EACH(i, REPORTS)
        credible.at[s][i] = explained.at[s][i] | ((claims[i] <= absurd.at[s]) & (pulls[i] <= reach.at[s]));
}

KERNEL(keep_shares) {
    const double *pulls = floats(c, REPORTS);
    double slack = number(c);
    Span limit = span(c);
    double end = number(c);
    const double *claims = floats(c, REPORTS);
    Span absurd = span(c), strict_limit = span(c);
    const double *errors = floats(c, REPORTS);
    double strict_errors = number(c), strict_end = number(c);
    const double *sizes = floats(c, REPORTS);
    Rows keep = new_rows(c, REPORTS), weights = new_rows(c, REPORTS);
    START;
    EACH_SIDE(s) EACH(i, REPORTS) keep.at[s][i] = 1, weights.at[s][i] = sizes[i];
    EACH(i, REPORTS) if (pulls[i] > limit.at[LO] - slack || claims[i] > absurd.at[LO]) EACH_SIDE(s) {
        double pull = pulls[i] + slack * WORST_FIRST[s], share = fade(pull, limit.at[s], end);
        if (claims[i] > absurd.at[s])
            share = min(share, fade(pull, max(strict_limit.at[s], strict_errors * errors[i]), strict_end));
        keep.at[s][i] = share, weights.at[s][i] = sizes[i] * share;
    }
}

/* The weighted mean */

KERNEL(weighted_sum) {
    const double *weights = floats(c, REPORTS), *values = floats(c, REPORTS);
    double *terms = scratch(c, REPORTS, FLOAT);
    START;
    EACH(i, REPORTS) terms[i] = weights[i] * values[i];
    give_sum(c, terms, REPORTS);
}

KERNEL(worst_pulls) {
    const double *offsets = floats(c, REPORTS);
    double mean = number(c);
    const double *light = floats(c, REPORTS), *heavy = floats(c, REPORTS);
    double *residuals = new_floats(c, REPORTS), *up = scratch(c, REPORTS, FLOAT), *down = scratch(c, REPORTS, FLOAT);
    START;
    double lowest = 0, highest = 0, heaviest = 0;
    EACH(i, REPORTS) {
        double residual = offsets[i] - mean, weight = light[i], least = weight * residual, most = heavy[i] * residual;
        residuals[i] = residual, up[i] = max(least, most), down[i] = min(least, most);
        lowest = min(least, lowest), highest = max(least, highest), heaviest = max(weight, heaviest);
    }
    give_sum(c, up, REPORTS), give_sum(c, down, REPORTS), give(c, highest), give(c, lowest), give(c, heaviest);
}

/* Step 4's screens */

KERNEL(clipped_sums) {
    const double *claims = floats(c, REPORTS);
    double low = number(c), high = number(c), *terms = scratch(c, REPORTS, FLOAT);
    START;
    EACH(i, REPORTS) terms[i] = min(max(claims[i], low), high);
    give_sum(c, terms, REPORTS);
    EACH(i, REPORTS) terms[i] = 1 / terms[i];
    give_sum(c, terms, REPORTS);
}

KERNEL(count_noisy) {
    const double *claims = floats(c, REPORTS);
    Span cut = span(c);
    const double *offsets = floats(c, REPORTS);
    double close = number(c);
    START;
    Py_ssize_t balance = 0, at_cut = 0, at_centre = 0;
    EACH(i, REPORTS) {
        int possibly = (claims[i] > 0) & (claims[i] < cut.at[HI]);
        balance += (possibly & (claims[i] < cut.at[MID])) * ((offsets[i] > 0) - (offsets[i] < 0));
        at_cut += possibly & (claims[i] >= cut.at[LO]);
        at_centre += possibly & (fabs(offsets[i]) < close);
    }
    give_count(c, balance), give_count(c, at_cut), give_count(c, at_centre);
}

/* Step 5 */

KERNEL(scatter_about) {
    const double *x = floats(c, REPORTS);
    double mean = number(c);
    const double *weights = floats(c, REPORTS);
    double *residuals = new_floats(c, REPORTS), *pulls = new_floats(c, REPORTS), *squares = scratch(c, REPORTS, FLOAT);
    START;
    double largest = 0;
    EACH(i, REPORTS) {
        double residual = x[i] - mean, pull = weights[i] * residual;
        residuals[i] = residual, pulls[i] = pull, squares[i] = square(pull), largest = max(square(pull), largest);
    }
    give_sum(c, squares, REPORTS), give(c, largest);
}

KERNEL(claimed_squares) {
    const double *errors = floats(c, REPORTS);
    double limit = number(c);
    const double *weights = floats(c, REPORTS), *sizes = floats(c, REPORTS);
    double *squares = scratch(c, REPORTS, FLOAT);
    START;
    EACH(i, REPORTS) squares[i] = square(min(errors[i], limit) * weights[i] / sizes[i]);
    give_sum(c, squares, REPORTS);
}

/* Sets of reports */

KERNEL(set_of) {
    const bool *mask = array(c, REPORTS, FLAG);
    bool *set = new_set(c);
    START;
    memcpy(set, mask, c->length[REPORTS]);
}

KERNEL(members_of) {
    double count = number(c);
    REQUIRE(count >= 0 && count < 0x1p53, "the count is out of range");
    c->length[REPORTS] = count;
    members(c, true);
    START;
}

KERNEL(above) {
    const double *values = floats(c, REPORTS);
    double limit = number(c);
    bool *set = new_set(c);
    START;
    EACH(i, REPORTS) set[i] = values[i] > limit;
}

KERNEL(between) {
    const double *values = floats(c, REPORTS);
    double low = number(c), high = number(c);
    bool *set = new_set(c);
    START;
    EACH(i, REPORTS) set[i] = (values[i] >= low) & (values[i] <= high);
}

KERNEL(kept_under) {
    const double *weights = floats(c, REPORTS), *sizes = floats(c, REPORTS);
    double share = number(c);
    bool *set = new_set(c);
    START;
    EACH(i, REPORTS) set[i] = weights[i] / sizes[i] < share;
}

KERNEL(shard_ranges) {
    Column shards = column(c, 4);
    const Py_ssize_t *places = array(c, REPORTS, INDEX), *chosen = members(c, false);
    uint64_t *firsts = new_array(c, MEMBERS, HASH), *lasts = new_array(c, MEMBERS, HASH);
    bool *is_chosen = scratch(c, REPORTS, FLAG);
    START;
    Py_ssize_t count = 0, reports = c->length[REPORTS];
    memset(is_chosen, 0, reports);
    EACH(i, MEMBERS) {
        REQUIRE((size_t)places[chosen[i]] < (size_t)reports, "an index is out of range");
        is_chosen[places[chosen[i]]] = true;
    }
    for (const bool *at = is_chosen; (at = memchr(at, true, is_chosen + reports - at)); at++) {
        Py_ssize_t place = at - is_chosen;
        uint64_t shard = shards.size == 4 ? AT(uint32_t, shards, place) : AT(uint64_t, shards, place);
        if (!count || shard != lasts[count - 1] + 1) firsts[count++] = shard;
        lasts[count - 1] = shard;
    }
    give_count(c, count);
}

static PyMethodDef methods[] = {
    METHOD(hashes), METHOD(arrange), METHOD(plain_terms), METHOD(scaled), METHOD(total), METHOD(fade_one),
    METHOD(fade_each), METHOD(measure_pulls), METHOD(measure_claims), METHOD(within_errors), METHOD(credible),
    METHOD(keep_shares), METHOD(weighted_sum), METHOD(worst_pulls), METHOD(clipped_sums), METHOD(count_noisy),
    METHOD(scatter_about), METHOD(claimed_squares), METHOD(set_of), METHOD(members_of), METHOD(above),
    METHOD(between), METHOD(kept_under), METHOD(shard_ranges), {NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_by_report", NULL, 0, methods};

PyMODINIT_FUNC PyInit__by_report(void) { return module_of(&definition); }
