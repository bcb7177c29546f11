# A failed write made a vault pass over data

**Found by** a model-run trial of the vault.

**How it showed.** After one failed write, a vault began its next period too late or never, or stored no late WAL. It gave no warning afterwards.

**Cause.** The recorder noted a copy as placed, and `LateWal` noted a run as tried, before the write. A failed listing also emptied the inbox.

**Fix.** Both note it afterwards, and forget all that they knew of the files after any failure. The inbox removes only a collection that it cannot read.

**Test.** `LateWalTest` fails each write, rename and sync in turn. `test_vault_goes_on.py` has the two beginnings of a period.
