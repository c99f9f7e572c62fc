# One lost disk beside a slot that had changed hands twice needed an operator

**Found by** the seeded simulation, once its excuse for moves was taken out. This is the rest of row K29, after [561](561-wiped-disk-in-a-move.md).

**How it showed.** A slot went from A to D and on to N before D had copied it, and another replica's disk was wiped. Jobs waited for `accept-loss`, though A had everything.

**Cause.** D was blank, and might have voted and then lost its disk. So A could not stand for the slot.

**Fix.** From format 5, such a slot lists all its tenures. Each donor says in which tenure it last voted, and from which version its disk has lost nothing. The newcomer goes back
through the tenures, past each whose holder remembers it and shows no vote. The first that did vote stands for the slot, as an unsure disk. Each tenure is judged by itself, so a disk that
was wiped between two of its reducer's hides nothing, and a holder that gets its slot back stands in with its own disk.

A newcomer also asked for `accept-loss` while an earlier holder was merely silent. It now waits, and names that node.

**Model.** `NO_HOLDER_PASSES_ON` is the old rule, and breaks `everyone_recovers`. `ANY_HOLDER_PASSES_ON` trusts any blank holder, and breaks `reads_never_go_back`. The instances `two moves` and
`two moves, two wiped disks` hold, in 11 and 97 million states.

**Tests:** `tests/reducer/test_one_bad_disk.py` and `tests/protocol/test_newcomers.py`. The seeded simulation again fails any schedule that needs an operator with one disk lost.
None did among seeds 0 to 299, or in 400 schedules that were all aimed at moves.
