"""Reports grouped by worker."""

from msgspec import Struct

from clippool.pooling._by_worker import number_workers, tag_keys
from clippool.pooling.spans import Floats, Hashes, Indexes, Span

MIN_COMPARABLE_REPORTS = 6


class Workers(Struct, frozen=True):
    of_report: Indexes
    reports: Floats  # how many each worker sent
    with_several: int  # how many workers sent more than one
    comparable: float  # how many reports those sent, the two busiest aside

    @classmethod
    def group(cls, keys: Hashes) -> "Workers":
        """Each anonymous report (key 0) is a worker of its own.

        Sorting keys with the index in their low bits is three times as fast as `np.unique`. Two names
        then pass for one worker with a chance of 2^-40.
        """
        tagged = tag_keys(keys)
        tagged.sort()
        of_report, reports, count, with_several, comparable = number_workers(tagged)
        return cls(of_report, reports[:count], with_several, comparable)

    def are_informative(self) -> Span[bool]:
        """Whether most reports can be compared with others from the same worker, the two busiest aside."""
        comparable, half = self.comparable, len(self.of_report) / 2
        needed = max(half, MIN_COMPARABLE_REPORTS)
        needed_after_removal = max(half - 0.5, MIN_COMPARABLE_REPORTS)
        return Span(comparable - 2 > needed, comparable > needed, comparable + 2 > needed_after_removal)
