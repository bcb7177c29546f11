# A hub did not send COLLATE

**Found by** a model-run test that tried other systems' public bug reports.

**It showed** as 42P22 for `code = label COLLATE "C"`, where the two columns had different collations. The plant answers that query.

**Cause.** The planner turns the clause into a mere change of type, so the mirror had to choose between the columns' collations.

**Fix.** Wherever an expression combines columns of text, they are sent with `COLLATE "C"`. All that is sent goes by bytes, so that stands for any deterministic collation.
Naming it on every column would have kept mirrors from using their indexes.

**Cost.** A mirror may not use an index on an expression of two text columns, or on a `CASE` with one.

**Test.** `test_two_columns_of_different_collations_are_compared_on_the_mirror`, in `tests/e2e/hub/test_text_rules.py`.
