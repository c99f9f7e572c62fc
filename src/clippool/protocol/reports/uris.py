"""Single rollouts' uris as a column: the UTF-8 of each row's uri, in the order of the rows.

A row that has one holds its *tag* in place of its first precision: the bits 010, 47 bits of a hash, and 14
bits for its size. So rows alone say where each uri starts, and whatever compares rows also compares their
uris. The hash only has to tell apart the uris that are sent for one rollout.

Late reports, and rows from before format 14, have the uri in a source of their own instead: see `in_sources`.
"""

from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from clippool.model.provenance import Provenance, Source, source_key
from clippool.model.rollouts import SCORED, UNSCORED
from clippool.model.rows import Rows
from clippool.model.spans import Ints
from clippool.model.text_spans import gather_text
from clippool.protocol.reports._uris import keep

SIZE_BITS, SIZE_MASK, TAG_BIT = 14, 2**14 - 1, 1 << 62
SLOT_BYTES, RIVAL_BYTES = 16, 200  # of memory, besides the text
MIN_WASTE_BYTES = 2**16  # that are worth a pass over a table

Tags = NDArray[np.uint64]
_NO_INDEX: Tags = np.zeros((0, 2), np.uint64)


def tag_of(uri: bytes) -> int:
    """0 for none."""
    return TAG_BIT | xxh3_64_intdigest(uri) >> SIZE_BITS + 3 << SIZE_BITS | len(uri) if uri else 0


def tags_of(rows: Rows) -> Tags:
    words, marks = rows["values"][:, 0, 1].view(np.uint64).copy(), rows["values"][:, 0, 2].copy()
    tags: Tags = words * ((words >> np.uint64(61) == 2) & ((marks == SCORED) | (marks == UNSCORED)))
    return tags


def sizes_of(tags: Tags) -> Ints:
    return (tags & np.uint64(SIZE_MASK)).astype(np.intp)


def text_bytes(rows: Rows) -> int:
    """Of their uris."""
    return int(sizes_of(tags_of(rows)).sum())


def spans_of(rows: Rows, text: bytes) -> tuple[Ints, Ints]:
    """Where each row's uri starts, and its size."""
    ends = (sizes := sizes_of(tags_of(rows))).cumsum()
    if len(text) != (ends[-1] if len(ends) else 0):
        raise ValueError("these uris are not those of these rows")
    return ends - sizes, sizes


def uris_at(rows: Rows, text: bytes, which: NDArray[np.integer] | NDArray[np.bool_] | list[int]) -> bytes:
    """The text of `rows[which]`."""
    if not text:
        return b""
    starts, sizes = spans_of(rows, text)
    return gather_text(text, starts[which], sizes[which])


def decoded(text: bytes, starts: Ints, sizes: Ints) -> list[str]:
    return [
        text[start:end].decode()
        for start, end in zip(starts.tolist(), (starts + sizes).tolist(), strict=True)
    ]


def in_sources(rows: Rows, names: Mapping[int, Source], text: bytes) -> tuple[Rows, dict[int, Source]]:
    """The rows with each uri in a source of its own, and all their sources. See `packed_rollout`."""
    (starts, sizes), rows = spans_of(rows, text), rows.copy()
    places, keys, likenesses = sizes.nonzero()[0], [], []
    sources = {key: names[key] for key in set(rows["worker"][sizes == 0].tolist())}
    for key, uri in zip(
        rows["worker"][places].tolist(), decoded(text, starts[places], sizes[places]), strict=True
    ):
        shared = Provenance(source) if isinstance(source := names[key], str) else source
        keys.append(source_key(own := replace(shared, uri=uri)))
        likenesses.append(0 if shared.lost or shared.dealt_to else source_key(shared) >> 2)
        sources[keys[-1]] = own
    rows["worker"][places], rows["values"][:, 0, 1].view(np.uint64)[places] = keys, likenesses
    return rows, sources


class Uris:
    """One job's text, with an index of the tag and the start of each cell's first uri.

    Any other uri of a cell is a *rival*, whether or not its row counts. A resend adds nothing.
    """

    __slots__ = (
        "_cells",
        "_index",
        "_needed_rival_bytes",
        "_rival_bytes",
        "_rivals",
        "_text",
        "weighed_bytes",
    )

    def __init__(self, cells: int) -> None:
        self._cells, self.weighed_bytes = cells, 0
        self._clear()

    def _clear(self) -> None:
        self._text, self._index = bytearray(), _NO_INDEX
        self._rivals: dict[tuple[int, int], int] = {}  # by cell and tag, its start
        self._rival_bytes = self._needed_rival_bytes = 0

    def __len__(self) -> int:
        """The bytes of its text."""
        return len(self._text)

    @property
    def size_bytes(self) -> int:
        """Of memory, besides `SLOT_BYTES` for each row."""
        return len(self._text) + RIVAL_BYTES * len(self._rivals)

    @property
    def needs_weighing(self) -> bool:
        return not self.weighed_bytes <= self.size_bytes <= self.weighed_bytes * 9 // 8

    def add(
        self, rows: bytes, row_bytes: int, text: bytes, first: tuple[int, int] | None = None
    ) -> tuple[int, int]:
        """In a frame, `first` is the row and the byte at which one job's begin. Gives those of the next."""
        at, start = first or (0, 0)
        if text and self._index is _NO_INDEX:  # its pages take no memory until they are written
            self._index = np.zeros((self._cells, 2), np.uint64)
        at, start, others = keep(self._text, self._index, rows, row_bytes, text, at, start, bool(first))
        for cell, tag, begin in others:
            if (cell, tag) not in self._rivals:
                self._rivals[cell, tag] = len(self._text)
                self._text += text[begin : begin + (tag & SIZE_MASK)]
                self._rival_bytes += (tag & SIZE_MASK) + RIVAL_BYTES
        return at, start

    def of(self, rows: Rows, cells: NDArray[np.integer] | None = None) -> bytes:
        """The text of these rows, which were added in these cells, or in their own."""
        if not self._text:
            return b""
        tags, cells = tags_of(rows), rows["shard"] if cells is None else cells
        slots = self._index.take(cells, axis=0, mode="clip")
        starts = slots[:, 1].astype(np.intp)
        if len(others := ((slots[:, 0] != tags) & (tags != 0)).nonzero()[0]):
            keys = zip(cells[others].tolist(), tags[others].tolist(), strict=True)
            starts[others] = list(map(self._rivals.__getitem__, keys))
        return gather_text(self._text, starts, sizes_of(tags))

    @property
    def is_wasteful(self) -> bool:
        """Whether rivals have grown enough to pay for a `keep_only`."""
        return self._rival_bytes > 2 * self._needed_rival_bytes + max(self._index.nbytes, MIN_WASTE_BYTES)

    def keep_only(self, *held: Rows) -> None:
        """Forget the uris of all other rows."""
        texts = list(map(self.of, held))
        self._clear()
        for rows, text in zip(held, texts, strict=True):
            self.add(rows.tobytes(), rows.itemsize, text)
        self._needed_rival_bytes = self._rival_bytes
