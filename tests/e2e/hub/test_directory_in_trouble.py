"""A directory that hangs, fails a search or is down keeps no leaver in, and shuts nobody else out."""

import contextlib
import socket

import pytest
from certificates import issue
from corporate_servers import Directory
from hub_tools import hub_over, wait_until_ended
from steps import ask, brief, ended, within
from verdict import promise

from lab import Options, wait_for
from lab.waiting import LabError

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


def fail_searches_of_over_two(directory):
    directory.stop()
    settings = directory.directory / "slapd.conf"
    limit = "sizelimit size.soft=2 size.hard=2 size.prtotal=2"
    kept = [line for line in settings.read_text().splitlines() if not line.startswith(("rootdn", "access"))]
    settings.write_text("\n".join([*kept, limit, "access to * by users read by anonymous auth\n"]))
    directory.start()


def test_a_leaver_is_shut_out_while_the_groups_own_search_fails(own_hub, authority, lars_gets_in):
    people = {"lars": "grid", "lena": "grid", "nina": "none", "noel": "none"}
    with Directory.running_in(own_hub.site, authority, people) as directory:
        fail_searches_of_over_two(directory)
        own_hub.reload({"ldap": {**directory.settings, "refresh_s": 2}})
        wait_for(lars_gets_in, "lars to get in", interval=0.2)
        directory.move("nina", "grid")
        directory.move("noel", "grid")
        directory.move("lars", "sales")
        promise(within(12, lambda: not lars_gets_in(), 1), brief(own_hub))


def test_a_leaver_is_shut_out_while_another_groups_search_fails(own_hub, authority, lars_gets_in):
    people = {"lars": "grid", "lena": "grid", "carl": "office", "cleo": "office", "nina": "none"}
    with Directory.running_in(own_hub.site, authority, people) as directory:
        fail_searches_of_over_two(directory)
        own_hub.reload({"ldap": {**directory.settings, "refresh_s": 2}, "group": [ENGINEERS, CLERKS]})
        wait_for(lars_gets_in, "lars to get in", interval=0.2)
        directory.move("nina", "office")
        directory.move("lars", "sales")
        promise(within(12, lambda: not lars_gets_in(), 1), brief(own_hub))


@pytest.mark.long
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


def test_a_member_gets_in_after_a_restart_while_the_directory_is_down(own_hub, authority, lars_gets_in):
    with Directory.running_in(own_hub.site, authority, {"lars": "grid"}) as directory:
        own_hub.reload({"ldap": {**directory.settings, "refresh_s": 1}})
        wait_for(lars_gets_in, "lars to get in", interval=0.2)
    own_hub.wait_until(lambda status: "the directory" in status["trouble"], "miss the directory")
    own_hub.stop()
    own_hub.start()
    own_hub.wait_for_historians()
    promise(within(10, lars_gets_in, 1), f"the hub knows {own_hub.status().get('people')} of 2 people")


@pytest.mark.parametrize("tls", ["ldaps", "starttls"])
def test_a_password_is_checked_by_the_second_server_while_the_first_hangs(own_hub, authority, tls):
    with Directory.running_in(own_hub.site, authority, {"lena": "grid"}) as directory:
        port = directory.port + (tls == "starttls")
        with socket.create_server(("127.0.0.2", port)):
            servers = [f"127.0.0.2:{port}", f"{directory.host}:{port}"]
            people = [own_hub.person("alice"), {"name": "lena", "login": "ldap"}]
            own_hub.reload({"ldap": {**directory.settings, "servers": servers, "tls": tls}, "person": people})
            login = {"user": "lena", "password": "lenalena", "connect_timeout": 60}
            wait_for(lambda: ask(own_hub, "SELECT true", **login)[0], "lena to get in", interval=0.2)


def test_a_disabled_or_expired_account_loses_its_sessions(own_hub, authority):
    departments = {"lars": "grid", "lena": "grid", "luke": "grid", "sam": "sales", "sue(*)": "sales"}
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(Directory.running_in(own_hub.site, authority, departments))
        own_hub.reload(
            {
                "ldap": {**directory.settings, "refresh_s": 1},
                "group": [{**ENGINEERS, "login": "ldap"}],
                "person": [
                    own_hub.person("alice"),
                    *({"name": n, "login": "ldap"} for n in ("sam", "sue(*)")),
                ],
            }
        )
        for name in ("lars", "sam"):
            wait_for(lambda: ask(own_hub, "SELECT true", user=name, password=name * 2)[0], "a login")
        sessions = {
            name: stack.enter_context(contextlib.closing(own_hub.session(name, password=name * 2)))
            for name in ("lars", "lena", "luke", "sam")
        }
        directory.set("luke", "pwdAccountLockedTime", "20200101000000Z")  # After wrong passwords.
        directory.set("luke", "pwdEndTime", "21000101000000Z")
        directory.set("lena", "pwdEndTime", "20200101000000Z")
        for name in ("lars", "sam"):
            directory.set(name, "pwdAccountLockedTime", "000001010000Z")
        for name in ("lars", "lena", "sam"):
            wait_until_ended(sessions[name])
        assert not ended(sessions["luke"])
        own_hub.wait_until(lambda status: status["people"] == 3, "count alice, luke and sue")
        own_hub.wait_until(lambda status: "the directory" not in status["trouble"], "read every account")


def test_a_closed_account_counts_for_a_person_with_a_certificate(own_hub, authority, lars_gets_in):
    with Directory.running_in(own_hub.site, authority, {"lars": "sales"}) as directory:
        people = [{"name": name, "login": "certificate"} for name in ("lars", "has_no_entry")]
        own_hub.reload({"ldap": {**directory.settings, "refresh_s": 1}, "person": people})
        assert lars_gets_in()
        directory.set("lars", "pwdAccountLockedTime", "000001010000Z")
        promise(within(30, lambda: not lars_gets_in(), 0.5), brief(own_hub))
        own_hub.wait_until(lambda status: status["people"] == 1, "keep the one who has no entry")


@pytest.mark.parametrize("reason", ["an SQL file", "the directory is down"])
def test_a_narrowed_filter_counts_in_a_refused_reload(own_hub, authority, lars_gets_in, reason):
    with Directory.running_in(own_hub.site, authority, {"lars": "grid", "lena": "grid"}) as directory:
        own_hub.reload({"ldap": {**directory.settings, "refresh_s": 1}})
        with pytest.raises(LabError):
            own_hub.reload({"group": [{**ENGINEERS, "ldap_filter": "(ou=grid"}]})
        assert lars_gets_in()
        if reason == "an SQL file":
            (own_hub.sql_dir / "a.sql").write_text("CREATE nothing")
        else:
            directory.stop()
        with pytest.raises(LabError):
            own_hub.reload({"group": [{**ENGINEERS, "ldap_filter": "(&(ou=grid)(!(uid=lars)))"}]})
        if reason == "an SQL file":
            assert not lars_gets_in()
        else:
            directory.start()
        promise(within(30, lambda: not lars_gets_in(), 0.5), brief(own_hub))
        own_hub.wait_until(lambda status: status["people"] == 2, "keep alice and lena")


def test_a_new_member_of_a_group_that_is_too_large_gets_no_later_mapping(own_hub, authority):
    people = {"carl": "office", "cleo": "office", "nina": "none"}
    with Directory.running_in(own_hub.site, authority, people) as directory:
        fail_searches_of_over_two(directory)
        own_hub.reload(
            {
                "ldap": {**directory.settings, "refresh_s": 1},
                "group": [{"name": name, "ldap_filter": f"ou=*{name}*"} for name in ("office", "grid")],
                "mapping": [{"for": ["office"], "role": "guest"}, {"role": "reader"}],
            }
        )
        directory.move("nina", "grid office")
        query = "SELECT pg_has_role('office', 'MEMBER')::text"
        got = wait_for(lambda: ask(own_hub, query, user="nina", password="ninanina")[0], "nina to get in")
        assert got == "true"


def test_a_refused_reload_gives_nobody_a_later_mapping(create_plant):
    lab = create_plant()
    lab.historian.primary.sql(
        """CREATE USER guest PASSWORD 'guest' IN ROLE pgdiode_readers;
        CREATE VIEW who AS SELECT current_user::text AS u; GRANT SELECT ON who TO PUBLIC"""
    )
    for mirror in lab.historian.mirrors:
        mirror.configure({"hub.roles": ["reader", "guest"]})
    office, grid = ({"name": name, "ldap_filter": f"(ou=*{name}*)"} for name in ("office", "grid"))
    sound = {"group": [office, grid], "mapping": [{"for": ["office"], "role": "guest"}, {"role": "reader"}]}
    with (
        hub_over({"north": lab}, Options.pg_bin, allow_stale=True) as hub,
        Directory.running_in(hub.site, issue(lab.site, "authority"), {"carl": "grid office"}) as directory,
    ):

        def who():
            return ask(hub, "SELECT u FROM who", user="carl", password="carlcarl", connect_timeout=30)[0]

        hub.reload({"ldap": {**directory.settings, "refresh_s": 1}})
        for change in (
            {"group": [{**office, "ldap_filter": "(ou=*ofice*)"}, grid]},
            {"group": [grid], "mapping": [{"role": "reader"}]},
        ):
            hub.reload(sound)
            assert wait_for(who, "carl to read", 60) == "guest"
            (hub.sql_dir / "a.sql").write_text("CREATE nothing")
            with pytest.raises(LabError):
                hub.reload({})
            assert wait_for(who, "carl to read on", 60) == "guest"
            with pytest.raises(LabError):
                hub.reload(change)
            role = who()
            promise(role is None, f"carl reads as {role}")
            (hub.sql_dir / "a.sql").unlink()
