# A hung directory server kept leavers in

**Found by** a model-run test of rights. The first of two servers accepted connections and said nothing. The hub never asked the second, so a leaver went on reading, and each try left a spinning thread.

**Cause.** The failover was left to libldap, whose time limits do not cover a TLS handshake. The hub gave the thread up after 30 s, and began again at the same server.

**Fix.** A layer under libldap's TLS gives every read 5 s. The hub tries the servers itself, since libldap does not go on after a STARTTLS request or a bind that hangs.
Closing the socket from another thread was the first idea, but the handshake would spin until then.

**Cost.** A refresh takes 5 s longer for each hung server before the one that answers.

**Test.** `test_directory_in_trouble.py`.
