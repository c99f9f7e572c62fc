# Two more false passes of the gate

**Found.** A model read the gate's code for an independent test of the figures. The tests here confirmed both leads.

**How it showed.** A candidate passed on its cost after its first metric was renamed. Another passed unpaired without 40 of the baseline's tasks.

**Cause.** The first shared metric led in silence, and unpaired jobs were told apart only by size.

**Fix.** The gate cannot tell unless A's first metric leads or another was named. Names show the lacking tasks, paired or not.

**Test.** `tests/analysis/test_unlike_sides.py`.
