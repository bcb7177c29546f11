# A key was enrolled unseen

**Found by** a model-run test of the operator's commands.

**How it showed.** Another public key was put before the plant's in an enrolment. The printed fingerprint matched, and nodes accepted both keys.

**Cause.** `site add` and `prepare` printed only the last key.

**Fix.** Both print every key, and `site add` enrols the very keys that it prints. Earlier keys cannot be left out, since the plant may have signed with one whose enrolment was lost.

**Cost.** More fingerprints to compare after a rotation.

**Test.** `test_every_key_that_is_enrolled_has_its_fingerprint_printed` in `tests/e2e/sites/test_commands_that_accept_too_much.py`.
