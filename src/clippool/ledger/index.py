"""An index of jobs by time, newest first.

    PREFIX CURSOR           a loose entry, written in the transaction that accepts or closes its job
    pages/PREFIX CURSOR     the entries after the page before, up to and including this cursor

etcd walks every key of a range whatever the limit, and every key that it has when it starts. So loose entries
are soon folded into pages. An entry is never changed or dropped, and each fold moves it in one transaction.
"""

from bisect import bisect_left
from operator import attrgetter

import msgspec

from clippool.ledger.store import PAST_ALL, Span, Store, Stored, Txn
from clippool.ledger.values import dump, load

MIN_PAGE_ENTRIES = 128  # readers count on it, so raising it changes the stored format
MAX_FOLDED_PER_COMMIT = 256  # other commits wait behind each
MAX_FOLDED_PER_SCAN = 16_384

_END_OF_TIME_MS = 2**48 - 1
_LAST_PAGE = b"~"  # follows every cursor

_place = attrgetter("place")


class Indexed(msgspec.Struct, array_like=True, gc=False):
    """An entry, as a page stores it. A reducer's start reads every one, so it is parsed only on demand."""

    place: bytes  # the cursor
    value: bytes

    @property
    def cursor(self) -> str:
        return self.place.decode()

    @property
    def key(self) -> int:
        return int(self.place[12:], 16)

    @property
    def at_ms(self) -> int:
        return _END_OF_TIME_MS - int(self.place[:12], 16)


class Index:
    def __init__(self, prefix: bytes) -> None:
        self._loose, self._pages = prefix, b"pages/" + prefix

    def key(self, at_ms: int, job: int) -> bytes:
        """Where to write a new entry."""
        return b"%b%012x%016x" % (self._loose, _END_OF_TIME_MS - at_ms, job)

    async def newest(self, store: Store, after: str, limit: int) -> list[Indexed]:
        """The entries that follow the cursor `after`, which is empty at first."""
        start = after.encode() + b"\0"
        loose, pages = await store.scan_together(
            [_span(self._loose, start, limit), _span(self._pages, start, limit // MIN_PAGE_ENTRIES + 2)]
        )
        entries = _merged(self._entries(loose), pages)
        first = bisect_left(entries, start, key=_place)
        return entries[first : first + limit]

    async def has_pages(self, store: Store) -> bool:
        return any(await store.read([self._pages + _LAST_PAGE]))

    async def fold(self, store: Store) -> bool:
        """Moves loose entries into pages. False if there were too few. Safe beside any other call."""
        found = await store.scan(self._loose, self._loose + PAST_ALL, limit=MAX_FOLDED_PER_SCAN)
        if len(found) < MIN_PAGE_ENTRIES:
            return False
        loose = self._entries(found)
        while loose:
            del loose[: await self._fold_into_one_page(store, loose[:MAX_FOLDED_PER_COMMIT])]
        return True

    async def _fold_into_one_page(self, store: Store, loose: list[Indexed]) -> int:
        """Tries to move those that belong with the first, and returns how many they are.

        A page's bounds change only when it is rewritten, so its revision is all that needs a guard.
        """
        pages = await store.scan(self._pages + loose[0].place, self._pages + PAST_ALL, limit=1)
        key, revision = (pages[0].key, pages[0].revision) if pages else (self._pages + _LAST_PAGE, 0)
        taken = [entry for entry in loose if self._pages + entry.place <= key]
        entries, puts = _merged(taken, pages), {}
        while len(entries) >= 2 * MIN_PAGE_ENTRIES:
            head, entries = entries[:MIN_PAGE_ENTRIES], entries[MIN_PAGE_ENTRIES:]
            puts[self._pages + head[-1].place] = dump(head)
        puts[key] = dump(entries)
        await store.commit(Txn({key: revision}, puts, [self._loose + entry.place for entry in taken]))
        return len(taken)

    def _entries(self, loose: list[Stored]) -> list[Indexed]:
        return [Indexed(stored.key[len(self._loose) :], stored.value) for stored in loose]


ACCEPTED, DONE = Index(b"accepted/"), Index(b"done/")


def _span(prefix: bytes, start: bytes, limit: int) -> Span:
    return Span(prefix + start, prefix + PAST_ALL, limit)


def _merged(loose: list[Indexed], pages: list[Stored]) -> list[Indexed]:
    entries = list(loose)
    for page in pages:
        entries += load(page.value, list[Indexed])
    return sorted({entry.place: entry for entry in entries}.values(), key=_place)
