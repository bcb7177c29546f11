# Files that admitted nobody passed a hub's checks

**Found** among the known issues. With an expired revocation list, without the root's list, or with an empty keytab, every such login failed, while the status and `check` said nothing.

**Cause.** The hub only copied the keytab, and only parsed the lists.

**Fix.** The status warns of each, and `check` repeats that. The files are still taken, since an expired list may revoke somebody.
An authority that has no list gets a warning only if one below it has a list: a company's bundle often has authorities that issue nothing to people.

**Cost.** None. A keytab with wrong or old keys still passes, since only the KDC knows.

**Test.** `test_logins_that_fail_unseen.py`.
