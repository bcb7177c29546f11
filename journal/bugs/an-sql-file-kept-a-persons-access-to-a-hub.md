# An SQL file kept a person's access to a hub

**Found by** a model-run trial of the fix for removals on a hub.

**It showed** in two refused reloads. With an SQL file that could not be read, a removed person still logged in. With one that failed, a person who had lost her mapping still read the plant.

**Cause.** The files were read as part of the configuration, before anybody was shut out. And shutting out left the mappings alone.

**Fix.** A reload reads the files after it has shut people out. If it is refused, it compares each person's role at each historian with the one that it would have given them.
Where they differ, the person is mapped to no role until a reload succeeds.

**What was rejected.** Taking the new mappings whole, or taking the person out of the old one. The first mapping that fits decides, so either could give a role that neither configuration gives.

**Cost.** The hub cannot tell which of two roles may read more. So a refused reload that changes everybody's role leaves everybody without one.

**Test.** `tests/e2e/hub/test_taking_access_away.py`.
