"""How much of a copy its receiver lets the donor send at once.

The archive's threads share the interpreter with the event loop, so a large page slows votes at both ends.
Each page is therefore sized by the processor time that the last one took. See journal/2630.
"""

PAGE_S = 0.01
FIRST_SHARE, MIN_SHARE = 1 / 4, 1 / 32  # of the largest page
MAX_GROWTH = 2


class Grant:
    def __init__(self) -> None:
        self._share = FIRST_SHARE

    def of(self, most: int) -> int:
        """The keys or bytes for the next page, where the largest page has `most`."""
        return max(round(self._share * most), 1)

    def note(self, work_s: float, *, was_full: bool, is_busy: bool) -> None:
        """A page that was not full says little, since its fixed costs are most of its time."""
        if was_full:
            growth = min(PAGE_S / work_s, MAX_GROWTH) if is_busy and work_s else MAX_GROWTH
            self._share = min(max(self._share * growth, MIN_SHARE), 1)
