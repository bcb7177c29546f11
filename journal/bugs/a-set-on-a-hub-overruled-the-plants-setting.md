# A `SET` on a hub overruled the plant's setting

**Found by** a model-run trial of [the fix that passed a session's settings on](a-session-on-a-hub-had-two-sets-of-settings.md). No release had the bug.

**How it showed.** A plant gave its role `app.tenant = ours`, and a policy went by it. After `SET app.tenant = theirs` on a hub, a person saw the other tenant's rows.

**Cause.** Each scan passed on all the session's custom settings, as if the plant's role had set them. But a person on a hub cannot log in as that role.

**Fix.** No custom setting is passed on. If the session has one with another value than the plant's, the mirror looks through the views, policies and functions behind the scanned table.
The query fails if any of them names the setting, or reads a setting whose name it works out.

**Cost.** A plant's view cannot be steered from a hub, as in 0.5.0. A session that has set a custom setting runs one query of the catalogs with each scan.

**What failed.** Guarding only the settings that the plant has given a value was rejected. A policy may also trust that one such as `app.admin` is not set.

**Test.** `tests/e2e/hub/test_custom_settings.py`.
