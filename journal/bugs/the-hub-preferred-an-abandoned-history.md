# The hub preferred an abandoned history

**Found by** a model-run trial of clients and connectors.

**How it showed.** A plant was restored. One mirror was reseeded, and its sibling still waited at the fork. When the fibre dropped out, routes and `allow_stale` gave the sibling's rows.
Sessions then stayed there, even one that had only read `pgdiode.historians`. In a second case, a session that read `pgdiode.history_coverage` after a restore went back without an error.

**Cause.** The freshest mirror was the one with the highest WAL position, which means nothing across a fork. And every question to a mirror's catalog counted as the supervisor's survey, which may follow a plant backwards.

**Fix.** One type, `Freshness`, orders mirrors for scans and routes: by position within one history, and by the last commit otherwise. Only the supervisor surveys. A stale mirror's state alone does not bind a session to it.

**Not built.** Times alone would be simpler, but they mislead after the plant's clock has been set back.

**Test.** The last two in `tests/e2e/hub/test_restored_plant.py`.
