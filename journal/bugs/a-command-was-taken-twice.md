# A command was taken twice

**Found by** `DataDirTest.ACommandIsTakenOnceAndOneLeftFromBeforeTheStartNever`, in one run of CI. With a node that looks without a pause, 2 to 7 of 300 commands were taken twice.

**Cause.** A starting node drops the files of commands that nobody waits for, so a giver whose file has gone makes it again. It could not tell that from a node that had taken it at once.

**Fix.** The file is executable until its giver has locked it and seen that it is still there, and the node takes none that is.

**Cost.** None.

**Test.** `DataDirTest.ACommandIsTakenOnceHoweverQuickTheNodeIs`.
