# A newer extension gave other rows

**Found by** a model-run test of clients.

**How it showed.** The plant had PostGIS 3.4.2, and a mirror 3.5.0. A view had 100 rows for the plant's 10, as `live`, and `ST_AsGeoJSON` crashed the standby. The manual's order of updates leads there.

**Cause.** A mirror took any package that could update the database's version. Nobody knew which package the plant ran.

**Fix.** The sender reports each extension's `default_version`. While the mirror's differs, a reader's call into that library is a refusal. Replay and other queries go on, so mirrors can still be updated first.

**Cost.** Those queries fail between the two updates, even for a patch release. On a server of the past, they fail for moments before an update, unless it runs the older package.

**What failed.** Two ideas were dropped. Refusing the database would close every mirror during an update. The database's `extversion` is no guide, since many plants never run `ALTER EXTENSION`.

**Left.** Senders of 0.5.0 report no packages. A library can also change with no new version, or through another library such as GEOS.

**Test.** `tests/e2e/settings/test_extension_of_another_version.py`.
