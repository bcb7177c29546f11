# A hub's sessions outlived certificates and accounts

**Found by** reading the manual's exceptions. A revoked certificate, a disabled account or a passed expiry date stopped only new logins.

**Cause.** PostgreSQL judges these only at a login, and the hub asked the directory only for names.

**Fix.**
- A login by certificate leaves its verified chain in a file. The supervisor verifies it again when the authorities or lists change, or a date in it passes. `pg_stat_ssl` would not do: it cuts the issuer's name short, and has no dates or intermediate certificates.
- Searches ask for the attributes by which directories close an account, and leave those accounts out. A `[[person]]` with `login = "ldap"` gets a search of their own.

An expired revocation list ends no session, since it would end everybody's. Nor does a lockout after wrong passwords, which anybody can cause.

**Cost.** One search for each such person at each refresh. A member whose account is closed can no longer log in by certificate or ticket.
Active Directory's and 389's attributes have only unit tests. A session still outlasts its Kerberos ticket, and the hub cannot ask a KDC about an account.

**Tests.** `test_sessions_by_certificate.py`, `test_directory_in_trouble.py`, `closed_accounts_test.cc`.

**Later.** A model-run trial of the fixes found that an account whose name the hub may search for, but not read, counted as closed. Such an entry is now kept (`test_sound_directories_that_a_hub_refuses.py`).
