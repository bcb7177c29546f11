# Historians on one fibre share the length of the last wait

**Found by** a model-run test of [the fix for a slow synchronous standby](a-slow-synchronous-standby-stops-shipping.md). With a standby 5 s behind and a neighbour that commits often, nothing was shipped for 45 s.

**Cause.** `confirmer.cc` kept one last wait for the whole process, so the neighbour's short waits kept it from growing.

**Fix.** It is kept for each life of each server. No cost.

We read the other state that the sender keeps once for all historians. Waiting logins are kept by address and database. The turn to copy, the packers and the scratch pools are meant to be shared.

**Test.** `test_slow_standby_on_a_shared_fibre.py`.
