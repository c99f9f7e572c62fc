"""The estimate of `docs/estimator.md`, one report at a time, with no arrays, spans or short cuts.

It takes one metric and assignment="random". The step that looks for suites has tests of its own.
"""

import math
from collections import defaultdict
from dataclasses import dataclass
from statistics import fmean, median


@dataclass(eq=False)
class Report:
    x: float
    precision: float
    n: float
    worker: object
    group: object = None
    size = heft = offset = pull = stray = error = claim = keep = clipped = apart = 0.0
    trust, near = 1.0, False

    @property
    def kept(self):
        return self.keep * self.trust


def nth(values, rank):
    """The largest has rank 1."""
    values = sorted(values, reverse=True)
    return values[rank - 1] if 1 <= rank <= len(values) else 0.0


def quartile(values):
    return nth(values, max(len(values) // 4 + 1, 2))


def middle(values):
    return nth(values, (len(values) + 1) // 2)


def fade(value, start, end):
    return 1.0 if value <= start else 0.0 if value >= end * start else (end - value / start) / (end - 1)


def split(reports, key):
    parts = defaultdict(list)
    for r in reports:
        parts[key(r)].append(r)
    return parts


class Group:
    def __init__(self, job, reports, whole=None):
        self.job, self.all, self.k = job, reports, len(reports)
        self.cells = list(split(reports, lambda r: r.worker).values())
        alone = sum(len(job.of(own)) == 1 for own in self.cells)
        self.judged = len(self.cells) - alone >= 5 and 2 * alone < self.k
        quota = int(1.5 * middle([len(own) for own in self.cells]) + 10 + self.k / 200)
        self.reference_cells = [own[:quota] if len(self.cells) >= 4 else own for own in self.cells]
        self.reference = [r for own in self.reference_cells for r in own]

        self.centre = median(r.x for r in self.reference)
        reach = self.tether(whole) if whole else math.inf
        for r in reports:
            r.size, r.heft, r.offset = min(r.n, job.size_cap), min(r.n, job.cap), r.x - self.centre
            r.stray = math.sqrt(r.heft) * abs(r.offset)
            r.pull = math.sqrt(r.heft) * r.stray
            if r.precision < 1e68 and math.sqrt(r.precision) * abs(r.x) < 1e13:
                r.error, r.claim = r.heft / math.sqrt(r.precision), r.precision / r.n
        self.claims = [r.claim for r in reports if r.claim]
        claimed = middle([r.error / math.sqrt(r.heft) for r in self.reference])
        self.typical_stray = max(quartile([r.stray for r in self.reference]), claimed, 1e-150)
        self.usual_heft = quartile([r.heft for r in self.reference]) or 1
        self.typical_stray = min(self.typical_stray, reach * math.sqrt(self.usual_heft))
        self.typical = self.typical_stray * math.sqrt(self.usual_heft)
        for r in reports:
            r.near = r.stray <= 1.55 * self.typical_stray

    def tether(self, whole):
        """`whole` is the job as one group."""
        xs = [r.x for r in self.all]
        anchor = median([nth(xs, self.k - self.k // 4), whole.centre, nth(xs, self.k // 4 + 1)])
        spread = max(whole.typical, whole.unit / 2 * whole.tied) / whole.usual_heft
        scale = max(abs(anchor - whole.centre), spread)
        distance = {r: min(abs(r.x - anchor) / scale, 10) for r in self.all}
        within = sum((distance[r] - fmean(map(distance.get, own))) ** 2 for own in self.cells for r in own)
        deviation = math.sqrt(max(within / max(self.k - len(self.cells), 1), 1))
        usual = fmean(distance.values())
        for r in self.all:
            r.apart = (distance[r] - usual) / deviation
        reach = 1e4 * max(scale, whole.unit * whole.tied)
        self.centre = median([anchor - reach, self.centre, anchor + reach])
        return reach

    def votes(self, distance):
        sound = [
            own
            for own in self.cells
            if 1 < len(self.job.of(own)) <= 2 * sum(r.near for r in self.job.of(own))
        ]
        return [max(map(distance, own)) for own in sound if self.judged]

    def fence(self):
        job, pulls = self.job, [r.pull for r in self.all]
        noise = job.cap * (1e-13 * abs(self.centre) + 1e-150)
        self.tied = self.typical <= noise
        self.unit = job.ends[1] - job.ends[0] if job.ends else abs(self.centre) or 1
        self.common = nth(pulls, min(3 + self.k // 100, max((self.k + 1) // 2, 2)))
        self.quorum = 3 + int(max(job.liars, 0) * (self.k / job.k) // 2)
        reach = math.inf if self.tied else 1e4 * self.typical

        def explained(r):
            return min(r.pull, 4 * r.error)

        votes, explained_votes, rank = self.votes(lambda r: r.pull), self.votes(explained), self.quorum
        if not self.judged:
            votes, explained_votes, rank = pulls, map(explained, self.all), 3
            reach = reach if job.weighting == "shards" else min(reach, 3 * self.common)
        self.vouched = max(min(nth(votes, rank), reach), nth(explained_votes, 3))
        factor = 2.5 if self.tied or self.usual_heft > 1 else min(max(self.vouched / self.typical, 2.5), 25)
        floor = 4 * self.unit * (self.tied and nth(votes, 7) <= noise)
        self.limit = max(7 * self.typical, factor * self.vouched, floor)
        if self.k <= min(job.k // 2, 200):
            self.limit = max(self.limit, min(2.5 * job.vouched(), 25 * self.limit))

        evident = 0 <= self.centre <= 1 and (job.weighting == "shards" or not self.judged or job.k <= 1000)
        spares = middle(pulls) <= noise
        absurd = 1e5 * quartile(self.claims) if len(self.claims) >= 2 else math.inf
        for r in self.all:
            passes = r.x * r.n
            is_rate = 0 <= r.x <= 1 and abs(passes - round(passes)) <= 0.01 * min(passes, 1)
            r.keep = 1.0 if spares and (job.ends or (evident and is_rate)) else fade(r.pull, self.limit, 2)
            errors = [abs(end - r.x) * math.sqrt(min(r.precision, 1e100)) for end in (0, 1)]
            if r.claim > absurd and not any(0.99 < one <= 100 * math.sqrt(r.n) for one in errors):
                r.keep = min(r.keep, fade(r.pull, 3 * self.typical, 1.3))

    def far_level(self, sent):
        votes, typical = self.votes(lambda r: r.stray), self.typical_stray
        if not self.judged or (sent == 1 and self.job.liars <= 0):
            return math.inf
        if sent > 2:
            return max(nth(votes, 3 + self.k // 25), 1.55 * typical)
        pair = max(nth(votes, 3 + self.k // 200), 1.55 * typical)
        return pair if sent == 2 else max(1.2 * nth(votes, self.quorum), 2.5 * typical, pair)

    def measure_lean(self):
        clip = max(3 * self.typical, self.common)
        for r in self.all:
            r.clipped = math.copysign(min(r.pull, clip), r.offset)

        def rate(reports):
            return sum(r.clipped for r in reports) / sum(r.heft for r in reports)

        self.rates = sorted([rate(self.reference), middle(list(map(rate, self.cells)))])
        within = sum(
            (r.clipped - sum(o.clipped for o in own) / len(own)) ** 2
            for own in self.reference_cells
            for r in own
        )
        overall = sum(r.clipped**2 for r in self.reference) / len(self.reference)
        deviation = math.sqrt((within + 10 * overall) / (len(self.reference) - len(self.cells) + 10))
        self.scale = (len(self.cells) >= 5) / max(deviation, self.typical / 2, self.unit / 4 * self.tied)
        self.event = min(clip, self.vouched) * self.scale

    def high_claim(self):
        count = len(self.claims)
        high = nth(self.claims, min(3 + count // 24, count // 2 + 1))
        votes = [vote for own in self.cells if (vote := max(r.claim for r in own))]
        if self.judged and votes:
            high = min(high, nth(votes, min(3 + len(votes) // 8, len(votes) // 2 + 1)))
        return max(high, 1e-120)

    def mean(self, weight):
        total = math.fsum(map(weight, self.all))
        return self.centre + (math.fsum(weight(r) * r.offset for r in self.all) / total if total else 0)

    def precise_mean(self, errors):
        high = self.high_claim()

        def relative(r):
            return min((r.claim or math.inf) / high, 3)

        seen = quartile([math.sqrt(relative(r)) * r.stray for r in self.all])
        limit = errors * math.sqrt(self.job.cap) * max(seen, high**-0.5)
        return self.mean(lambda r: r.size * r.kept * relative(r) * fade(relative(r) * r.pull, limit, 2))


class Obvious:
    def __init__(
        self, reports, rollouts_per_shard=None, value_range=None, weighting="auto", groups=None, **_
    ):
        group_of = {shard: name for name, shards in (groups or {}).items() for shard in shards}
        self.all = [
            Report(x, p, min(n, 2**40), worker or object(), group_of.get(shard))
            for shard, (x, p, n, worker) in enumerate(reports)
        ]
        self.k, self.ends, self.weighting = len(self.all), value_range, weighting
        self.workers, parts = split(self.all, lambda r: r.worker), split(self.all, lambda r: r.group)
        self.cap = self.size_cap = 1
        if weighting != "shards":
            self.cap = min(self.believed_size(parts.values()), rollouts_per_shard or math.inf)
            self.size_cap = rollouts_per_shard or self.cap
        whole = None
        if len(parts) > 1 and any(len({r.worker for r in own}) < 50 for own in parts.values()):
            in_order = [r for name in groups for r in parts[name]]
            whole = self.examine({None: in_order})[None]
        of_job = {r: r.trust for r in self.all}
        self.examine({name: parts[name] for name in groups or [None]}, whole)
        for own in self.workers.values():
            borne_out = fade(sum(r.apart for r in own), 3 * math.sqrt(len(own)), 1.35)
            for r in own:
                r.trust = min(r.trust, max(of_job[r], borne_out))
        self.estimate = self.by_size = self.combined(lambda group: group.mean(lambda r: r.size * r.kept))
        if weighting == "precision":
            self.estimate = self.combined(lambda group: group.precise_mean(8))
        elif weighting == "auto":
            self.estimate = self.blend()

    def examine(self, parts, whole=None):
        self.groups = {name: Group(self, own, whole) for name, own in parts.items()}
        self.liars = sum(len(own) > 1 and not any(r.near for r in own) for own in self.workers.values()) - 6
        for group in self.groups.values():
            group.fence()
            group.measure_lean()
        self.judge()
        return self.groups

    def of(self, cell):
        """All the reports of the cell's worker."""
        return self.workers[cell[0].worker]

    def vouched(self):
        several = [own for own in self.workers.values() if len(own) > 1]
        if len(several) >= 5 and 2 * (len(self.workers) - len(several)) < self.k:
            votes = [max(r.pull for r in own) for own in several if len(own) <= 2 * sum(r.near for r in own)]
            return nth(votes, 3 + max(self.liars, 0))
        pulls = [r.pull for r in self.all]
        return min(
            nth(pulls, 3), math.inf if self.weighting == "shards" else 3 * nth(pulls, 3 + self.k // 100)
        )

    def believed_size(self, parts):
        usual = quartile([r.n for r in self.all]) or 1

        def plausible(reports):
            return [r.n * (r.n <= 1000 * usual) for r in reports]

        alone = sum(len(own) == 1 for own in self.workers.values())
        believed = max(
            *(usual, nth([max(plausible(own)) for own in self.workers.values()], 3 + alone // 100)),
            nth(plausible(self.all), 3 + self.k // 100) * (len(self.workers) < 5),
            *(nth(plausible(own), max((len(own) + 1) // 2, 2)) for own in parts),
        )
        return 2 ** (math.floor(math.log2(1.5 * believed)) + 1)

    def judge(self):
        levels = {
            (name, sent): group.far_level(sent) for name, group in self.groups.items() for sent in (1, 2, 3)
        }
        name_of = {r: name for name, group in self.groups.items() for r in group.all}
        mean_heft, leans = sum(r.heft for r in self.all) / self.k, []
        for own in self.workers.values():
            pairs = [(r, self.groups[name_of[r]]) for r in own]
            up = sum((r.clipped - group.rates[1] * r.heft) * group.scale for r, group in pairs)
            down = sum((group.rates[0] * r.heft - r.clipped) * group.scale for r, group in pairs)
            leans.append((max(up, down, 0), math.sqrt(max(len(own), sum(r.heft for r in own) / mean_heft))))
        deviations = max(4, 5 * middle([excess / root for excess, root in leans]))
        room = 2.4 * max(max(group.event for group in self.groups.values()) - 1.5, 1)
        for own, (excess, root) in zip(self.workers.values(), leans, strict=True):
            all_far = max(fade(r.stray, levels[name_of[r], min(len(own), 3)], 1.3) for r in own)
            leaning = fade(excess, deviations * root + room, 1.35) if len(own) >= 3 else 1
            for r in own:
                r.trust = max(min(all_far, leaning), 1e-30)

    def combined(self, mean):
        def planned(group):
            sizes = [r.size for r in group.all if r.n <= self.size_cap or self.weighting == "shards"]
            return group.k * (sum(sizes) / len(sizes) if sizes else self.size_cap)

        groups = self.groups.values()
        return sum(planned(group) * mean(group) for group in groups) / sum(map(planned, groups))

    def blend(self):
        claims = sum(bool(r.claim) for r in self.all)
        if self.k < 10 or self.k - claims > 0.15 * self.k:
            return self.by_size
        contrast = claimed = seen = precise = 0.0
        noisy_in_order, spread = [], False
        for group in self.groups.values():
            count, cap = len(group.claims), 3 * group.high_claim()
            noisy, sharp = (
                nth(group.claims, count - count * 6 // 100),
                nth(group.claims, count * 4 // 100 + 1),
            )
            spread |= bool(count) and sharp > 3.5 * noisy
            most = min(nth([r.error for r in group.all], 2 + group.k // 40), group.limit)
            level = sum(min(r.error, most) for r in group.all) / group.k
            for r in group.all:
                errors = math.copysign(min(abs(r.offset) * math.sqrt(r.claim * r.n), 2), r.offset)
                contrast += errors * r.kept * ((0 < r.claim < noisy) - 0.6 * (r.claim > sharp))
                claimed += r.kept * min(r.error, most) ** 2
                seen += r.kept * min(r.pull, group.limit) ** 2
                noisy_in_order.append(r.error > level and r.kept > 0.5)
            precision = sum(min(r.claim or math.inf, cap) * r.heft for r in group.all)
            precise += sum(r.heft for r in group.all) ** 2 / precision
        if not spread or not claimed:
            return self.by_size

        members = max(sum(noisy_in_order), 1)
        pairs = max(sum(map(min, noisy_in_order, noisy_in_order[stride:])) for stride in range(1, 33))
        by_chance = min(members / self.k, 0.9)
        pattern = max(pairs / members - by_chance, 0) / (1 - by_chance)
        z, size = contrast / math.sqrt(0.0744 * max(claims, 2)), sum(r.heft for r in self.all)
        z *= fade(1 - sum(r.kept for r in self.all) / self.k, 0.02, 4)
        gain = max(1 - 1.1 * math.sqrt(precise / claimed), 0)
        leash = min(math.sqrt(claimed), 1.2 * math.sqrt(seen)) / size * min(7 * gain, max(3.6 * gain, 2))
        leash *= fade(abs(z), 4, 1.5) * fade(pattern, 0.3, 2) * math.sqrt(min(self.k / 200, 1))
        shift = math.copysign(1.75 * max(abs(z) - 1.35, 0), z) * math.sqrt(min(precise, claimed)) / size
        gap = self.combined(lambda group: group.precise_mean(3.5)) - self.by_size
        move = min(abs(median([0, gap, gap + shift])), leash, 2.5 * leash - abs(gap))
        return self.by_size + math.copysign(max(move, 0), gap)
