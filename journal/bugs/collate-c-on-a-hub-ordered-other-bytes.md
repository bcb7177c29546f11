# `COLLATE "C"` on a hub ordered other bytes

**Found by** a model-run trial of the hub's rules for text.

**It showed** as another order than that of a plant in `WIN1252`, on a hub in UTF-8.

**Cause.** Any `COLLATE` clause switched the hub's check off. But `C` and `POSIX` order bytes, which differ between encodings.

**Fix.** Ordering a plant's text by those two fails unless its bytes are in the hub's order. The hint names `ucs_basic`, which such a plant does not have.

**Cost.** Such a query fails with 42P22. Any other named collation still has the hub's version of its library, since that is how a reader chooses the hub's rules.

**Test.** `tests/e2e/hub/test_text_rules.py`.
