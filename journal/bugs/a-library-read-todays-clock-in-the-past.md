# A library read today's clock in the past

**Found by** a model-run trial of the vault.

**How it showed.** On a hypertable, `ts > now() - interval '10 seconds'` gave none of 100 rows.

**Cause.** The clock was set in pgdiode's hooks. TimescaleDB is loaded later, so its planner's hook ran first.

**Fix.** Each transaction ends by sending a cache invalidation, which `StartTransaction()` takes just after it has read the clock. Its callback sets the clock. That replaces ten hooks and functions, and costs one message for each transaction, only on a server of the past.

**Test.** `test_clock_of_a_library.py`, with a small library that reads the clock in the same way. TimescaleDB itself was not run.
