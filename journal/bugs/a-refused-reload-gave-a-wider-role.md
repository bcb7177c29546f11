# A refused reload gave a person a wider role

**Found by** a model-run trial of the fix for narrowed filters.

**How it showed.** A person was in two groups, and the first mapping gave them a narrow role. A refused reload had a typo in that group's filter. They then read as the next mapping's wide role.

**Cause.** The hub first took them out of the group, and only then asked whether their role would change.

**Fix.** Roles are compared with those of the accepted file, before anybody is taken out. Whoever would fall through to another mapping has none. That is worked out again whenever the directory changes.

**Cost.** Such a person cannot read that historian until a reload succeeds.

**What failed.** The first attempt missed a removed group, whose members leave it as the reload begins. Their mappings are now noted before that. They still have the later mapping until the reload has been refused.

**Test.** `test_a_refused_reload_gives_nobody_a_later_mapping`.
