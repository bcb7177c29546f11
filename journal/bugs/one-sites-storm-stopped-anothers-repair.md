# One site's storm stopped another's repair

**Found by** a model-run test of the link.

**It showed** as a quiet site on a shared fibre that took over 30 s to heal a cut of 1 s.

**Cause.** Any site's live frames went before all repair, however far the quiet site was under its share.

**Fix.** Beside a backlog that has stood for 2 s, or once they are 8 s late, a site's blends rank with live frames, up to its
equal share. A storm takes longer by that much.
Doing so whenever repair had waited a second delayed a busy site that was keeping up, and so did letting visits in.

**Tests.** `LinkTest.AStormAtOneSiteLeavesAnotherItsShareForRepair`, `tests/e2e/shipping/test_repair_turns.py`.
