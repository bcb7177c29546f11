# A sound sibling's copy was called damaged

**Found by** a model-run test of base copies: `pg_commit_ts/0000 has changed`, and with default settings the same of `pg_multixact`.

**Cause.** The sibling's manifest is from after the copy's end. It had turned finished segments into a CRC of their final bytes, and the copy had earlier ones.

**Fix.** A digest is compared only once the file's records are settled here. The report suspected the same of a page that is made visible twice during a copy, and a unit test bore that out. A mark now covers only its own records.

**Cost.** Damage to the older part of such a segment is found a restartpoint later.

**Tests.** `ComparisonTest.ASiblingsDigestWaits...`, `ASiblingsMarkDoesNotCover...`, and `test_a_sound_siblings_copy_is_not_called_damaged`.
