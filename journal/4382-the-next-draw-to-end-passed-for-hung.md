# Draws that were next to end passed for hung

**Found** by an independent test of lost draws, run by a model: `again-draws-quicker-resume-leans-quick`, in one job of ten.

**How it showed.** A job was cancelled while its failures were ending, and resumed where draws ran 40% quicker. It leaned to quick outcomes by 2.9 standard errors with 160 draws, and by 5.4 with 1,000. So did 0.14.

**Cause.** A draw that outlasts every finished one is taken for hung. If draws began together, those that run at the close always do, by a moment, unless a stand-in is longer. The script mostly passed because ages lag by a few tenths of a second.

**Fix.** Such a draw is not hung if the last six ends came within a tenth of the longest, no stand-in came that near, and it is past the last end by less than those six took. Over 30 jobs each, the biases are now 0.14 and 0.22.

**What failed.** With no condition on the stand-ins, hung draws that were just past the longest got the slow outcome's score, at 2.0. With it, the worst of nine such kinds went from -0.31 to -0.42.

**What remains.** A job of 40 draws has too few ends, and went only from 1.75 to 1.55. A limit of 15% gave 1.2 there, but 0.7 for hung draws with spread lengths. Two or three draws that end shortly before a close are as well the tail of the others, which have hung.

**Test.** `tests/pooling/test_crashes.py`, and `tests/known_issues/test_verdicts.py` for the small job.
