"""A hub tells its operator of a keytab or revocation lists that admit nobody."""

import re
from pathlib import Path

import psycopg
import pytest
from certificates import issue
from corporate_servers import REALM, Kdc
from hub_tools import hub_over
from steps import within
from verdict import promise

from lab import Options, wait_for


@pytest.fixture(scope="module")
def shared_hub(create_plant):
    lab = create_plant()
    lab.historian.primary.sql("CREATE TABLE notes ()")
    with hub_over({"north": lab}, Options.pg_bin) as hub:
        yield hub


def judge(hub, gets_in):
    """After a reload, either the person gets in or the operator is told."""
    reloaded = hub.run("reload", check=False).returncode
    shut_out = within(30, lambda: not gets_in())
    status, checked = hub.status(timeout=60), hub.run("check", check=False)
    signs = [status["trouble"], status["warnings"], checked.returncode and checked.stdout + checked.stderr]
    # On a busy machine, they may tell of a stale mirror.
    told = reloaded or re.search("crl|revocation|keytab", str(signs))
    promise(not shut_out or told, f"shut out: {shut_out}; trouble, warnings and check: {signs}")


@pytest.mark.parametrize("lists", ["expired", "only_the_issuers"])
def test_revocation_lists_that_admit_nobody_are_reported(hub, lists):
    root = issue(hub.site, "root")
    issuer = issue(hub.site, "issuer", root)
    carl = issue(hub.site, "carl", issuer)
    carl.key.chmod(0o600)
    chain, index, settings, revoked = (hub.site.home / name for name in ("chain", "index", "ca.conf", "crl"))
    chain.write_text(root.certificate.read_text() + issuer.certificate.read_text())
    index.touch()
    settings.write_text(f"[ca]\ndefault_ca = ca\ndatabase = {index}\ndefault_md = sha256\n")

    def list_of(authority, until):
        ca = ["openssl", "ca", "-config", settings, "-cert", authority.certificate, "-keyfile", authority.key]
        times = ["-crl_lastupdate", "20200101000000Z", "-crl_nextupdate", f"{until}0101000000Z"]
        return hub.site.run([*ca, "-gencrl", *times]).stdout

    def gets_in():
        try:
            with hub.session("carl", sslcert=str(carl.certificate), sslkey=str(carl.key)):
                return True
        except psycopg.OperationalError:
            return False

    people = [hub.person("alice"), {"name": "carl", "login": "certificate"}]
    hub.reload({"client_certificates.ca": str(chain), "person": people})
    wait_for(gets_in, "the certificate to be accepted")
    roots = "" if lists == "only_the_issuers" else list_of(root, 2049)
    revoked.write_text(list_of(issuer, 2021 if lists == "expired" else 2049) + roots)
    hub.configure({"client_certificates.crl": str(revoked)})
    judge(hub, gets_in)


def test_a_keytab_that_admits_nobody_is_reported(hub):
    with Kdc.running_in(hub.site, ["karl"]) as kdc:
        keytab = kdc.home / "postgres"
        people = [hub.person("alice"), {"name": "karl", "login": "kerberos"}]
        hub.reload({"kerberos": {"keytab": str(keytab), "realm": REALM}, "person": people})

        def gets_in():
            psql = [Path(Options.pg_bin, "psql"), f"{hub.dsn} user=karl", "-Xc", "SELECT"]
            return kdc.run_as("karl", psql).returncode == 0

        wait_for(gets_in, "the ticket to be accepted")
        keytab.write_bytes(b"")
        judge(hub, gets_in)
