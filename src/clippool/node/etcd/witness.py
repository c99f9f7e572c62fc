"""The witness of a ledger member: where its log ended, kept off the disk.

etcd writes the log, so the supervisor reads how far it goes before passing on anything that etcd says. A
member whose log still has that end has forgotten nothing, and may start as if it had never stopped.

A node may also have run on another machine since, where this witness could not see it. So each start that no
witness vouches for gets a random id, and is announced to the other members. A witness counts only if other
members confirm that its start is the latest.
"""

import asyncio
import secrets
from collections.abc import Iterable
from pathlib import Path

import msgspec

from clippool.node.etcd import wal
from clippool.node.guard import Announcement
from clippool.storage.off_disk import OffDiskNote


class MemberWitness:
    def __init__(self, name: str, data_dir: Path, ledger_dir: Path) -> None:
        self._name, self._ledger_dir = name, ledger_dir
        self._end_note = OffDiskNote(data_dir, "ledger-end")
        self._starts_note = OffDiskNote(data_dir, "ledger-starts")
        noted_end, noted_starts = self._end_note.read(), self._starts_note.read()
        self._end = msgspec.msgpack.decode(noted_end, type=wal.End) if noted_end else None
        # The id of each member's latest start, this one's included.
        self.starts = msgspec.msgpack.decode(noted_starts, type=dict[str, int]) if noted_starts else {}
        self._holding_note = OffDiskNote(data_dir, "ledger-holding-posts")
        noted = self._holding_note.read()
        start, names = msgspec.msgpack.decode(noted, type=tuple[int | None, list[str]]) if noted else (0, [])
        # The members whose gates hold `direct_posts`, and can no longer go back to a release that does not.
        self.holding_posts = names if start == self.starts.get(name) else []  # or such a release ran here
        self.withdrawals = 0

    @property
    def is_following(self) -> bool:
        return self._end is not None

    @property
    def logged_bytes(self) -> int:
        """Roughly how many the log has ever had, or 0 if it is not following that."""
        return int(self._end.segment[:16], 16) * wal.SEGMENT_BYTES + self._end.stop if self._end else 0

    def vouches_for(self, log: wal.Log) -> bool:
        return self._end is not None and wal.reaches(self._ledger_dir, log, self._end)

    def withdraw(self) -> None:
        self._end, self.withdrawals = None, self.withdrawals + 1
        self._end_note.write(b"")

    def set_holding_posts(self, names: Iterable[str]) -> None:
        self.holding_posts = sorted(set(names))
        self._holding_note.write(msgspec.msgpack.encode((self.starts.get(self._name), self.holding_posts)))

    def announce(self, *, resumes: bool, is_large: bool) -> Announcement:
        """Begin a start of this member that the witness does not vouch for.

        A large ledger's members start without telling everyone, so this one learns their starts anew.
        """
        self.withdraw()
        self.starts = {} if is_large else self.starts
        self.hear(announcement := Announcement(self._name, secrets.randbits(62) + 1, resumes, is_large))
        self.set_holding_posts(self.holding_posts)
        return announcement

    def hear(self, announcement: Announcement) -> None:
        """A member that resumes may have forgotten entries, and counts on this one not to start unasked."""
        if announcement.resumes:
            self.withdraw()
            if announcement.is_large:  # a third may have left a witness on another machine. Confirm none
                self.starts = {name: start for name, start in self.starts.items() if name == self._name}
        if self.starts.get(announcement.name) != announcement.start:
            self.starts = self.starts | {announcement.name: announcement.start}
            self._starts_note.write(msgspec.msgpack.encode(self.starts))

    async def begin(self, withdrawals: int) -> None:
        """Call after a commit that was asked for when `withdrawals` had this value. A quorum then has all."""
        end = await asyncio.to_thread(wal.end_after, self._ledger_dir, None)
        if end and withdrawals == self.withdrawals:
            self._note(wal.end_after(self._ledger_dir, end))

    def follow(self) -> None:
        """Note what etcd has logged since the last call."""
        try:
            if self._end:
                self._note(wal.end_after(self._ledger_dir, self._end))
        except OSError:
            self.withdraw()

    def _note(self, end: wal.End | None) -> None:
        if end != self._end:
            self._end = end
            self._end_note.write(msgspec.msgpack.encode(end))
