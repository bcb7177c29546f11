# An edited locale sorted otherwise, unseen

**Found by** a reading of the manual's limits.

**How it showed.** A mirror's `de_DE` had other rules than the plant's, under the same version of glibc. It put `d` before `ch`, as `live`.

**Cause.** Only versions were compared.

**Fix.** Both sides sort about 12,000 strings by each collation in use, and take their upper and lower case. The inventory has the plant's digests. A mirror refuses a database if one of its own differs.

**Cost.** Some 50 ms of the server's time for each collation, at most once a minute, and 38 bytes of inventory. Locales such as `C` cost nothing.

**What failed.** Two ideas were dropped. The locale's files cannot be compared, since the sender may run on another machine. And `initcap` follows ICU's rules for words, which can change while the order does not.

**Left.** Senders of 0.5.0 send no digests. A sample misses an edit to a rare character. Only 40 collations are compared, and none that only a query names.

**Test.** `tests/e2e/settings/test_edited_locale.py`.
