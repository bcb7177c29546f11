# One failing filter froze every group

**Found by** a model-run test of rights. One group outgrew the directory's limit on a search, and a leaver of another group stayed in.

**Cause.** A search gave up at its first error, and the hub kept all the old members.

**Fix.** Each filter's answer counts by itself, and a filter that one server fails is put to the next. A reload asks only for the filters that it adds.

**Cost.** It [gave that group's new members a wider mapping](a-failing-group-gave-a-wider-mapping.md), which has since been fixed.

**Test.** `test_directory_in_trouble.py`.
