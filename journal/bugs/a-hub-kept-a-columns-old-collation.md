# A hub kept a column's old collation

**Found by** a review of what a hub assumes of its plants.

**How it showed.** For up to 10 s after a plant changed only a column's collation, `min()` on the hub went by the old one.

**Cause.** A scan checked its columns by the protocol's description, which has no collation.

**Fix.** The hub keeps the name of each plant's collation for each column. Each scan compares it, and fails until the hub has followed.

**Cost.** A scan of text sends one more short statement, in the same round trip. Another collation of the same name, or that of a composite's field, still counts only once the hub has followed.

**What failed.** Comparing OIDs was rejected, since it needs a right to `pg_attribute` or to the collation's schema.

**Test.** `tests/e2e/hub/test_changes_that_a_hub_has_yet_to_follow.py`.
