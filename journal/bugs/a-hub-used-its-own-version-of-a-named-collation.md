# A hub used its own version of a named collation

**Found by** a model-run trial of the hub's text rules.

**How it showed.** `upper(name COLLATE "en-x-icu")` gave a capital that the plant's older ICU lacks.

**Cause.** The hub compared versions only for the columns' own collations.

**Fix.** The survey brings each plant's versions of the C library and of ICU. If one of a table's plants has another than the hub, no built-in collation of that library may order its text or tell its case.

**Cost.** Such a site must use `C`, `ucs_basic` or a collation from an SQL file.

**What failed.** Nothing.

**Test.** `tests/e2e/hub/test_text_rules.py`.
