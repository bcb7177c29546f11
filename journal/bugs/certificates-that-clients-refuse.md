# A mirror adopts certificates that clients refuse

**Open.** **Found by** a model-run test of clients. An expired or client-only renewal locked out every verifying client, with no warning. A rebuilt mirror's own certificate failed while the old one was pinned before it.

**Cause.** Only the pair's match is checked. Our own certificates all have one subject and serial number.

**Not tried.** Checking dates and purpose, a handshake in memory, and a random part in the subject.

**Test.** `test_readers_certificates.py`, which is expected to fail.
