# A grant on many tables delayed a revocation

**Found by** a model-run trial at the system's limits. With 400 readers and 20,000 tables behind an audit, one harmless `GRANT` let a reader who was then dropped go on reading for 24 to 30 s.

**Cause.** The mirror judged every pair of role and changed table each second, in the loop that also ends sessions.

**Fix.** A change that only adds rights is skipped, and tables whose rights changed in the same way are judged once. A `REVOKE` that takes very many tables from very many roles still lists each pair.

**Tests.** `losses_test.cc`.
