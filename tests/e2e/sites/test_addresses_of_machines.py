"""An address or a name in the site file leads to the machine that was meant."""

import pytest
from kits.site_changes import on_the_page
from small_site import APPLY, BALANCER, FLEET, HUB, MIRROR, ORDINARY, STRICT, read, wait_to_read
from steps import within
from verdict import promise

pytestmark = pytest.mark.long

BOTH = ["corp-a", "corp-b"]
ON_LOOPBACK = 'status_listen = "127.0.0.1:25001"\n'


def set_hosts(site, lines):
    for machine in (site.a, site.b):
        machine.write("/etc/hosts", f"127.0.0.1 localhost\n{lines}")


def test_a_balancer_refuses_a_file_that_puts_another_machines_status_on_loopback(site):
    site.start(BALANCER, mirrors=BOTH)
    site.join()
    site.edit("[mirror]\n", "[mirror]\n" + ON_LOOPBACK)
    applied = site.a.attempt(APPLY)
    assert applied.returncode and 'cannot reach the mirror of "north" on corp-b' in applied.stdout
    wait_to_read(STRICT, "SELECT inet_server_addr() = '10.1.0.12'")


def test_the_page_does_not_show_a_stopped_mirror_as_its_sibling(site):
    site.start(ON_LOOPBACK + FLEET, mirrors=BOTH)
    site.join()
    wait_to_read(MIRROR)
    site.b.run("systemctl stop pgdiode-site")

    def live():
        return [n["name"] for n in on_the_page()["nodes"] if (n["role"], n["state"]) == ("mirror", "live")]

    twice = within(120, lambda: live().count("north-corp-a") > 1, 0.5)
    promise(not twice and within(60, lambda: live() == ["north-corp-a"]), f"live mirrors: {live()}")


def test_the_page_tells_of_a_frozen_balancer(site):
    site.start(BALANCER + FLEET)
    site.join()
    wait_to_read(ORDINARY)
    site.a.run("kill -STOP $(pgrep -P $(</run/pgdiode-site.pid) haproxy)")
    honest = within(15, lambda: read(ORDINARY)[0] or "balancer" in str(on_the_page()["problems"]), 1)
    promise(honest, f"a reader gets {read(ORDINARY)}, and the page says {on_the_page()['state']}")


def test_the_balancer_starts_though_one_name_does_not_resolve(site):
    set_hosts(site, "10.1.0.12 corp-b\n")
    site.start(BALANCER, mirrors=BOTH, by_name=["corp-b"])
    site.join()
    wait_to_read(ORDINARY)
    site.a.write("/etc/hosts", "127.0.0.1 localhost\n")
    site.a.run("systemctl stop pgdiode-site; systemctl start pgdiode-site")
    wait_to_read(MIRROR)
    promise(within(15, lambda: read(ORDINARY)[0], 1), read(ORDINARY))


def test_the_balancer_follows_a_name_to_its_new_address(site):
    set_hosts(site, "10.1.0.12 corp-b\n")
    site.start(BALANCER, mirrors=["corp-b"], by_name=["corp-b"])
    site.join()
    wait_to_read(ORDINARY)
    site.machines["corp-c"].run("ip address flush dev eth0")
    site.b.run("systemctl stop pgdiode-site; ip address flush dev eth0; ip address add 10.1.0.13/24 dev eth0")
    set_hosts(site, "10.1.0.13 corp-b\n")
    site.b.run("systemctl start pgdiode-site")
    wait_to_read(MIRROR, machine="corp-c")  # Whose address corp-b now has.
    promise(within(15, lambda: read(ORDINARY)[0], 1), read(ORDINARY))


def test_machines_whose_names_have_an_ipv6_address_too_reach_each_other(site):
    hosts = ""
    for number, name in enumerate(BOTH, 11):
        site.machines[name].run(f"ip address add 2001:db8::{number}/64 dev eth0 nodad")
        hosts += f"10.1.0.{number} {name}\n2001:db8::{number} {name}\n"
    set_hosts(site, hosts)
    site.start(BALANCER + site.hub(), receivers=BOTH, by_name=BOTH)
    site.join()
    ports = MIRROR, ORDINARY, HUB
    promise(within(30, lambda: all(read(port)[0] for port in ports), 1), [read(port) for port in ports])
