# A hub ignored a plant's cast to text in a concatenation

**Found by** a model-run test of clients and hubs.

**How it showed.** The plant had its own cast from `date` to `text`. `'on ' || day` gave `on 05.01.2026` there, and `on 2026-01-05` on the hub. `quote_literal()` differed too.

**Cause.** Those functions cast their argument. For them, the hub looked only for a cast from a type of the plant's own. For a written cast, it also looked at built-in types.

**Fix.** Both use one test of the source's type, so the hub refuses the expression and names the cast.

**Cost.** None where a plant has no such cast.

**What failed.** The first fix of casts had tried a concatenation only with an enum.

**Test.** `tests/e2e/hub/test_own_definitions.py`.
