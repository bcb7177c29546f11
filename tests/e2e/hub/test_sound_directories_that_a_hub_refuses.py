"""A listed person gets in through a directory that shows no names."""

import pytest
from certificates import issue
from corporate_servers import Directory
from hub_tools import hub_over
from steps import ask, brief, within
from verdict import promise

from lab import Options, wait_for


@pytest.fixture
def site(create_plant):
    with hub_over({"north": create_plant()}, Options.pg_bin) as hub:
        with Directory.running_in(hub.site, issue(hub.site, "authority"), {"lena": "grid"}) as directory:
            yield hub, directory


def log_in(hub):
    return ask(hub, "SELECT true", user="lena", password="lenalena", connect_timeout=60)


def admit_lena(hub, ldap):
    hub.reload({"ldap": ldap, "person": [hub.person("alice"), {"name": "lena", "login": "ldap"}]})
    wait_for(lambda: log_in(hub)[0], "lena to get in", 20, 0.2)


def test_a_directory_need_not_show_names(site):
    hub, directory = site
    admit_lena(hub, {**directory.settings, "refresh_s": 1})
    directory.stop()
    (conf,) = directory.directory.glob("*.conf")
    rule = "access to attrs=uid by users search\naccess to * by users read"
    conf.write_text(conf.read_text().replace("access to *", rule).replace("rootdn", "# rootdn"))
    directory.start()
    promise(not within(15, lambda: not log_in(hub)[0], 1), f"{log_in(hub)}; {brief(hub)}")
