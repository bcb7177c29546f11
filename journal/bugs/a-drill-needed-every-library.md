# A drill needed the library of every type

**Found by** a model-run trial of the fixes.

**It showed** with a type whose library only the plant had, in a database that nobody read. The drill failed, while the mirror and restores worked.

**Cause.** To compare rows, a drill calls each type's output function.

**Fix.** If the library or the function is missing, the table is read again, with sizes for the values of types that are not built in. Doing that always would have left out the content of installed extensions' types.

**Cost.** In such a table, a wrong value of the same size goes unseen, unless it lies in the TOAST table.

**Tests.** `tests/e2e/past/test_drill_without_a_library.py`.
