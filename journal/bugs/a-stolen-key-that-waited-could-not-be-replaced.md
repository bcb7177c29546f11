# A stolen key that waited its turn could not be replaced

**Found by** a model-run test of the operator's tools. `keys rotate` offered the stolen key again, and `enrol` advised `keys rotate`.

**Cause.** It made a key only if none was waiting.

**Fix.** It always makes one, and the one that waited loses its secrets. An option was suggested, but an operator who does not know of it would activate the thief's key.

**Cost.** Each `keys rotate` needs its own `enrol`. **Test.** `test_a_stolen_key_that_waits_its_turn_can_be_replaced`.
