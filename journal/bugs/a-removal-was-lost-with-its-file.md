# A removal was lost with the rest of its file

**Found by** model-run trials of rights and of the operator's tools. A deleted person stayed in if a mapping still named them, or if a site file was refused in its trial. A service that started on a full disk dropped the new file with no warning.

**Cause.** Removals were taken only from a file that passed all checks. The service forgot the file once its trial had passed, and kept its warning on the same disk.

**Fix.** `hub/node/removals.cc` edits the TOML of the file in force, so the result is a valid file that only takes away. Reading the refused file leniently was the first idea, but a mistyped verifier would then have become a plain password. A file counts as cut short if it lacks the last value of the previous one, unless only one person is missing. The service tries until the file's programs run, and keeps its warning in memory. A refused site file's mappings and passwords still wait, since either could let somebody in.

**Tests.** `removals_test.cc`, `test_removal_in_a_refused_file.py`, `test_taking_access_away.py`.

**A leak of the first fix.** For a site file, it took only the membership from a person who had left a group. A model-run trial showed that they then got the next mapping, which gave more. They now lose their login until the file is mended. A directory group's members are not known, so its removal waits.
