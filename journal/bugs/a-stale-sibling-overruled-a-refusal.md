# A stale sibling overruled a refusal

**Found by** a model-run trial of rights. The live mirror refused a revoked table or a dropped role, and the hub then got the rows from a mirror that was cut off.

**Cause.** Scans and routes took a refusal for a mirror that is down.

**Fix.** A mirror's refusal of a login says how far it has got, if the plant's rights are the cause. For the rest of that scan or login, no mirror that is behind it answers, and a live one gets 2.5 s to catch up. A refusal for the machine's own reasons, such as its locale, bars nobody.

At first the hub kept no memory of refusals, so a stale mirror still answered while the live one was down. Now a file for each historian and role has the furthest refusal, from a login, a scan or an error within a route. Only `stale` and `halted` mirrors are held to it, since the others hear revocations by themselves, so a query of live mirrors reads no file. Where the hub has no position, as within a route, the mirror needs a commit from after the refusal.

**Costs.** The hub cannot tell a revocation from a right that the role never had. So after any "permission denied", a sibling that was already cut off answers nobody with that role. The file is not synced, so a power cut of the hub can forget the last half minute.

**Tests.** `test_refusal_of_a_sibling.py`.
