# `verify` compared WAL that it never read

**Found by** a model-run test of the operator's tools.

**It showed** as `FORK` or `UNPROVEN` between two sound runs, on a receiver that was evicting.

**Cause.** A file that was evicted between the two readings was passed over in the second. What the first had found in it was still compared with other runs, with no anchor and no commits.

**Fix.** The report is of the files that were there for both readings. If one has gone, the second reading begins again without it. To drop only the comparison
would have called two runs one log with no proof. Each round has fewer files, so it ends.

**Cost.** Part of the second reading is repeated. It goes in the order of eviction, so that is usually its start.

**Test.** `test_verify_beside_eviction.py`.
