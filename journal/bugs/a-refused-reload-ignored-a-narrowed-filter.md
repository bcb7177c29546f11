# A refused reload ignored a narrowed filter

**Found by** a model-run test of clients.

**How it showed.** A reload took a man out of a group's `ldap_filter`, and failed for an SQL file. He went on reading.

**Cause.** The hub judged the new file by the old filter's members.

**Fix.** It asks the directory about the refused file's filters and base, at once and at each refresh, and withdraws the groups and mappings that the answers deny.

**Cost.** Those searches, until a reload succeeds. A filter with no answer, such as a malformed one, removes nobody.

**What failed.** Nothing.

**Test.** `test_a_narrowed_filter_counts_in_a_refused_reload`.
