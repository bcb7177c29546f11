# A mirror adopted certificates that clients refuse

**Found by** a model-run test of clients. A renewal to Ed25519 locked out all of libpq, and an expired or client-only one every verifying client, with no warning.
A rebuilt mirror's own certificate failed while the old one was pinned before it.

**Cause.** Only the pair's match was checked. Our own certificates all had one subject.

**Fix.** The mirror shakes hands in memory with a default client, and checks the signature's digest, the dates and the purpose. A faulty certificate
is taken only in place of none, or of one that is no better, and the status warns for as long as it is configured. So an expired one never keeps a mirror from starting.
The archive port follows the same rule.
A new certificate of our own has a random unit in its subject.

**Left.** A mirror cannot know whom its clients trust, or by which name they call it.

**Cost.** A handshake every 2 s. **Tests.** `test_readers_certificates.py`, `test_a_renewal_to_a_certificate_that_libpq_cannot_use_locks_nobody_out`.
