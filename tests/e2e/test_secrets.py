"""What leaves the site on a stick is sealed, and a mirror's own certificate can be pinned."""

import hashlib
import ssl

import psycopg
import pytest
from small_labs import FOR_READERS
from story import commit, newest_row, wait_for_row, wait_until_held
from verdict import promise

from lab import wait_for

ZSTD = bytes.fromhex("28b52ffd")


def test_an_export_shows_nothing_without_a_key_and_an_auditor_can_verify_it(start_lab):
    h = start_lab(commit, receivers=1).historian
    start = h.mirrors[0].wait_for_state("live")["received_lsn"]
    # It does not compress, so a packed frame holds it as it is.
    secret = hashlib.shake_128(b"a password").digest(1500)
    h.primary.sql("INSERT INTO notes (data) VALUES (%b)", secret)
    end = h.primary.lsn()
    wait_until_held(h, h.receivers[0])
    site = h.sender.site
    for node in (h.sender, h.receivers[0]):
        file = site.home / f"{node.name}.pgdiode"
        node.run("export", "--from", start, "--to", end, "--out", file)
        content = file.read_bytes()
        assert ZSTD not in content
        assert not any(secret[at : at + 16] in content for at in range(0, len(secret) - 16, 16))
        verdict = site.run([site.program("pgdiode"), "verify", "--keys", h.key_file("auditor"), file])
        assert "signed, unbroken log" in verdict.stdout

    h.key_file("auditor").unlink()
    site.run([site.program("pgdiode"), "keys", "reissue", h.key_file("receiver")])
    site.run([site.program("pgdiode"), "verify", "--keys", h.key_file("auditor"), file])


def test_a_mirrors_own_certificate_lasts_and_its_status_gives_the_fingerprint(start_lab, tmp_path):
    h = start_lab(commit, receivers=1, mirrors=2).historian
    mirror, other = h.mirrors
    pinned = tmp_path / "pinned.crt"
    pinned.write_text((mirror.data_dir / "tls.crt").read_text())
    fingerprint = hashlib.sha256(ssl.PEM_cert_to_DER_cert(pinned.read_text())).digest().hex(":").upper()
    strictly = {"sslmode": "verify-ca", "sslrootcert": str(pinned)}

    mirror.kill()
    mirror.start()
    wait_for_row(mirror, commit(h))
    assert mirror.status()["tls_fingerprint"] == fingerprint != other.status()["tls_fingerprint"]
    psycopg.connect(mirror.dsn, **strictly).close()
    with pytest.raises(psycopg.OperationalError, match="certificate verify failed"):
        psycopg.connect(other.dsn, **strictly)

    # One file can pin all the mirrors behind a balancer.
    pinned.write_text(pinned.read_text() + (other.data_dir / "tls.crt").read_text())
    for each in h.mirrors:
        psycopg.connect(each.dsn, **strictly).close()

    mirror.kill()
    (mirror.data_dir / "tls.key").write_text("rotten")
    mirror.start()
    wait_for(lambda: newest_row(mirror), "the mirror to open")
    assert mirror.status()["tls_fingerprint"] != fingerprint


def test_disclose_prints_no_secret_of_a_custom_setting(new_lab):
    lab = new_lab(FOR_READERS, primary_settings={"app.jwt_secret": "open sesame"})
    printed = "".join(lab.historian.sender.run("disclose", *form).stdout for form in ([], ["--json"]))
    promise("open sesame" not in printed, f"it is printed {printed.count('open sesame')} times")
    assert printed.count("app.jwt_secret") >= 2
