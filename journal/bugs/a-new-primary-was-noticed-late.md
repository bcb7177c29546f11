# A new primary was noticed late

**Found by** a model-run test of failovers.

**How it showed.** A standby was promoted while the old primary ran on. Mirrors stayed `live` without the new primary's commits for up to 8 s if a third listed host was silent, and 12 s behind a proxy.

**Cause.** Each look at the listed servers waited 6 s for the silent one, and the next began 2 s after that. The primary's own address was asked only every 10 s.

**Fix.** While a look waits for a host, it asks each standby again every second. Looks begin 2 s apart. If the server's own address or port differs from the one that reached it, every look asks that address too.

**Cost.** Behind a proxy or NAT, a login on the primary every 2 s. While a listed host is silent, a login on each standby every second.

**What failed.** No attempt. These are left, and were not tried in code:

- Mirrors are `live` until the next look: about 2 s, and longer under overload. It is still 12 s if the plant hides `inet_server_addr()`, or if an address moves and leaves connections open.
- A new primary that goes away shows the sender what a drill shows when it ends, and mirrors must recover from a drill unaided.
- A drill of the synchronous standby, or one while the plant is down, shows the sender what a failover shows. To refuse them, those failovers would have to wait for an operator too.

**Test.** `test_neither_a_proxy_nor_a_silent_host_slows_the_look_for_a_new_primary` in `tests/e2e/histories/test_which_server_is_the_plant.py`. What was left led to [a new rule](../doubt-about-the-primary.md).
