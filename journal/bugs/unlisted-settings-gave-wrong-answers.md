# Custom settings that the sender could not list gave wrong answers

**Found by** a model-run test of clients. Without the sender's grant on a text search schema, `app.site` read as `''` once a transaction had set it, and as NULL under JIT. The plant gave `'north'`.

**Cause.** The fix for [that schema](text-search-schema-stopped-the-monitor.md) let mirrors open, and made an error only of a NULL from `current_setting(name, true)`.

**No rule on the mirror is sound.** A library that loads on first use takes its settings from the same unlisted lines, and reads them in C. With `pg_trgm.similarity_threshold = 0.9`
on the plant, `'boiler' % 'boilers'` was true on the mirror and false on the plant.

**Fix.** That fix is undone. The grant counts as any other that is missing: the log crosses, mirrors are closed, and they and the sender give the SQL.
Stale mirrors, as in 0.3.0, would go on answering with the old settings.

**Cost.** A plant that sets such a configuration server-wide closes its mirrors until the grant.

**Test.** `test_unlisted_settings.py`.
