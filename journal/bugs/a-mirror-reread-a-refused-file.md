# A mirror reread a refused file at its turn to restart

**Found by** a model-run trial of reloads.

**How it showed.** One reload succeeded while the sibling was down, and a second was refused for a misspelt key. When the sibling returned, the mirror ended and could not start.

**Cause.** A mirror restarts by ending its process, and the next process reads the file as it is by then.

**Fix.** None yet.

**What failed.** At its turn the mirror tried the file again, and if that failed it restarted within its process with the last good settings. A model-run trial under systemd then added `ReadWritePaths=` and a vault there, as the manual says. The file was tried in the old sandbox, so `pgdiode restart` succeeded and no vault began. That is worse than a mirror that is visibly down, so the change was undone.

Storing the accepted file was weighed, but a start would then obey a file that the operator cannot see.

**Test.** `tests/e2e/bugs/test_reloads_that_mislead.py` is expected to fail.
