# The examples did not fit together

**Found by** following the manual on real processes.

**It showed** as HAProxy and the fleet page reaching no node, and PgBouncer leading to the wrong database. The guide's wait never ended
if the mirror had a warning, and its reader could not connect where `PUBLIC` may not.

**Cause.** Each file was tested alone, with its addresses replaced. The status listened on loopback, `fleet.toml` had other ports and
names, and `pgbouncer.ini` named `postgres`.

**Fix.** They now agree with the guide, which grants `CONNECT` and takes exit code 3 as live. The cost: a receiver or mirror that is
set up from the examples serves its status, which has no login, on every address.

**Test.** `test_setup_guide.py` takes `CONNECT` from `PUBLIC`, and asks for the status at the machine's own address.
