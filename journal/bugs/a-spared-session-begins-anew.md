# A session that is spared for its transaction can begin another

**Found by** a model-run test of [the fix for a new extension](a-new-extension-ended-audits.md). `COMMIT; SELECT` in one message was answered without the plant's new library.

**Cause.** The gate only polls for the end of a spared transaction.

**Test.** `test_spared_session_begins_anew.py`, which is expected to fail.

Open. No fix has been tried.
