"""Packed rollouts' uris as a column: the UTF-8 of each row's uri, in the order of the rows.

A row that has one holds its *tag* in place of its first precision: the bits 010, 47 bits of a hash, and 14
bits for its size. So rows alone say where each uri starts, and whatever compares rows also compares their
uris. The hash only has to tell apart the uris that are sent for one rollout.

Late reports, and rows from before format 14, have the uri in a source of their own instead: see `in_sources`.
"""

from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from clippool.model.provenance import Provenance, Source, source_key
from clippool.model.rollouts import SCORED, UNSCORED
from clippool.model.rows import Rows
from clippool.model.spans import Ints
from clippool.model.text_spans import gather_text

SIZE_BITS, SIZE_MASK, TAG_BIT = 14, 2**14 - 1, 1 << 62

Tags = NDArray[np.uint64]


def tag_of(uri: bytes) -> int:
    """0 for none."""
    return TAG_BIT | xxh3_64_intdigest(uri) >> SIZE_BITS + 3 << SIZE_BITS | len(uri) if uri else 0


def tags_for(uris: Sequence[bytes]) -> Tags:
    """`tag_of` each."""
    hashes = np.fromiter(map(xxh3_64_intdigest, uris), np.uint64, len(uris)) >> np.uint64(SIZE_BITS + 3)
    sizes = np.fromiter(map(len, uris), np.uint64, len(uris))
    tags: Tags = (np.uint64(TAG_BIT) | hashes << np.uint64(SIZE_BITS) | sizes) * (sizes > 0)
    return tags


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
