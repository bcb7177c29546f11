# Waiting for a session put off its cure

**Found by** CI, on PostgreSQL 15 and 18. A stopped session in a database that the plant dropped held up a live mirror, and the restart did not come.

**Cause.** Readers of a dropped database had begun to be disconnected ahead of replay. The gate waited 2 s for that session in every round, and failed.
The stall detector counts 200 ms of a round at most, and takes a failed look for work. It was suspected first, but had not changed in this.

**Fix.** A live mirror restarts its standby once a session that is not admitted has outlasted the order to end for 10 s.

**Cost.** That restart comes even if the session is not in replay's way.

**Tests.** `test_a_session_that_heeds_no_signal_costs_a_restart_and_no_more`. `test_an_audit_mirror_names_the_client_that_stopped_reading` failed too, because its
client was now rightly disconnected. That client has moved to a database that stays.
