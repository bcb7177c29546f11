# The files misled other programs

**Found by** a model-run trial of other systems' public bug reports, and earlier model-run trials.

**It showed as** a peak of 98.5 for 106.5 in the manual's own DuckDB query, a directory that pandas could not read because of one infinite date, a `NaN` that made whole days text, rows that showed twice in a dispute, and mixed units after a rewrite.

**Cause.** Readers were given the records themselves, whose form is chosen to be exact.

**Fix.** A record that would mislead gets a copy in plain types, and a day in doubt has no visible file. [The decision](../what-a-kept-column-means.md) has the details.

**Test.** `tests/e2e/lake/test_history_columns.py`, and `ShownFilesTest` for the files of 0.6.0.
