"""A session on a hub lasts only as long as the certificate by which it logged in."""

import contextlib
import time

import pytest
from certificates import issue, revocation_list
from hub_tools import hub_over, wait_until_ended
from steps import ask, ended, within

from lab import Options, wait_for


@pytest.fixture(scope="module")
def shared_hub(create_plant):
    lab = create_plant()
    lab.historian.primary.sql("CREATE TABLE notes ()")
    with hub_over({"north": lab}, Options.pg_bin) as hub:
        yield hub


def showing(identity):
    identity.key.chmod(0o600)
    return {"sslcert": str(identity.certificate), "sslkey": str(identity.key)}


def admit(hub, identities, **files):
    people = [hub.person("alice"), *({"name": name, "login": "certificate"} for name in identities)]
    hub.reload({"client_certificates": {key: str(path) for key, path in files.items()}, "person": people})
    for name, identity in identities.items():
        wait_for(lambda: ask(hub, "SELECT true", user=name, **showing(identity))[0], f"{name} to get in")


def test_revoking_a_certificate_or_its_issuer_ends_only_those_sessions(hub):
    root = issue(hub.site, "root")
    branch = issue(hub.site, "branch", root)
    issuers = {"carl": root, "cleo": branch, "cora": root}
    people = {name: issue(hub.site, name, issuer) for name, issuer in issuers.items()}
    with people["cleo"].certificate.open("a") as chain:
        chain.write(branch.certificate.read_text())
    lists = hub.site.home / "lists.pem"

    def revoke(*identities):
        lists.write_text(revocation_list(hub.site, root, *identities) + revocation_list(hub.site, branch))

    revoke()
    admit(hub, people, ca=root.certificate, crl=lists)
    with contextlib.ExitStack() as stack:
        carl, cleo, cora, alice = (
            stack.enter_context(contextlib.closing(hub.session(name, **showing(identity))))
            for name, identity in {**people, "alice": people["carl"]}.items()
        )
        revoke(people["carl"])
        wait_until_ended(carl)
        assert not ended(cleo)
        revoke(people["carl"], branch)
        wait_until_ended(cleo)
        assert not ended(cora) and not ended(alice)
    assert "certificate" not in str(hub.status()["warnings"])


def test_a_session_ends_when_its_certificate_expires(hub):
    root = issue(hub.site, "root")
    carl = issue(hub.site, "carl", root)
    admit(hub, {"carl": carl}, ca=root.certificate)
    index, settings, request = (hub.site.home / name for name in ("issued", "brief.conf", "carl.csr"))
    settings.write_text(
        f"[ca]\ndefault_ca = ca\ndatabase = {index}\ndefault_md = sha256\nrand_serial = yes\n"
        f"new_certs_dir = {hub.site.home}\npolicy = names\n[names]\ncommonName = supplied\n"
    )
    hub.site.run(["openssl", "req", "-new", "-key", carl.key, "-subj", "/CN=carl", "-out", request])
    sign = ["openssl", "ca", "-batch", "-config", settings, "-cert", root.certificate, "-keyfile", root.key]
    for seconds in (5, 20, 80):  # On a busy machine, it may expire before the login.
        index.write_text("")
        end = int(time.time()) + seconds
        until = time.strftime("%y%m%d%H%M%SZ", time.gmtime(end))
        hub.site.run([*sign, "-in", request, "-enddate", until, "-out", carl.certificate])
        if session := within(1, lambda: hub.session("carl", **showing(carl))):
            break
    with contextlib.closing(session):
        wait_for(lambda: ended(session), "the session to end", seconds + 60, interval=0.2)
        assert time.time() >= end
