# Expiry took what it could not read for old

**Found by** a model-run test of restores. After one flipped bit, expiry deleted the only signed copy, or a period that was a minute old. Nothing warned.

**Cause.** A damaged snapshot expired once a later one was old, even if it was the last signed copy. A period was dated by its last readable WAL, and was old if it had none.

**Fix.** A thing goes only when a later, fit snapshot takes its place, and only a later period can date an earlier one. The mirror warns of what expiry cannot read.

Keeping every data file beside a damaged copy would have filled the vault. So data files now say if the standby wrote them, and those go on expiring.

**Cost.** An earlier period stays until the next one's first snapshot is old. A damaged snapshot of the standby still holds back its period's data files, for one window at most.

**Tests.** `test_expiry_needs_proof.py`, `expiry_test.cc`.
