"""The fleet page in a real browser. One historian is real, and mocks make up the numbers."""

import contextlib
import json
import re
import signal
import subprocess
import tomllib

from browser import start_browser
from mock_fleet import MockFleet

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


@contextlib.contextmanager
def watching(lab, names):
    """Yields the mocks, a browser on the page, and its server."""
    real = lab.historian
    real.receivers[0].wait_until(lambda status: status["link"]["recent"], "measure its link")
    real.mirrors[0].wait_for_state("live")
    with MockFleet(real, names) as mocks, start_browser() as browser:
        historians = {real.name: fleet.corporate_side(real), **mocks.addresses()}
        fleet.write_file(lab.fleet_file, tomllib.loads(lab.fleet_file.read_text())["listen"], historians)
        with fleet.serve(lab.fleet_file) as (url, server):
            browser.driver.get(url)
            yield mocks, browser, server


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
        assert browser.texts("img") == [] and "owned" not in browser.driver.title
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
            assert "The state of every mirror is unknown" in browser.texts("#lost:not([hidden])")[0]
            assert set(browser.texts(".historian .lag")) == {"unknown"}
            assert browser.texts('[data-state="live"]') == []

        def require_recovery():
            browser.wait_until("#counts .badge", lambda counts: counts[-1] == "93 live")
            browser.wait_for("#lost:not([hidden])")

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
