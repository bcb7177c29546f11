# Nodes aborted at the limit on tasks

**Found by** a model-run test that lowered `ulimit -u` for 7 s.

**Cause.** Each connection to PostgreSQL starts a thread, and nothing caught the failure to start one.

**Fix.** A connection or a name lookup fails with an error. Every other thread is waited for, with a warning.

**Test.** `test_a_node_that_cannot_start_a_thread_goes_on`.
