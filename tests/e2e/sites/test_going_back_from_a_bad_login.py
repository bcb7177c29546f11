"""Who may log in on a machine that has gone back to its last good file."""

import pytest
from kits.site_changes import MIRROR, OneMachine
from small_labs import FOR_COMMANDS
from steps import ask, within
from verdict import promise

_MISTAKES = {
    "locale": {"hub.postgres.locale": "en_UK.UTF-8"},
    "keytab": {"hub.kerberos.keytab": "/no/such.keytab", "hub.kerberos.realm": "CORP"},
    "authority": {"hub.client_certificates.ca": "/no/such.pem"},
}


@pytest.mark.parametrize("mistake", ["locale", "keytab", "authority"])
def test_the_hub_runs_again(new_lab, cleanup, mistake):
    site = OneMachine(new_lab(FOR_COMMANDS, hubs=1), cleanup)
    done = site.apply(_MISTAKES[mistake] | {"hub.postgres.max_connections": 77})
    assert done.returncode == 1
    promise(within(120, lambda: site.admits("alice")), done.stderr)


def test_people_who_need_the_new_way_keep_nobody_else_out_and_may_come_later(new_lab, cleanup):
    site = OneMachine(new_lab(FOR_COMMANDS, hubs=1), cleanup)
    people = [*site.settings["hub.person"], site.hub.person("carol")]
    change = {
        "hub.person": [*people, {"name": "dave", "login": "kerberos"}],
        "hub.postgres.max_connections": 77,
    }
    site.refuses(_MISTAKES["keytab"] | change, "gone back")
    promise(within(120, lambda: site.admits("alice")), "whether the hub admits alice")
    for mended in ({}, {"hub.person": people}):
        done = site.apply(mended)
        promise(done.returncode == 0 and site.admits("carol") == bool(mended), done.stderr)


def test_a_mirror_keeps_its_narrower_reader_group(new_lab, cleanup):
    site = OneMachine(new_lab(FOR_COMMANDS, hubs=1), cleanup)
    site.h.primary.sql("CREATE ROLE few; CREATE ROLE erin LOGIN PASSWORD 'secret' IN ROLE few")
    site.h.primary.sql("GRANT CONNECT ON DATABASE postgres TO few")

    def admitted():
        return [
            ask(site.mirror, "SELECT 1", **who)[0] for who in ({"user": "erin", "password": "secret"}, {})
        ]

    assert within(120, lambda: admitted() == [None, 1])
    site.refuses(_MISTAKES["locale"] | {MIRROR + "postgres.reader_group": "few"}, "gone back")
    site.service.stop(120)
    site.start()
    promise(within(120, lambda: admitted() == [1, None]), admitted())
