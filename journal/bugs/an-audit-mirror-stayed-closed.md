# An audit mirror stayed closed

**Found by** a model-run test of recorded histories.

**It showed** when a mirror whose replay waited for an audit lost its receivers and was restarted. It stayed closed until one answered.

**Cause.** The machine's memory was written only as the standby read WAL. So the tip was past it, and the next start took that for WAL
that no receiver had noted.

**Fix.** An open mirror also writes the memory as its tip moves. That costs at most one more write to memory for each reply of a receiver.
A kill between storing a frame and that write still needs a receiver.

**Tests.** `RecorderTest.WalThatWaitsForReplayNeedsNoReceiverAfterARestart`, `tests/e2e/serving/test_held_wal.py`.
