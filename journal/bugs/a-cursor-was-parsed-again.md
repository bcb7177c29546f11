# A cursor's functions were parsed again

**Found by** a model-run review of the fix for cursors' helpers, which had caused it.

**How it showed.** Under `READ COMMITTED`, the plant put a view earlier in the search path and made an unrelated function. Once the session called that function, its open cursor gave 10 for 1.

**Cause.** Before a fetch, all stored plans were dropped if any function that the session had planned was newer than the cursor. Parsing them again bound the newest names.

**Fix.** They are dropped only if such a function was replaced. That is the case that the first fix was for.

**Left.** It takes both a replaced function that the session calls and a newly shadowed name. Dropping only the plans that depend on that function would narrow it further, and was not built.
The same review found that a cursor over an enum of 20,000 labels takes 50 ms to open, and that labels print slowly beside 1,000 held cursors.

**Test.** `test_cursor_parsed_again.py`, whose `replaced` case is expected to fail.
