# A new label split a hub's enum

**Found by** a model-run test that tried other systems' public bug reports.

**It showed** as 42883 for a join of two of one plant's tables, once another plant had added a label. Prepared statements failed too.

**Cause.** The hub chose labels for each column by itself, and named the type by them.

**Fix.** The plants' enums are one type on the hub if they have the same name or stand in the same column. New labels are added in place.
PostgreSQL forbids the use of a label in the transaction that adds it, which would have failed SQL files. So the labels are committed first, and the change begins again.

**Cost.** Such a change reads the catalogs twice. One plant's enums that share only their labels are no longer one type, just as on that plant.
A renamed, removed or reordered label still makes a new type, since the hub cannot tell a renaming from a replacement. Statements must then be prepared again.

**Test.** `tests/e2e/hub/test_types_that_a_plant_changes.py`.
