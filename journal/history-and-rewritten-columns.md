# History and rewritten columns

## The problem

`ALTER COLUMN value TYPE float8 USING value * 1000` changes every row of the plant, and no file. A scan cast the old values to the new type, so a sum over old and new days mixed units.
The same holds for a `USING` with the same type, and for a table that is copied, rescaled and renamed. No catalog and no WAL record keeps the expression.

## Options

None of the losers was built, so their outcomes are reasoned.

| Option | Outcome |
|---|---|
| Fail after any change of type | It misses a `USING` with the same type, and is a false alarm for each plain widening |
| Fail after any rewrite | A false alarm for widenings, and for `VACUUM FULL` |
| Compare a sample of rows | Cheap, but it misses `CASE WHEN tag = 5`, which is how one sensor's unit is changed |
| Keep a hash of each column of the last closed day, and compare after casting back | One `DELETE` breaks it, and the cast back hides small changes |
| Compare only in the keeper | Queries would be wrong, or fail for no cause, until the next midnight |
| Compare every column each night | It would catch an `UPDATE` too, but costs a third reading of each day, and one corrected row would put years in doubt |
| **Compare the last closed days, when the catalog shows both an `ALTER COLUMN` and a rewrite** | Built. The scan does it until the keeper has, and the keeper calls the scan's code |

The operator settles with the expression, which the scan applies to older files. Only keeping them would have left the units mixed, and rewriting the files would break the rule that a file never changes.
A factor and an offset would have been less code, but `* 0.001` and `/ 1000` differ in a float's last digit.

## What a trial found

A trial compared each answer with a twin. The first build had these faults, and the seeded test now has each.

| The plant or the operator did | Outcome | Cure |
|---|---|---|
| `USING nullif(ok, false)` | A count of 130 for 90, since a null and a zero had one hash | They differ, though neither proves likeness |
| Swapped the values of a second key | Rows under the wrong key | Each key is paired with the other columns |
| Settled a second rewrite before the keeper had seen it | It replaced the first decision: -24 for -24,000, beyond repair once the second was listed | A decision is replaced only by its number |
| `--using 'CASE abs(old) WHEN -old THEN ...'` | Rows were missing, since `old` and the `CASE` shared one placeholder | `old` is a domain's placeholder |
| A date in the expression | A count of 85 for 9, under a reader's `DateStyle` | Constants are read under fixed settings |
| Narrowed a `numeric` as it rescaled it | The comparison overflowed, and the table was never packed again | Only a passing error stops the packing |
| `VACUUM FULL` after adding a column with `DEFAULT 0` | A false alarm | That default counts as a zero |

## What remains

- A hub does not know where each mirror's history begins. A mirror that began a day after its sibling gave a short answer. The operator must expire the earlier days there.
- One `NaN` makes the numerics of its whole batch of days text. Two machines with other batches then had other digests for the same 160 rows. Halving such a batch should cure it, and was not built.
- A column that awaits a decision cannot be compared, so it may be listed again at the table's next rewrite.
- An `UPDATE` that rescales old rows is unseen in closed days, as any `UPDATE` is.
- An expression that changes no row of the compared days, as for a tag that has been silent, passes for a widening.
- A closed day that the plant has updated makes a later plain widening look like a rewrite. So does a column that has been null or zero of late, but not always. The operator then gives `--keep`.

## Wrong guesses

- That only the altered column's row in `pg_attribute` changes. On Debian's 15.20, a rewriting `ALTER COLUMN ... TYPE` gave every column a new `xmin`, where 14.23, 16.14 and 18 passed the same test.
  The first build paired a key only with columns that were not suspect, so it missed a swap of keys there. Each other column now counts unless its own values have changed.
- That equal multisets of one column would do. Readings at even times have the same keys and times after a swap or a shift.
