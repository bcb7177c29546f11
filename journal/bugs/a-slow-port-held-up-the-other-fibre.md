# A slow port held up the other fibre

**Found by** a model-run test of the link.

**It showed** as 87 s of lag with two fibres, when the port of one fell to 10 Mbit/s.

**Cause.** One thread wrote each batch to every outlet in turn, and the write blocked.

**Fix.** Writes no longer block, and the quickest port sets the pace. Another may hold it up for 20 ms at once and a fiftieth of
the time. Beyond that it loses packets, and `trouble` names its address. A lone port is waited for as before.

**Tests.** `tests/e2e/shipping/test_twins.py`.
