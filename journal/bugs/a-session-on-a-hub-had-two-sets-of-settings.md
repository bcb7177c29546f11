# A session on a hub had two sets of settings

**Found by** a model-run test of clients and connectors.

**It showed** with a plant's view that groups by day. From a JVM in UTC, `WHERE day = '2026-01-05'` gave 0 for 24. So did an open session that set nothing, once the plants had changed their zone.
A custom setting such as `app.units` never reached a view. Two known issues had the same root: everybody got one role's settings, and a new session had a zone that the plants had just left.

**Cause.** Views and policies ran by the settings of the mirror's session, the query's own expressions by the hub's, and nothing compared them.

**Fix.** Each scan begins with one more statement, in the same round trip. It passes on what the session or the operator has chosen, by `set_config()` as the plant's role.
It also returns the plant's value of each other setting that the query may depend on, and where the search path finds the table's name.
If one is not the hub's, an old connection is replaced, and on a new one the query fails with both values.

Passing every setting on would have been less code. But a person whose role has its own zone would then have got another role's in the plant's views too.

**Cost.** One small statement for each scan, which was not timed. Queries that depend on a setting fail for up to 10 s after the plants change it.
A view or policy now follows `postgres.timezone` and a reader's `SET`, as it follows the role's `SET` on the plant. A chosen zone or locale that a mirror lacks fails every query of that historian.

**Tests.** `test_settings_that_drivers_send.py`, `test_zone_that_no_plant_has.py` and `test_settings_of_the_plants.py`, in `tests/e2e/hub`.
`test_answers.py` had asserted the split, by copying a view's rows once for sessions of all zones. Its local union now has the same view and condition.

**Later.** A model-run trial of the fixes found that choosing a text search configuration of the hub's own failed every scan. A mirror that lacks it now keeps the plant's.
`test_sound_queries_that_a_hub_refuses.py` has that. [Custom settings](a-set-on-a-hub-overruled-the-plants-setting.md) are no longer passed on, and [people get their roles' settings](a-person-on-a-hub-lacked-their-own-settings.md).
