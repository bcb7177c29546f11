# A hub took the person for the user in a search path

**Found by** a model-run trial of the fix for the hub's settings.

**It showed** on a plant whose role `reader` has a schema of its own name. `SELECT count(*) FROM sites` gave 1 on the mirror, from `reader.sites`, and 3 on the hub, from `public.sites`.
A person with the name of a plant's schema had the opposite fault.

**Cause.** The hub copied `"$user"` from the plants' search path, where it means the role. On the hub it means the person.

**Fix.** If a mapped role has a schema, the hub puts that in its place. If only some other role of the hub has one, it leaves the item out.
Where mapped roles would find different tables, somebody must choose a path. Only schemas on the paths now count for that.

**Cost.** All people share one search path, so such a site's queries fail until the operator or the session sets it.

**Test.** `tests/e2e/hub/test_one_plant_needs_no_choice.py`.
