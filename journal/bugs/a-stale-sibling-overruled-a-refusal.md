# A stale sibling overruled a refusal

**Found by** a model-run trial of rights. The live mirror refused a revoked table or a dropped role, and the hub then got the rows from a mirror that was cut off.

**Cause.** Scans and routes took a refusal for a mirror that is down.

**Fix.** A mirror's refusal of a login says how far it has got, if the plant's rights are the cause. For the rest of that scan or login, no mirror that is behind it answers, and a live one gets 2.5 s to catch up. A refusal for the machine's own reasons, such as its locale, bars nobody. The hub keeps no memory of refusals, so a stale mirror still answers while the live one is down or admits nobody at all.

**Tests.** `test_refusal_of_a_sibling.py`.
