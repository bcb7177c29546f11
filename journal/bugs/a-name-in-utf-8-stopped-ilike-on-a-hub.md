# A name in UTF-8 stopped `ILIKE` on a hub

**Found by** a model-run trial of the hub's text rules. No release had the bug.

**How it showed.** A hub of a plant in `LATIN1` got a person named `jürgen`. From then on it refused `ILIKE`.

**Cause.** The name put the hub in UTF-8, and one locale's letters in two encodings counted as different for every purpose.

**Fix.** `lower` and `ILIKE` need only small letters. Six common encodings have the small letter of each of their capitals, so there the two are allowed.

**Cost.** None.

**What failed.** Counting all letters as the same would be wrong. `upper('µ')` is a Greek capital in UTF-8, which `LATIN1` lacks. So `upper`, classes of characters and text search still fail.

**Test.** `tests/e2e/hub/test_one_plant_needs_no_choice.py`.
