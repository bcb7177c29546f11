# A mirror reread a refused file at its turn to restart

**Found by** a model-run trial of reloads.

**How it showed.** One reload succeeded while the sibling was down, and a second was refused for a misspelt key. When the sibling returned, the mirror ended and could not start.

**Cause.** A mirror restarts by ending its process, and the next process reads the file as it is by then.

**Fix.** A mirror asks for its turn only while its file and ports pass a trial. Otherwise it keeps running, and shows why. The text that the file had at a `pgdiode restart` is trusted in what this process cannot judge: keys of a newer release, and directories that its sandbox makes read-only.

**What failed.** At its turn the mirror tried the file again, and if that failed it restarted within its process with the last good settings. A model-run trial under systemd then added `ReadWritePaths=` and a vault there, as the manual says. The file was tried in the old sandbox, so `pgdiode restart` succeeded and no vault began. That is worse than a mirror that is visibly down, so the change was undone.

Storing the accepted file was weighed, but a start would then obey a file that the operator cannot see.

**Test.** `test_refused_file_at_a_mirrors_turn.py`.
