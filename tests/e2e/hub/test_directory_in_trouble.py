"""Open bugs: a directory that hangs, fails a search or is down keeps leavers in, or shuts others out."""

import contextlib
import socket

import pytest
from certificates import issue
from corporate_servers import Directory
from hub_tools import hub_over
from steps import ask, brief, within
from verdict import open_bug, promise

from lab import Options, wait_for

ENGINEERS = {"name": "engineers", "ldap_filter": "(ou=grid)", "login": "certificate"}
CLERKS = {"name": "clerks", "ldap_filter": "(ou=office)"}


@pytest.fixture(scope="module")
def lab(create_plant):
    return create_plant()


@pytest.fixture
def own_hub(lab):
    with hub_over({"north": lab}, Options.pg_bin) as hub:
        yield hub


@pytest.fixture
def authority(lab):
    return issue(lab.site, "authority")


@pytest.fixture
def lars_gets_in(own_hub, authority):
    lars = issue(own_hub.site, "lars", authority)
    lars.key.chmod(0o600)
    own_hub.configure({"client_certificates.ca": str(authority.certificate), "group": [ENGINEERS]})
    login = {"user": "lars", "sslcert": str(lars.certificate), "sslkey": str(lars.key), "connect_timeout": 60}
    return lambda: ask(own_hub, "SELECT true", **login)[0]


@pytest.mark.long
@open_bug("libldap's TLS handshake has no deadline, and each try begins at the same server")
def test_a_leaver_is_shut_out_while_the_first_of_two_servers_hangs(own_hub, authority, lars_gets_in):
    with Directory.running_in(own_hub.site, authority, {"lars": "grid", "lena": "grid"}) as directory:
        with socket.socket() as first:
            first.bind(("127.0.0.2", directory.port))
            servers = ["{}:{}".format(*first.getsockname()), *directory.settings["servers"]]
            own_hub.reload({"ldap": {**directory.settings, "servers": servers, "refresh_s": 2}})
            wait_for(lars_gets_in, "lars to get in", interval=0.2)
            first.listen()
            first.settimeout(60)
            with first.accept()[0]:
                directory.move("lars", "sales")
                promise(within(35, lambda: not lars_gets_in(), 1), brief(own_hub))


@open_bug("a search gives up at the first filter that fails, and the hub keeps all the old members")
def test_a_leaver_is_shut_out_while_another_groups_search_fails(own_hub, authority, lars_gets_in):
    people = {"lars": "grid", "lena": "grid", "carl": "office", "cleo": "office", "nina": "none"}
    with Directory.running_in(own_hub.site, authority, people) as directory:
        directory.stop()
        settings = directory.directory / "slapd.conf"
        limit = "sizelimit size.soft=2 size.hard=2 size.prtotal=2"
        kept = [
            line for line in settings.read_text().splitlines() if not line.startswith(("rootdn", "access"))
        ]
        settings.write_text("\n".join([*kept, limit, "access to * by users read by anonymous auth\n"]))
        directory.start()
        own_hub.reload({"ldap": {**directory.settings, "refresh_s": 2}, "group": [ENGINEERS, CLERKS]})
        wait_for(lars_gets_in, "lars to get in", interval=0.2)
        directory.move("nina", "office")
        directory.move("lars", "sales")
        promise(within(12, lambda: not lars_gets_in(), 1), brief(own_hub))


@pytest.mark.long
@open_bug("a login in libldap's handshake cannot act on its timeout, and the hub does not end it")
def test_logins_that_wait_for_a_hung_directory_do_not_fill_the_hub(lab, authority):
    with contextlib.ExitStack() as stack:
        hub = stack.enter_context(hub_over({"north": lab}, Options.pg_bin, postgres={"max_connections": 1}))
        directory = stack.enter_context(Directory.running_in(lab.site, authority, {"lena": "grid"}))
        people = [hub.person("alice"), {"name": "lena", "login": "ldap"}]
        hub.reload({"ldap": directory.settings, "person": people})

        def lena_tries():
            return ask(hub, "SELECT true", user="lena", password="lenalena")

        wait_for(lambda: lena_tries()[0], "lena to get in", interval=0.2)
        stack.enter_context(directory.frozen())
        within(20, lambda: lena_tries() and "too many clients" in str(ask(hub, "SELECT true")))
        # A login may take 20 s. Alice has a password of her own.
        promise(within(25, hub.answers, 1), ask(hub, "SELECT true"))


@open_bug("the last members of a directory's groups are kept only in memory")
def test_a_member_gets_in_after_a_restart_while_the_directory_is_down(own_hub, authority, lars_gets_in):
    with Directory.running_in(own_hub.site, authority, {"lars": "grid"}) as directory:
        own_hub.reload({"ldap": {**directory.settings, "refresh_s": 1}})
        wait_for(lars_gets_in, "lars to get in", interval=0.2)
    own_hub.wait_until(lambda status: "the directory" in status["trouble"], "miss the directory")
    own_hub.stop()
    own_hub.start()
    own_hub.wait_for_historians()
    promise(within(10, lars_gets_in, 1), f"the hub knows {own_hub.status().get('people')} of 2 people")
