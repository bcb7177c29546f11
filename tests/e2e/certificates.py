"""Certificates, made by the commands of docs/readers.md."""

from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Identity:
    certificate: Path
    key: Path


def issue(site, name, authority=None):
    """Signed by itself, unless an `authority` signs it for 127.0.0.1."""
    made = Identity(site.home / f"{name}.crt", site.home / f"{name}.key")
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 730".split()
    command += ["-subj", f"/CN={name}", "-keyout", made.key, "-out", made.certificate]
    if authority:
        command += ["-CA", authority.certificate, "-CAkey", authority.key]
        command += ["-addext", "subjectAltName=IP:127.0.0.1,DNS:127.0.0.1"]
    site.run(command)
    return made


def revocation_list(site, authority, *revoked):
    """Its text, in which `authority` revokes those identities."""
    index, settings, made = (site.home / name for name in ("index", "ca.conf", "list.pem"))
    index.write_text("")
    settings.write_text(f"[ca]\ndefault_ca = ca\ndatabase = {index}\ndefault_md = sha256\n")
    ca = ["openssl", "ca", "-config", settings, "-cert", authority.certificate, "-keyfile", authority.key]
    for identity in revoked:
        site.run([*ca, "-revoke", identity.certificate])
    site.run([*ca, "-gencrl", "-crldays", "9", "-out", made])
    return made.read_text()


def present(mirror, identity):
    mirror.configure({"tls.certificate": str(identity.certificate), "tls.key": str(identity.key)})
