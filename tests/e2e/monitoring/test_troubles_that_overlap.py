"""The fleet page when several things are wrong at once."""

import signal

from kits.browser import start_browser
from kits.fleet_page import watching
from story import LOSSLESS

from lab import fleet, wait_for
from lab.front import Balancer
from lab.plant import PATIENCE


def test_readers_are_not_said_to_be_served_while_their_balancer_refuses_them(start_lab):
    lab = start_lab(receivers=2, audit_mirrors=1, spool_mb=256, buffers_mb=32, diode_args=LOSSLESS)
    h, (mirror, _) = lab.historian, lab.historian.mirrors
    with Balancer(h) as balancer, start_browser() as browser:
        address = f"127.0.0.1:{balancer.ordinary.number}"
        refused = f"Readers are refused at {address}"
        nodes = {**fleet.corporate_side(h), "balancers": [address]}
        fleet.write_file(lab.fleet_file, lab.fleet_file.read_text().split('"')[1], {h.name: nodes}, [])
        with fleet.serve(lab.fleet_file) as (url, server):
            browser.driver.get(url)
            browser.wait_for("td.note", address)

            h.receivers[1].kill()
            browser.wait_for(".served", "2 of 2 mirrors serve readers")
            balancer.stop()
            browser.wait_for(".served", refused)
            browser.wait_until(".reason", lambda found: f"balancer {address} · unreachable" in str(found))
            browser.wait_until("#counts .badge", lambda counts: counts[0] == "1 refusing readers")
            browser.wait_until("td.note", lambda found: h.receivers[1].address(0) in found[0])

            h.receivers[1].start()
            browser.find("#filter").send_keys("unreachable")
            browser.wait_until("td.note", lambda found: found and h.receivers[1].address(0) not in found[0])
            browser.wait_for(".served", refused)

            # The balancer answers again, but has only an audit mirror.
            mirror.kill()
            balancer.start()
            browser.driver.get(f"{url}#{h.name}")
            browser.wait_until(".problems", lambda found: found and "no mirror for its readers" in found[0])
            browser.wait_for(".served", refused)

            why_dead = f"tr.node:has([title='{mirror.address(0)}']) td[colspan]"
            since = browser.wait_until(why_dead, lambda found: "UTC" in str(found))[0].split("UTC")[0]
            server.send_signal(signal.SIGHUP)
            log = lab.fleet_file.with_suffix(".log")
            wait_for(lambda: log.read_text().count("the fleet page of") > 1, "the reload", PATIENCE)
            balancer.stop()
            browser.wait_until(".problems", lambda found: f"{address} · unreachable" in str(found))
            browser.wait_until(why_dead, lambda found: since in str(found))
            assert mirror.name in browser.texts("tr.node .name")


def test_a_large_fleet_keeps_its_counts_in_view_and_its_reasons_whole(start_lab):
    lab = start_lab(receivers=1, spool_mb=256, buffers_mb=32, diode_args=LOSSLESS)
    names = [f"site-{number}" for number in range(120)]
    with watching(lab, names) as (mocks, browser, server):
        browser.resize(1366, 500)
        halted, _ = mocks.nodes("site-1", "mirrors")
        halted.changes = {"state": "halted", "reason": "WAL from 2A/7F000000 is lost for good"}
        mocks.nodes("site-1", "receivers")[0].hangs_up = True
        mocks.change("site-2", "mirrors", version="0.4.0", sender_version="0.5.1")
        browser.wait_until(
            "tr.historian:has(a[title=site-1]) td.note",
            lambda found: found and "mirror-1 · halted: WAL" in found[0] and " unreachable" in found[0],
        )
        cut_off = """return [...document.querySelectorAll('.note div')]
            .filter((e) => e.scrollWidth > e.clientWidth || e.scrollHeight > e.clientHeight + 2).length"""
        assert browser.run(cut_off) == 0

        for width in 1366, 390:
            browser.resize(width, 500)
            browser.run("scrollTo(0, 1e6)")
            assert browser.run("return scrollY") > 200
            assert browser.run("return document.querySelector('#counts').getBoundingClientRect().top") >= 0

        browser.run("scrollTo(0, 0)")
        browser.find("#filter").send_keys("pgdiode 0.4")
        browser.wait_for(".historian .name", "site-2")

        day = 86_400_000
        past = {"from_ms": day, "until_ms": 3 * day, "bytes": 1000, "room_bytes": 3000}
        history = {"until_ms": 2 * day, "behind_seconds": 0, "bytes": 5, "disputed_slices": 1, "late_rows": 7}
        mocks.nodes("site-2", "mirrors")[1].changes = {"past": past, "history": history}
        browser.run("location.hash = 'site-2'")
        kept = browser.wait_until("section:last-child tr.node td", lambda cells: "1.0 kB of 4.0 kB" in cells)
        assert (kept[0], kept[5], kept[8:10]) == ("mirror-2", "1970-01-03 00:00:00 UTC", ["1", "7"])

        # A hub's further problems stay open while the page changes.
        hub = mocks.nodes("site-3", "mirrors")[0]
        hub.changes = {"role": "hub", "historian": "", "warnings": ["a", "b", "c", "the fourth"]}
        listen = lab.fleet_file.read_text().split('"')[1]
        fleet.write_file(lab.fleet_file, listen, {"site-2": mocks.addresses()["site-2"]}, [hub.address])
        server.send_signal(signal.SIGHUP)
        browser.driver.get(f"http://{listen}/")
        browser.wait_for(".hub summary", "and 1 more")
        browser.run("document.querySelector('.hub summary').click()")
        hub.changes["warnings"] = ["a", "b", "c", "the last"]
        browser.wait_until(".hub details", lambda found: found and "the last" in found[0])
