# An import took a slow mirror for a stopped one

**Found by** a test of imports, whose set-up failed on a loaded machine with "a mirror is not reading it".

**Cause.** At a full receiver, `import` gave up when no frame had been taken for 5 s. A mirror reads nothing for longer while its disk stalls or its replay is far behind.

**Fix.** A mirror asks for the catalog ten times a second on a thread of its own. The receiver tells `import` whether one that has yet to read the window has done so in the last 5 s, and `import` then goes on waiting.

**Cost.** One more byte in the reply to a store. A mirror that runs and will never read the WAL keeps `import` for 10 minutes before it fails. A slow mirror behind a peer is not known, so that import fails and names its `--from`.

**Test.** `test_an_import_waits_for_a_mirror_that_runs_on_a_slow_disk`.
