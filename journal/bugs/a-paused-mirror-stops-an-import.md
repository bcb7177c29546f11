# A paused mirror stopped an import for all

**Found by** a model-run test of [the fix for imports](an-import-moves-the-gap.md). One of two mirrors was stopped for 4 s. `import` exited 1, and the `--from` that it named ended neither halt.
A mirror that stayed frozen was left at its gap with exit 0.

**Cause.** The window moved on after 2 s. The mirror that returned was then the slowest reader again, though its next WAL had been evicted. And the end of an import judged only the window.

**Fix.** A reader that the window has left does not hold it back. The receiver remembers where each mirror last asked, and the end of an import names the lowest hole at which one stands.
If the export has that WAL, `import` goes back for it. The window still waits 1 s for readers to begin and 2 s for one that pauses, but that now decides only how many passes it takes.

**Cost.** At a full receiver, a mirror that was retired inside the export's range makes `import` exit 1, after it has served the others. That lasted until the receiver restarted.
Now it lasts until the mirror has been silent for 10 minutes (`RetentionTest.AMirrorThatHasLongBeenSilentFailsNoImport`). One that returns later halts and names its range.
Each fetch looks its mirror up by name.

**What lost.** To wait for the slowest reader with no limit would let one dead mirror stop the import for all.

**Test.** `test_import_beside_a_paused_mirror.py`.
