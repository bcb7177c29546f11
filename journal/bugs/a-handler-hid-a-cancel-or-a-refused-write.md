# A handler hid a mirror's cancel, or a refused write

**Found by** a model-run trial of [the fix for handlers](a-handler-hid-a-mirrors-error.md).

**How it showed.** A function with `EXCEPTION WHEN query_canceled` gave 0 for 1,000 on an overloaded mirror. After `SET default_transaction_read_only` inside a transaction, a handler caught a refused `nextval` that the plant would have run.

**Cause.** The mirror's cancel was the same signal as a reader's own. The default for later transactions was taken for the mode of this one.

**Fix.** The mirror cancels with `sigqueue`, which the extension tells from PostgreSQL's `kill`. The default is noted as each transaction's memory is freed, which is after its settings have been kept or undone. A chained transaction keeps the mode of the one before.

**Cost.** One callback for each transaction on a mirror.

**What failed.** A transaction's own callbacks come too early: they run before `SET LOCAL` or a rollback is undone. And a trial showed that a procedure's `COMMIT AND CHAIN` passes no hook. So a default that a procedure has set does not count before it returns, which can end its session for nothing.

**Test.** `test_cancel_that_a_handler_hides.py` and `test_read_only_default_in_a_handler.py` in `tests/e2e/serving`.
