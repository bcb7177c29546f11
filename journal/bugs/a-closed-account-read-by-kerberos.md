# A closed account went on reading by Kerberos or certificate

**Found by** a model-run test of clients.

**How it showed.** Such a `[[person]]` kept a session on a hub, and logged in again, after the directory had disabled the account.

**Cause.** The hub looked up only the accounts whose password the directory checks.

**Fix.** It looks these up too. A closed entry shuts the person out. A missing one does not, since a program's certificate may have none.

**Cost.** One search for each such person at each refresh.

**What failed.** Nothing. A session that outlasts its Kerberos ticket is no bug: PostgreSQL checks a ticket only at the login, on the plant too. It passes no `time_rec` to `gss_accept_sec_context`.

**Test.** `test_a_closed_account_counts_for_a_person_with_a_certificate`.
