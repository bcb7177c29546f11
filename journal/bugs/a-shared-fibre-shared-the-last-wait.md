# Historians on one fibre share the length of the last wait

**Found by** a model-run test of [the fix for a slow synchronous standby](a-slow-synchronous-standby-stops-shipping.md). With a standby 5 s behind and a neighbour that commits often, nothing was shipped for 45 s.

**Cause.** `confirmer.cc` keeps one last wait for the whole process, so the neighbour's short waits keep it from growing.

**Test.** `test_slow_standby_on_a_shared_fibre.py`, which is expected to fail.

Open. No fix has been tried.
