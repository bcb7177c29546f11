# A total was short, with only a warning

**Found by** reading the manual against its promise, and by model-run trials of the operator's tools and of public bug reports.

**How it showed.** A plant with no member of a family gave no rows, and one without a column gave nulls to sums and conditions. Most clients hide the warning.
A historian whose last mirror was taken out of the site file left the hub unseen. A no-break space after a family's pattern made that pattern match nothing.

**Cause.** Each absence had its own excuse, and each kind of name its own trimming.

**Fix.** Whatever is absent fails the query unless `may_lack` lists it, and the error gives that line. The one exception is a column that is only shown, so that `SELECT *` survives while plants add it in turn.
The tables that a hub of 0.5.1 read as empty have no excuse any more. A historian stays on the hub until it is retired. Every name in a configuration is read through `VisibleName()`.

**Left as it is.** A historian to which no mapping applies is not given to the hub, since nobody may read it there.

**Tests.** `test_lost_tables.py` and `test_families.py` in `tests/e2e/hub`, `APastedBlankIsNoPartOfAName` and `AHistorianWithoutAMirrorStaysOnTheHub`.
