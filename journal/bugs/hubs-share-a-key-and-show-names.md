# Hubs share a key, and show all names (open)

**Found by** reading the design.

**How it showed.** It has not been run. One hub cannot be shut out without the others, and every person can list a hub's tables, columns and people.

**Cause.** A hub's key is derived from the channel key alone. PostgreSQL's catalogs are open to all.

**Fix.** None was tried in code. A plant shows the same kinds of names to all who may log in, and clients need them. A hub differs only for a plant that hides its catalogs, or a person who has no mapping there.
A key for each hub needs a list of hubs in every mirror's key file. Until then, a rotation of the channel key shuts one out.

**Test.** None.
