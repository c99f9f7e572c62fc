"""What earlier runs left in the log, sorted by job until the ledger says what became of each."""

from collections import defaultdict

from clippool.ledger.records import Slot
from clippool.reducer.held import Contents
from clippool.reducer.messages import (
    Ages,
    Append,
    CaughtUp,
    Choose,
    Copy,
    Note,
    Record,
    Started,
    decode_record,
)
from clippool.reducer.ports import Log

MAX_REMEMBERED_STARTS = 100


class Replayed:
    def __init__(self, log: Log) -> None:
        self.records: dict[int, list[Record]] = defaultdict(list)
        self.names: dict[int, str] = {}
        self._vouchers: dict[int, str] = {}
        self._ages_s: dict[int, float] = {}
        self._segment = log.oldest_segment
        stored, intact = log.replay()
        self.first_sound_segment = 0 if intact else log.segment
        for record in stored:
            self._sort(decode_record(record))
        if not intact:
            self._vouchers = {}

    def _sort(self, record: Record) -> None:
        match record:
            case Append():
                self.names.update(record.names)
                for key, run in zip(record.keys, record.runs, strict=True):
                    self.records[key].append(Append(record.stamp, [key], [run], {}))
            case Copy():
                self.names.update(record.reports.names)
                self.records[record.note.key].append(record)
            case Started():
                self._vouchers = record.vouchers
            case Ages():
                self._ages_s.update(record.ages_s)
            case _:
                self.records[record.key].append(record)

    def started(self, incarnation: int, voucher: str) -> Started:
        """The record that says who has written to this log, this run included."""
        return Started(dict([*self._vouchers.items(), (incarnation, voucher)][-MAX_REMEMBERED_STARTS:]))

    def restore(self, job: Contents, now: float) -> None:
        job.take_age(self._ages_s.pop(job.key, 0), now)
        for record in self.records.pop(job.key, ()):
            job.segment = self._segment
            match record:
                case Append():
                    job.table.add(record.runs[0], record.stamp)
                case Copy():
                    job.take_copy(record, now)
                case Note():
                    job.take_note(record, now)
                case Choose():
                    job.chosen[record.reports.digest()] = record.reports
                case CaughtUp():
                    job.caught_up_since = record.since

    def judge(self, slot: Slot, caught_up_since: int, voucher: str) -> tuple[bool, bool]:
        """(blank, vouched): whether this disk surely lacks, or surely has, what the slot's holder saved.

        Neither is known of a disk that was out of the supervisor's sight: it may be an old copy.
        """
        if not slot.incarnation:
            return slot.blank, not slot.blank
        if slot.incarnation not in self._vouchers:
            return True, False
        if caught_up_since < slot.since:
            return slot.blank, False
        return False, self._vouchers[slot.incarnation] == voucher
