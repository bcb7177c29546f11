# A refused certificate was not named

**Found by** a model-run trial of the sender. The fault was never released.

**It showed** as "SSL connection has been closed unexpectedly" in the status and in `check`, where 0.6.0 said "tlsv1 alert unknown ca".

**Cause.** Under TLS 1.3 the server's alert comes after the handshake. The sender's own SCRAM exchange read it, and left libpq only the closed connection.

**Fix.** That exchange fails with OpenSSL's reason.

**Test.** `ScramLogin.ARefusedCertificateIsNamed`.
