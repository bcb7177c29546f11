# A failing group gave its new members a wider mapping

**Found by** a model-run test of clients.

**How it showed.** Contractors mapped to a narrow role, and engineers to a wide one. The 501st contractor made that group's search pass the server's limit, and she read as an engineer. That group's leavers stayed in too.

**Cause.** Since [each filter counts by itself](one-failing-filter-froze-every-group.md), an old or missing list passed for "not a member".

**Fix.** A filter that is over a server's limits is asked again, only about the names that the hub knows or other groups have, in batches that halve until they fit.
While a filter has no answer at all, nobody gains a role that its answer could change.

**Cost.** One more search for each 256 names while a group is too large. While a search fails, a person whose role would change is shut out if that group could decide it.
A directory that gives no answer cannot name its leavers, so they stay until it does.

**What failed.** Nothing.

**Test.** `test_directory_in_trouble.py`, and `HubConfigTest.NobodyGainsARoleThatAnUnansweredGroupMightDeny`.
