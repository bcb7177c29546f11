# Logins to a hung directory filled a hub

**Found by** a model-run test of rights. Logins spun long after their clients had left, until people with passwords of their own got `too many clients already`.

**Cause.** PostgreSQL's LDAP login was in [the same handshake](a-hung-directory-server-kept-leavers-in.md), where it cannot act on `authentication_timeout`.

**Fix.** The wrapper gives the server's libldap the same layer, once, in the postmaster. Killing such a login from outside would have restarted the whole server.
The supervisor also moves servers that fail its own login to the end of PostgreSQL's list, or with STARTTLS no password would be checked while the first one hangs.

**Cost.** A login fails if the directory says nothing for 5 s in a handshake. libldap looks up the machine's own name when the postmaster first calls it.

**Test.** `test_directory_in_trouble.py`.
