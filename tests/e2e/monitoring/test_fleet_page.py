"""The fleet page in a real browser. One historian is real, and mocks make up the numbers."""

import contextlib
import http.server
import json
import re
import signal
import subprocess
import threading
import urllib.request

from kits.fleet_page import watching
from selenium.webdriver import ActionChains, Keys

from lab import build, fleet, wait_for

UNWELL = ["unreachable", "halted", "stale", "repairing", "starting", "catching_up", "degraded"]
ROWS = [
    r"unreachable\s+unknown.*no answer within 2 s",
    r"halted\s+90 min.*lost\s.*lost for good",
    r"stale\s+5 min.*silent 5 min",
    r"repairing\s+41 s.*310 MB in 2",
    r"starting\s+unknown.*120 GB of about 480 GB",
    r"catching up\s+7\.50 s",
    r"degraded.*7\.1% of 2\.0%.*more than its budget",
]
HOSTILE = "<img src=x onerror=document.title='owned'>\"'&amp;%41#?/\x1b[2J"


def status(lab, *arguments):
    command = [build.program("pgdiode"), "status", "--config", lab.fleet_file, *arguments]
    return subprocess.run(command, capture_output=True, text=True).stdout


def require_no_complaints(browser):
    """The console has script errors and breaches of the content security policy."""
    assert [entry for entry in browser.driver.get_log("browser") if entry["source"] != "network"] == []
    loaded = browser.driver.execute_script("return performance.getEntriesByType('resource')")
    here = browser.driver.execute_script("return location.origin")
    assert loaded and all(resource["name"].startswith(here + "/") for resource in loaded)


def test_fourteen_historians_in_every_state(start_lab):
    lab = start_lab(receivers=1)
    names = [f"site-{i}" for i in range(12)] + [HOSTILE]
    with watching(lab, names) as (mocks, browser, _):
        browser.wait_for("#counts .badge", "14 live")
        browser.driver.execute_script("document.querySelector('td.name a[title=site-1]').focus()")

        for name, state in zip(names, reversed(UNWELL)):
            mocks.stage(name, state)
        ordered = zip([*reversed(names[:7]), "h1", *names[7:]], ROWS + ["live"] * 7)
        wanted = [rf"{re.escape(name)}\s+{row}" for name, row in ordered]
        browser.wait_until(
            "tr.historian", lambda rows: all(re.match(*pair, re.S) for pair in zip(wanted, rows, strict=True))
        )
        assert browser.texts("a:focus") == ["site-1"]

        # Whatever a node says is text: in the overview, in the detail, and in a terminal.
        mocks.change(
            HOSTILE, name=HOSTILE, trouble=HOSTILE, plant={"trouble": HOSTILE, "flushed_lsn": HOSTILE}
        )
        browser.driver.find_element("css selector", "#filter").send_keys("<IMG")
        browser.wait_for("td.name", HOSTILE)
        browser.driver.find_element("css selector", "td.name a").click()
        browser.wait_for("h2", HOSTILE)
        browser.wait_for("tr.node .name", *[HOSTILE] * 4)
        browser.wait_until("dd", lambda values: values.count(HOSTILE) == 2)
        assert browser.texts("img") == [] and browser.driver.title.startswith("<img")
        table = status(lab)
        assert HOSTILE.replace("\x1b", "\\u001b") in table and "\x1b" not in table
        assert HOSTILE in [historian["name"] for historian in json.loads(status(lab, "--json"))["historians"]]

        # The real historian loses its fibre, and its lag grows on the page.
        browser.driver.execute_script("location.hash = 'h1'")
        browser.wait_for("h2", "h1")
        lab.historian.proxy.cut()
        browser.wait_for(".title .badge", "stale")
        browser.wait_until(
            "figcaption b", lambda now: re.match(r"([4-9]|\d\d)|.* min", now[0]) and now[1] == "–"
        )
        browser.wait_until('.strip [data-state="stale"]', len)
        lab.historian.proxy.mend()
        browser.wait_for(".title .badge", "live")
        require_no_complaints(browser)


def test_a_hundred_historians_fit_one_screen_and_a_dead_server_shows(start_lab):
    lab = start_lab(receivers=1)
    names = [f"site-{i}" for i in range(99)]
    with watching(lab, names) as (mocks, browser, server):
        for name, state in zip(names[-7:], UNWELL):
            mocks.stage(name, state)
        browser.wait_for(".historian .name", *names[-7:], "h1", *names[:-7])
        height = "return document.documentElement.scrollHeight"
        wait_for(lambda: browser.driver.execute_script(height) <= 1080, "the page to fit the screen")

        def require_nothing_known():
            browser.wait_for("#counts .badge", "100 unknown")
            assert "The state of every mirror is unknown" in browser.texts("#lost:not(:empty)")[0]
            assert set(browser.texts(".historian .lag")) == {"unknown"}
            assert browser.texts('[data-state="live"]') == []

        def require_recovery():
            browser.wait_until("#counts .badge", lambda counts: counts[-1] == "93 live")
            browser.wait_for("#lost:not(:empty)")

        server.send_signal(signal.SIGSTOP)
        require_nothing_known()
        server.send_signal(signal.SIGCONT)
        require_recovery()
        server.terminate()
        assert server.wait(60) == 0
        require_nothing_known()
        with fleet.serve(lab.fleet_file):
            require_recovery()
        require_no_complaints(browser)


@contextlib.contextmanager
def behind_a_prefix(url):
    """Yields the address of a reverse proxy that serves the page under /ops/pgdiode/."""
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            if not self.path.startswith("/ops/pgdiode/"):
                return self.send_error(404)
            with direct.open(url + self.path.removeprefix("/ops/pgdiode/")) as answer:
                self.send_response_only(200)
                self.send_header("Content-Type", answer.headers["Content-Type"])
                self.end_headers()
                self.wfile.write(answer.read())

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}/ops/pgdiode/"
        server.shutdown()


def test_an_operator_learns_where_to_query_what_has_failed_and_what_to_do(start_lab):
    lab = start_lab(receivers=2, mirrors=1, audit_mirrors=1, fibres=2, senders=2)
    historian = lab.historian
    mirror, audit = historian.mirrors
    receiver = historian.receivers[1]
    no_hub = historian.senders[0].address(0)
    with watching(lab, [], [no_hub]) as (_, browser, _), behind_a_prefix(browser.driver.current_url) as url:
        browser.wait_for(
            ".hub .badge, .hub i", "unreachable", "What to do: correct its address in the fleet file"
        )
        browser.driver.get(url + "#h1")
        browser.wait_for(".title .badge, .title .served", "live", "2 of 2 mirrors serve readers")
        browser.wait_until(".address", lambda addresses: len(addresses) == 2)
        host, port = browser.texts(".address")[0].split(":")
        with mirror.connect(host=host, port=port) as reader:
            version = reader.execute("SHOW server_version").fetchone()[0].split()[0]
        ours = mirror.status()["version"]
        assert browser.texts(".charts dd")[1:] == [version, version, ours, ours]
        assert {"ordinary", "audit"} <= set(browser.texts("tr.node td"))
        assert re.fullmatch(r"h1 [a-z ]+ · pgdiode", browser.driver.title)
        assert all(re.search(r"\d\d:\d\d:\d\d UTC$", text) for text in browser.texts(".times span"))
        assert browser.texts(".peak") and "live" in browser.texts(".key span")
        browser.resize(1280, 800)
        cut_off = (
            "return [...document.querySelectorAll('section')].filter((s) => s.scrollWidth > s.clientWidth)"
        )
        assert browser.run(cut_off) == []

        audit.kill()
        receiver.kill()
        dead = f"{audit.name}, receiver {receiver.address(0)} · unreachable"
        browser.wait_until(".problems li", lambda found: any(text.startswith(dead) for text in found))
        browser.wait_for(".title .served", "1 of 2 mirrors serves readers")
        assert "What to do: start its service" in browser.texts(".problems")[0]
        assert receiver.config()["channel.listen"] not in browser.texts(".problems")[0]
        browser.find("#filter").send_keys("unreachable")
        browser.wait_until("td.note", lambda notes: notes and dead in notes[0] and " UTC" in notes[0])

        # A mirror that restarts in the dark still knows how old its last commit is.
        receiver.start()
        for proxy in historian.proxies:
            proxy.cut()
        browser.run("location.hash = 'h1'")
        browser.wait_until(".hint", lambda hints: any("check the fibre" in hint for hint in hints))
        mirror.stop()
        mirror.start()
        mirror.wait_until(lambda s: s.get("data_from_ms"), "replay its last commit")
        browser.wait_until(".title .badge", lambda state: state != ["unreachable"])
        browser.wait_until("figcaption b", lambda now: re.match(r"[\d.]+ (s|min)", now[0]))
        require_no_complaints(browser)


def test_two_hundred_historians_on_a_slow_connection_and_a_phone(start_lab):
    lab = start_lab(receivers=1)
    names = [f"northern-district-substation-{i}" for i in range(199)]
    with watching(lab, names) as (mocks, browser, server):
        browser.driver.set_network_conditions(offline=False, latency=150, throughput=400_000 // 8)
        for name in names[:40]:
            mocks.stage(name, "stale")
        mocks.change(names[30], "mirrors", lag_seconds=90_000)
        bursts = {"loss_ratio": 0.022, "longest_gap_seconds": 0.9, "over_budget": True}
        mocks.change(names[50], "receivers", link={"recent": bursts})
        browser.wait_for("#counts .badge", "40 stale", "1 degraded", "159 live")
        browser.wait_until(".historian", lambda rows: re.match(rf"{names[30]}\s+stale\s+25.0 h", rows[0]))
        assert re.match(rf"{names[9]}\s+5 min\s+stale", browser.texts(".tile")[0])
        fetched = browser.run("return performance.getEntriesByType('resource')")
        assert 0 < max(each["encodedBodySize"] for each in fetched if "/view/" in each["name"]) < 40_000
        for scheme in ("light", "dark"):
            theme = {"features": [{"name": "prefers-color-scheme", "value": scheme}]}
            browser.driver.execute_cdp_cmd("Emulation.setEmulatedMedia", theme)
            assert browser.least_contrast(".badge") >= 4.5

        # The list sorts itself in the middle of a click.
        ActionChains(browser.driver).click_and_hold(browser.find("td.state")).perform()
        mocks.stage(names[60], "halted")
        browser.wait_until("td.name", lambda shown: shown[0] == names[60])
        ActionChains(browser.driver).release().perform()
        browser.wait_for("h2:focus", names[30])
        browser.driver.back()
        browser.wait_for("a:focus", names[30])

        browser.run("location.hash = 'nowhere'")
        browser.wait_for("main .empty", "The fleet has no historian of this name.")
        browser.find("#filter").send_keys("bursts", Keys.TAB)
        browser.wait_until(
            "td.loss", lambda cells: len(cells) == 1 and cells[0].startswith("bursts\n0.90 s of")
        )
        browser.driver.back()
        browser.wait_until(".historian", lambda shown: len(shown) == 200)
        assert browser.find("#filter").get_property("value") == ""

        browser.resize(390, 800)
        assert "lost for good" in browser.find("tr.historian").text
        assert browser.run("return document.documentElement.scrollWidth") <= 390
        browser.find(".tile:last-child").click()
        browser.wait_for("h2, .title .badge", names[-1], "live")
        assert browser.run("return scrollY") == 0

        server.terminate()
        browser.wait_for(".title .badge", "unknown")
        browser.find(".title a").click()
        browser.wait_until(".historian", lambda shown: len(shown) == 200)
        require_no_complaints(browser)
