# A hub answered by its own version of PostgreSQL

**Found by** a model-run test of clients and connectors.

**It showed** with a plant on 18 in Shanghai and a hub on 15. A time in `CST` was 14 hours off, "add" did not find "added", and `risk ^ 8` was 0.

**Cause.** Nothing compared the versions.

**Fix.** The hub knows its plants' oldest and newest versions, and refuses what is known to have changed between them and its own: stems, a zone's own abbreviations, powers of `numeric`, fractions of years, and an interval's quarter.
Stems count as the same only within one version, or within 14 to 17.

**Still open.** That is a list of known changes, and no proof of the rest. A list of all that is the same would have to cover some 3,000 functions, and refusing every other version would shut out plants on 14.
[Input is now checked as it is read](a-hub-refused-dates-that-all-plants-read-alike.md), but a parameter or a column that names the zone of `AT TIME ZONE` is not.

**Later.** The built-in functions of common types were run with the same sample arguments on 14 to 18. That found three more differences.
The hub now refuses one, a constant format with `of`, `tzh` or `tzm`. The others are `age()` of an infinite time (17), and `width_bucket()` of a `numeric` within rounding of a bound (16).
They depend on the rows, so refusing them would fail many sound queries.

**Cost.** Those queries fail on a site of mixed versions. Text search there needs `simple`, or a configuration from an SQL file.

**Test.** `tests/e2e/hub/test_hub_of_another_version.py`.
