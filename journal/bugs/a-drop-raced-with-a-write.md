# The drop of a segment raced with a write to it

**Found by** a model's reading of the spool.

**Cause.** `Drop` forgot a segment and then removed its file, and `Write` opened the file with no lock. A frame could be listed though its file was gone, which later counted as damage.
Or a file was made that nothing listed, outside the quota until the next start. Receivers drop segments that they collect again, so both can meet.

**Fix.** Writes to one segment and its removal take turns. Other segments do not wait.

**Cost.** Two more short locks for each frame stored. A live frame waits for a repaired frame's write to the same file.

**Test.** `SpoolTest.AFrameThatIsStoredWhileItsSegmentIsDroppedIsKept`.
