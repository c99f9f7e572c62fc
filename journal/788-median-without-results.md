# Open: a median with no results file reads as a mean

Found by a model's review of the manual's caveats.

A samples file does not say how its task aggregates. Two tasks that differ only in `aggregation: mean` and `aggregation:
median` write the same samples, so no reader can tell them apart. Refusing every lone samples file would refuse the ordinary
case. A metric that is named a median is now refused, results files under other names are found, and a note says what was
assumed.

**Test.** `tests/known_issues/test_files.py`, expected to fail.
