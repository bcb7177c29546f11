# A hub needed the newest minor release

**Found by** a model-run test of clients and connectors.

**How it showed.** A hub that was built with the headers of PostgreSQL 15.20 did not start on 15.18: `undefined symbol: DatumGetHeapTupleHeader`.

**Cause.** That macro has become a function of the server's.

**Fix.** The hub reads a composite value's fields as an expanded record, which every release can do.

**Cost.** One more copy of each such value on a hub before PostgreSQL 17.

**What failed.** Nothing. CI has one minor release of each version, so its test knows only this name.

**Test.** `tests/e2e/hub/test_older_minor_release.py`. A hub was also run on 15.18.
