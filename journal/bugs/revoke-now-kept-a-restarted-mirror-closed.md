# `keys revoke --now` kept a restarted mirror closed

**Found by** a model-run trial of the fixes to keys.

**How it showed.** On a plant that writes, a mirror that restarted after the revocation stayed closed until the plant had a new key.

**Cause.** The mirror replays past the recorded position before it gets the new key file. A restart needs that WAL again, and the mirror judged its own spool by the new file.

**Fix.** Frames in a mirror's own spool were accepted as they came. Their signatures are still checked, but only `--everything` withdraws them.

**Cost.** A restarted mirror shows what it showed before, which could include a thief's WAL. The manual has `--everything` for that. Receivers still withhold those frames, so a mirror that also loses its spool waits.

**What failed.** Nothing.

**Test.** `test_restart_after_revoke_now.py`.
