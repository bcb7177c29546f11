# A call reached another definition

**Found by** model-run trials of the hub, and of other systems' public bug reports.

**How it showed.** There were four ways.

- North had `to_kv(numeric)` and south `to_kv(int)`. North's 1.499 came out as 1, and the columns of its rows changed places.
- With `in_volts(float8)` and `in_volts(kilovolts)`, a plain `numeric` went to the second, and gave 1,000 times the value.
- A column that had left its domain still got the domain's `abs`.
- `label(t)` gave the column `label`, since the function of a table's row had no stub.

**Cause.** The hub chose among stubs that were not faithful to the plant's candidates, and the mirror never confirmed the choice.

**Fix.** PostgreSQL's choice among some candidates is also its choice among fewer that include the winner. So three things make the hub's choice the plant's.
Every function has a stub, if only one that refuses. A domain stays a domain wherever a name has several definitions, also in results. And each mirror proves that it has the chosen signature, and that the columns have the domain that led to it.

**Cost.** A call fails on a plant that has the name only for other types, even where an implicit cast once gave the right answer.

**Not built.** We looked for a way to ask the mirror's parser which function a call would find. SQL has none, and a description of the statement gives only the result's type.

**Test.** `tests/e2e/hub/test_choice_of_definition.py`.
