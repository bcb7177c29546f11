# A concurrent detach was forgotten among many tables

**Found by** a model-run trial of the core at its limits. After 10,000 tables had been altered, a report counted 100 for 200.

**Cause.** The list of possible first steps of a detach dropped its lowest OID when it was full, which could be the entry just made.

**Fix.** The older half goes, and leaves its latest moment behind. A second step with no entry goes by that moment.

**Tests.** `RebuildsTest.AConcurrentDetachIsFoundAmongAnyNumberOfMarkedTables`.
