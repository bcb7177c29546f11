# A frozen hub was live

**Found by** a model-run test of the operator's tools. With its PostgreSQL suspended, a hub said `live` for 264 s.

**Cause.** It gave its last status at any age, while the thread that renews it waited out two timeouts.

**Fix.** Another thread tries the readers' port every 2 s, and the hub is `halted` once the server has taken no connection for 12 s.
A limit on the age of the status would have alarmed for nothing, since a sound look at many plants can take minutes. The try needs no login, so a full hub passes it.

**Cost.** One short process of PostgreSQL every 2 s. A server that takes connections and then hangs still shows only after those timeouts.

**Test.** `tests/e2e/hub/test_frozen_server.py`.
