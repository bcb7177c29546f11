# A hub took opaque values for text

**Found by** model-run tests of the hub's fixes, and of clients and connectors.

**How it showed.** `xmlelement` escaped a plant's `xml` column, and a cast to text lost its declaration. `array_agg` of an enum's arrays had a dimension too few, and `coalesce(price, '0')` gave `0` for `$0.00`.
Until the hub had followed a new label, `enum_range()` lacked it.

**Cause.** Functions that take any type saw `pgdiode.opaque` as one piece of text. A scan let a new label pass, since only a row with it was thought to matter.

**Fix.** An `xml` column is now `xml` on the hub. A query fails if it has an opaque constant, or puts an opaque array into XML or another array.
A statement that lists labels fails while a plant that it reads has one that the hub lacks.

**Cost.** `coalesce(tag, 'none')` of a `citext` needs a cast to text, though its answer was right.

**What failed.** To refuse all arrays of opaque values would have failed `array_agg` of a `citext`, so each column now says whether it is an array.

**Test.** `tests/e2e/hub/test_definitions_that_a_hub_lacks.py`, and `test_no_list_of_labels_lacks_a_new_one`.
