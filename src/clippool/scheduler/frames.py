"""Reads a turn's frames into columns. It trusts no byte, and a bad frame spoils no other."""

import msgspec
import numpy as np

from clippool.model.causes import Cause
from clippool.model.limits import MAX_DEADLINE_S, MAX_URI_CHARS
from clippool.scheduler.columns import Array, cut, fixed, totals, where
from clippool.scheduler.interface import Messages
from clippool.wire import fleet
from clippool.wire.fleet import ALONG, MAX_SEATS, MAX_TRACE_BYTES, Happened, Readings
from clippool.wire.work import MAX_SLOTS

FRAME, EVENT = np.dtype(fleet.FRAME.fields), np.dtype(fleet.EVENT.fields)
MAX_CLOCK_S = 1e12

_readings_in = msgspec.msgpack.Decoder(Readings).decode


class Frames:
    """`heads`, `is_valid` and `readings` are by frame. The other columns are by event."""

    def __init__(self, messages: Messages) -> None:
        sizes, data = messages.sizes, messages.data
        firsts = sizes.cumsum() - sizes
        self.data, self.is_valid = data, sizes >= FRAME.itemsize
        heads = self.heads = np.zeros(len(sizes), FRAME)
        if self.is_valid.any():
            heads.view(f"V{FRAME.itemsize}")[self.is_valid] = fixed(
                data, firsts[self.is_valid], FRAME.itemsize
            )
        events, scores, text = (heads[name].astype(np.intp) for name in ("events", "scores", "text_bytes"))
        size = FRAME.itemsize + EVENT.itemsize * events + 8 * scores + text + heads["hello_bytes"]
        self.is_valid &= (
            (size <= sizes) & (abs(heads["clock_s"]) < MAX_CLOCK_S) & (heads["slots"] <= MAX_SLOTS)
        )

        self.readings: dict[int, Readings] = {}
        if len(at := where(self.is_valid & (size < sizes))):
            self._read_meters(at, (firsts + size - heads["hello_bytes"]).take(at), (sizes - size).take(at))

        events, firsts = events * self.is_valid, firsts + FRAME.itemsize
        told = self.events = np.frombuffer(
            bytearray().join(cut(data, firsts, EVENT.itemsize * events)), EVENT
        )
        self.is_along = told["kind"] >= ALONG
        told["kind"] &= ALONG - 1
        told["cause"][told["cause"] >= len(Cause)] = Cause.UNACCOUNTED  # replicas would refuse its row
        frame = self.frame = np.arange(len(sizes)).repeat(events)
        self.score_bytes = 8 * told["scores"].astype(np.intp)
        self.text_bytes = told["uri_bytes"].astype(np.intp) + told["trace_bytes"]
        scores_at = firsts + EVENT.itemsize * events
        self.scores_at = self._places(scores_at, 8 * scores, self.score_bytes)
        self.text_at = self._places(scores_at + 8 * scores, text, self.text_bytes)
        is_sound = (told["kind"] >= Happened.STARTED.value) & (told["kind"] <= Happened.DENIED.value)
        is_sound &= (told["seconds"] >= 0) & (told["seconds"] <= MAX_DEADLINE_S)
        is_sound &= (told["seat"] < MAX_SEATS) & (told["trace_bytes"] <= MAX_TRACE_BYTES)
        self.is_valid[frame[~is_sound]] = False
        if text.any():
            self._check_text(scores_at + 8 * scores, text * self.is_valid)

    def _read_meters(self, places: Array, firsts: Array, sizes: Array) -> None:
        for at, data in zip(places.tolist(), cut(self.data, firsts, sizes), strict=True):
            try:
                self.readings[at] = _readings_in(data)
            except (msgspec.DecodeError, UnicodeDecodeError):
                self.is_valid[at] = False

    def _places(self, firsts: Array, sizes: Array, parts: Array) -> Array:
        """Where each event's part of a section begins. A frame whose parts do not add up is invalid."""
        sums = totals(self.frame, parts, len(sizes))
        self.is_valid &= sums == sizes
        places: Array = parts.cumsum() - parts + (firsts - sums.cumsum() + sums)[self.frame]
        return places

    def _check_text(self, firsts: Array, sizes: Array) -> None:
        """Each `uri` and each trace must be UTF-8 by itself."""
        texts, uri_bytes = cut(self.data, firsts, sizes), self.events["uri_bytes"]
        if not b"".join(texts).isascii():
            self.is_valid &= np.fromiter(map(_is_utf8, texts), bool, len(texts))
            is_whole = self.is_valid[self.frame]
            for skipped in 0, uri_bytes:
                at = where(is_whole & (self.text_bytes > skipped))
                first_bytes = np.frombuffer(self.data, np.uint8)[(self.text_at + skipped)[at]]
                self.is_valid[self.frame[at[first_bytes & 0xC0 == 0x80]]] = False
        long = where((uri_bytes > MAX_URI_CHARS) & self.is_valid[self.frame])
        for at, uri in zip(long.tolist(), cut(self.data, self.text_at[long], uri_bytes[long]), strict=True):
            self.is_valid[self.frame[at]] &= len(uri.decode()) <= MAX_URI_CHARS


def _is_utf8(text: bytes) -> bool:
    try:
        text.decode()
    except UnicodeDecodeError:
        return False
    return True
