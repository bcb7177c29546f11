"""Readers who verify a mirror's certificate get in after a renewal, and after a rebuild."""

import psycopg
import pytest
from certificates import issue, present
from story import during
from verdict import promise


@pytest.mark.parametrize("fault", ["expired", "for_clients"])
def test_a_renewal_that_no_client_accepts_is_not_adopted(create_lab, fault):
    lab = create_lab(receivers=1)
    mirror, site = lab.historian.mirrors[0], lab.site
    authority = issue(site, "authority")
    north = issue(site, "north", authority)
    present(mirror, north)
    lab.start()
    lab.wait_until_ready()

    def refusal():
        try:
            mirror.connect(sslmode="verify-full", sslrootcert=str(authority.certificate)).close()
        except psycopg.OperationalError as error:
            return str(error)

    assert refusal() is None
    renewed, extensions = site.home / "renewed.crt", site.home / "extensions"
    purpose = "clientAuth" if fault == "for_clients" else "serverAuth"
    extensions.write_text(f"subjectAltName=IP:127.0.0.1,DNS:127.0.0.1\nextendedKeyUsage={purpose}\n")
    request = site.home / "north.csr"
    site.run(["openssl", "req", "-new", "-key", north.key, "-subj", "/CN=north", "-out", request])
    command = ["openssl", "x509", "-req", "-in", request, "-out", renewed, "-extfile", extensions]
    signer = ["-CA", authority.certificate, "-CAkey", authority.key]
    site.run([*command, *signer, "-days", "-1" if fault == "expired" else "30"])
    renewed.replace(north.certificate)

    refusals = {refusal() for _ in during(5)} - {None}
    status = mirror.status()
    promise(not refusals, f"{refusals}, as {status['state']} with warnings {status['warnings']}")


def test_a_rebuilt_mirrors_certificate_can_be_added_to_those_that_are_pinned(start_lab, tmp_path):
    mirror = start_lab(receivers=1).historian.mirrors[0]
    pinned = tmp_path / "pinned.crt"
    old = (mirror.data_dir / "tls.crt").read_text()
    mirror.stop()
    mirror.wipe()
    mirror.start()
    mirror.wait_for_state("live", timeout=60)
    pinned.write_text(old + (mirror.data_dir / "tls.crt").read_text())
    try:
        mirror.connect(sslmode="verify-ca", sslrootcert=str(pinned)).close()
    except psycopg.OperationalError as error:
        promise(False, str(error))
