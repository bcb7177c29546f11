# Verify called half a copy complete

**Found by** a model-run test of the operator's tools.

**It showed** as `complete: true` for a resumed base copy whose first pass was missing.

**Cause.** It looked at each pass alone.

**Fix.** It asks `HasAllPasses()`, as a receiver does, and lists a patch as one. It costs nothing.

**Test.** `tests/e2e/exports/test_signed_history.py`.
