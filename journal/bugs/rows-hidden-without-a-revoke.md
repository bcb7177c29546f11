# Rows that the plant hid without a REVOKE stayed readable behind an audit

**Found by** a model-run test of rights. Narrowed views and large objects were known limits.

| What showed | Cause | Fix |
|---|---|---|
| A detached partition, a narrowed view, a policy's replaced function | Not reported | Each entry has its parents and a hash of its definition |
| A setting of the database or of all roles, or a role's first value | Only a role's own were reported | A new kind of entry has each role's effective values |
| A new group that a policy excludes by `NOT pg_has_role` | Only a policy's list of roles counted | Any new membership raises a doubt |
| A revoked column could be read again once it was dropped | A dropped column is reported as open to all | It keeps the holders of the mirror's earlier entry |
| `CONNECT` was revoked from a `NOINHERIT` reader whose group kept it | Every group counted | Only inherited ones count at a login |
| A new owner of one of over 1,000 large objects | None was reported | Of the 1,000 last written, those out of their OIDs' order are, and each owner's highest |

The first three share one rule. Any such change is a doubt, and the standby is asked who relies on the thing, through parents, views, policies and functions.
Those readers are refused unless the change is proven harmless: they have a grant on the partition, may read all of the view's tables, or the policy can only widen.

**Wrong guesses.** The effective settings were first compared like rights, so `ALTER DATABASE ... SET` ended every audit. Retention detaches and then drops, so the sender keeps a detachment back for 5 s.

**Cost.** A view that is widened also shuts out those who read only through it, and a replaced `SECURITY DEFINER` function all who may call it, until replay catches up.
A detached partition counts 5 s late. The plant hashes its own views and functions. All but the third and fifth rows need an upgraded sender. Older mirrors ignore the new kinds.

**Left.** Rights on dropped objects do not count, since retention must end no audit. For that reason a `REVOKE` that is followed by the drop
within one reading is missed, and in a database that the sender may not enter, a drop still undoes a `REVOKE`.

**Later.** A model-run trial of the fixes found that replacing a function in a closed schema ended audits. Such a function now counts only if a stored object, such as a view, calls it.
It also found that sorting a million large objects at each reading delays revocations by 5 to 13 s, where they took 1.8 to 3.7 s. That search now rests by itself, so it delays only a new owner.

| Still missed | Fix |
|---|---|
| A view was dropped and made again, under a new OID | Its entry has a hash of its name, and is compared with the standby's view of that name |
| The owner of a view or a `SECURITY DEFINER` function lost a table | Any role's loss is a doubt about what that role owns |
| A grant on a detached partition was useless | The reader must also have its schema, and be free of its row security |
| A narrowed view called a closed function | The reader must also be able to call all that the view does |

A view's grants often come in a later commit, so the sender keeps a new view's name back for 3 s. The first attempt failed, since the mirror asked about each OID only once, before it knew the name.
If a view is made again over tables or views that were too, it counts as changed.

**Tests.** `test_reliance_misjudged.py`, `test_rights_lost_behind_an_audit.py`.
