# Two ways past the check of SQL functions

**Found by** model-run tests of [that check](a-running-query-took-up-a-newer-definition.md), and by reading for JIT. On PostgreSQL 18 a running query took up a replaced SQL function part-way:
it gave 31 for 4 if that was the step of a window aggregate, and 22 for 4 under JIT.

**Cause.** An SQL function whose calls are reported is never inlined, so the library asks for reports only of the one that PostgreSQL has just said it will execute.
A window aggregate names three functions before it looks any up, so the last hid the others. JIT asks a second time, through `fmgr_symbol`, was told "no", and called the function directly.

**Fix.** `preload/function_calls.cc` remembers the last three names. It also says "yes" whenever the question comes from `fmgr_symbol`, which it tells by the return address.

**Rejected.** To say "yes" while a query starts. A hash aggregate that spills is compiled again later, and would then call the function directly on the wrapper's state, which could crash.

**Cost.** On 18, compiled calls of SQL functions that are not inlined go through the wrapper too.

**Left, by reading.** An extension that sets `needs_fmgr_hook`, such as sepgsql, hides the return address, so JIT passes the check there as before.

**Tests.** `test_a_running_query_has_one_version_of_a_definition_or_fails[window]` and `test_a_compiled_query_has_one_version_of_a_function_or_fails_on_18`.
The second is skipped without JIT, which conda-forge's 18 lacks. It was run with `llvmjit.so` built for that server with LLVM 14, and failed without the fix.
