# A function's handler hid an error that only a mirror raises

**Found by** a model-run test of a mirror's answers. A function with `EXCEPTION WHEN OTHERS` gave a total of 0 for 8,002,000 after a plain `CREATE INDEX`.
It also hid a damaged page, a withheld page, the memory limit and a time zone that differs.

**Cause.** Each refusal was a plain `ERROR`. PostgreSQL makes its own recovery conflicts `FATAL` in a subtransaction for this reason.

**Fix.** `pgext/refusals.cc` judges each error as it is thrown, and ends the session if a refusal is flushed while its transaction is in progress. Hubs have the same file.
The first plan was to end the session at any refusal in a subtransaction. That would have cut off clients that use savepoints, such as ODBC,
and missed C code that catches errors with no subtransaction, such as `xml_is_well_formed` up to PostgreSQL 15.

**Cost.** The session ends even if the handler names only other errors, since PL/pgSQL flushes an error before it looks. A function that tries to write and ignores the failure now fails.
The refusal of a time zone has SQLSTATE 58000 in place of 22023. Each error and warning is copied once.

**Left.** A handler that names `query_canceled` still catches an overloaded mirror's cancel.

**Tests.** `test_pg_refusals.py`, `test_refusals_in_a_handler.py`, the shard `handlers` of `test_pg_same_as_plant.py`, and `hides_an_error` in the tests of reads and of withheld pages.
