# A frozen session on an audit mirror

**Open.** **Found by** a model-run test of the fix for sessions that never end, in two ways, each after `SIGSTOP` of a reader's server process.

- Its role was given `NOLOGIN` on the plant. The standby restarted after 12 s, which ended another role's audit. `Watch` restarts when it fails while the gate holds replay, as in 0.3.0.
- Its database was dropped. Replay was still held after 38 s, and the warning named neither the reader nor the process.

No fix has been tried, and no test shows either yet.
