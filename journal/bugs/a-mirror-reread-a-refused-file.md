# A mirror reread a refused file at its turn to restart

**Found by** a model-run trial of reloads.

**How it showed.** One reload succeeded while the sibling was down, and a second was refused for a misspelt key. When the sibling returned, the mirror ended and could not start.

**Cause.** A mirror restarts by ending its process, and the next process reads the file as it is by then.

**Fix.** At its turn the mirror tries the file and its ports again, and ends only if they pass. Otherwise it restarts within its process, with what the last successful reload checked.
If that can no longer start either, it keeps the settings that it had. The status shows the refusal.

**Cost.** A planned restart takes up to 250 ms longer, plus the trial. A restart within the process does not take up a new `pgdiode` program. A crash still reads the file as it is.

**What failed.** Nothing. Storing the accepted file was weighed, but a start would then obey a file that the operator cannot see.

**Test.** `test_refused_file_at_a_mirrors_turn.py`.
