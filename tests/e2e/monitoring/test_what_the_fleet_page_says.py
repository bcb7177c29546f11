"""The fleet page says what an operator needs, and says it rightly. A mock stands in for one historian."""

import re
import time
import tomllib

import pytest
from kits.fleet_page import watching
from steps import within
from story import LOSSLESS
from verdict import open_bug, promise

from lab import fleet, wait_for

SITE = "north"
ROW = f"tr.historian:has(a[title={SITE}])"


@pytest.fixture
def lab(start_lab):
    return start_lab(receivers=1, spool_mb=256, buffers_mb=32, diode_args=LOSSLESS)


@pytest.fixture
def page(lab):
    with watching(lab, [SITE]) as (mocks, browser, _):
        browser.wait_for(f"{ROW} .badge", "live")
        yield mocks, browser


def row_with(browser, *words):
    """The text of the mock's row in the overview, once it has those words."""
    return browser.wait_until(ROW, lambda rows: rows and all(word in rows[0] for word in words))[0]


def lose_a_mirror_and_a_receiver(mocks, browser):
    """Returns the row's text. They fail in different ways, as a killed node and a suspended one do."""
    mocks.nodes(SITE, "mirrors")[0].hangs_up = True
    mocks.nodes(SITE, "receivers")[0].hangs = True
    return row_with(browser, "1 of 2 mirrors", mocks.nodes(SITE, "receivers")[0].address)


def test_a_historian_that_was_degraded_is_stale_only_since_its_data_stopped(page):
    mocks, browser = page
    mocks.nodes(SITE, "mirrors")[0].hangs_up = True
    degraded = re.search(r"since .*?(\S+) UTC", row_with(browser, "degraded", "1 of 2 mirrors"))[1]
    time.sleep(8)  # Its data is current for so much longer.
    mocks.change(SITE, "mirrors", state="stale", cause="silence", lag_seconds=3.4)
    row = row_with(browser, "stale", "since")
    promise(degraded not in row, f"degraded since {degraded}, and then: {row}")


def test_the_overview_names_each_node_that_is_down(page):
    def row_without_the_mirror():  # On a busy machine, both can time out for a moment, and so share a line.
        row = lose_a_mirror_and_a_receiver(*page)
        return "mirror-1" not in row and row

    row = within(60, row_without_the_mirror)
    promise(not row, row)


@pytest.mark.parametrize(
    "old",
    [
        {"mirror_role": "audit", "state": "catching_up", "cause": "backlog"},
        {"state": "halted", "cause": "gap"},
    ],
    ids=["audit", "halted"],
)
def test_the_first_address_to_query_is_a_current_mirrors(page, old):
    mocks, browser = page
    first, second = mocks.nodes(SITE, "mirrors")
    first.changes = {**old, "lag_seconds": 900, "listen": "127.0.0.1:5001"}
    second.changes = {"listen": "127.0.0.1:5002"}
    browser.run(f"location.hash = '{SITE}'")
    words = "2 of 2 mirrors", ":5001", ":5002"
    (text,) = browser.wait_until("main", lambda main: all(word in main[0] for word in words))
    address = re.search(r"Query at\s+(.*)", text)[1]
    promise(address == second.changes["listen"], address)


def test_a_slow_server_is_not_called_lost(page):
    _, browser = page
    browser.run(f"location.hash = '{SITE}'")
    browser.wait_for(".title .badge", "live")
    browser.driver.set_network_conditions(offline=False, latency=2100, throughput=10**7)
    # On a busy machine, an answer can be truly late, or the page itself can stall.
    browser.run(
        """let ticked = performance.now(), upset = ticked;
        window.judged = {calm: 0, alerts: 0};
        performance.setResourceTimingBufferSize(10000);
        setInterval(() => {
          const now = performance.now();
          const views = performance.getEntriesByType('resource').filter((e) => e.name.includes('/view/'));
          const late = views.slice(-2).some((e) => e.responseStatus !== 200 || e.duration > 3000);
          if (late || now - ticked > 700 || now - views.at(-1).responseEnd > 3000) upset = now;
          ticked = now;
          if (now - upset > 6000) judged[document.querySelector('#lost:empty') ? 'calm' : 'alerts']++;
        }, 100)"""
    )
    wait_for(lambda: sum(browser.run("return judged").values()) > 200, "20 s of timely answers", 240, 0.5)
    promise(browser.run("return judged.alerts") == 0, browser.run("return judged"))


def test_the_header_and_the_title_show_that_a_hub_is_down(lab):
    with watching(lab, [], [lab.historian.sender.address(0)]) as (_, browser, _):

        def header():
            hub, counts, title = browser.run(
                "const text = (selector) => document.querySelector(selector)?.innerText;"
                "return [text('.hub .badge') + text('td.state'), text('#counts'), document.title]"
            )
            return hub == "unreachablelive" and (counts, title)

        counts, title = wait_for(header, "an unreachable hub above a live historian", 120, 0.2)
    promise(counts != "1 live" and title != "1 live · pgdiode", f"{counts}; {title}")


@pytest.mark.parametrize("width, field", [(1366, "sender_version"), (1920, "version")])
def test_the_overview_shows_an_older_version(page, width, field):
    mocks, browser = page
    browser.resize(width, 1080)
    mocks.change(SITE, "mirrors", lag_seconds=0.77, **{field: "0.3.9"})
    row = row_with(browser, "0.77 s")
    promise("0.3.9" in row, row)


def test_the_filter_goes_by_what_the_overview_shows(page):
    mocks, browser = page

    def finds(words):
        """Sets the filter and reads the page in one step, while the page has word of the mock."""
        script = """
            const [row, words] = arguments, filter = document.querySelector('#filter');
            const type = (text) => { filter.value = text; filter.dispatchEvent(new Event('input')); };
            const before = document.querySelector(row).innerText;
            type(words);
            const found = document.querySelector(row) !== null;
            type('');
            return before.includes('0.77 s') && [before.includes(words), found]"""
        return wait_for(lambda: browser.run(script, ROW, words), "the mock's row", 120, 0.2)

    mocks.change(SITE, plant={"silent": True, "heard_seconds_ago": 2}, plant_postgres_version="15.1")
    mocks.change(SITE, "mirrors", lag_seconds=0.77, listen="127.0.0.9:5001")
    row_with(browser, "silent", "PostgreSQL 15", "9:5001")
    assert finds(SITE) == [True, True] and finds("south") == [False, False]
    hidden = mocks.nodes(SITE, "receivers")[0].address[-5:]
    seen = {words: finds(words) for words in ("silent", "PostgreSQL 15", "9:5001", hidden)}
    promise(all(shown == found for shown, found in seen.values()), f"shown and found: {seen}")


@open_bug("only the fleet server's memory has the name of a node that is down")
def test_a_dead_mirror_keeps_its_name_when_the_fleet_server_restarts(lab):
    with watching(lab, [SITE]) as (mocks, browser, server):
        browser.wait_for(f"{ROW} .badge", "live")
        mocks.nodes(SITE, "mirrors")[0].hangs_up = True
        row_with(browser, "mirror-1", "unreachable")
        server.terminate()
        server.wait(60)
        mocks.change(SITE, "mirrors", lag_seconds=0.77)
        with fleet.serve(lab.fleet_file):
            row = row_with(browser, "0.77 s", "unreachable")
    promise("mirror-1" in row, row)


def test_a_dead_receiver_has_one_name(lab):
    (receiver,) = lab.historian.receivers
    with watching(lab, []) as (_, browser, _):
        browser.run("location.hash = 'h1'")
        browser.wait_for(".title .badge", "live")
        receiver.kill()
        words = "start a receiver", f"receiver {receiver.address(0)} · unreachable"
        (text,) = browser.wait_until(".problems", lambda found: all(word in str(found) for word in words))
    promise(receiver.config()["channel.listen"] not in text, text)


def test_a_reason_can_be_read_in_a_narrow_window(page):
    mocks, browser = page
    browser.resize(1120, 800)
    lose_a_mirror_and_a_receiver(mocks, browser)
    script = """
        const reason = document.querySelector(arguments[0]), page = document.documentElement;
        const beyond = (e) => e.scrollWidth - e.clientWidth;
        return reason && [beyond(page), beyond(reason), reason.scrollHeight - reason.clientHeight]"""
    hidden = wait_for(lambda: browser.run(script, f"{ROW} .reason"), "the reason", 120, 0.2)
    promise(max(hidden) <= 1, f"pixels beside the page, and beside and below the reason: {hidden}")


def test_a_labs_fleet_file_lists_its_hub(create_lab):
    lab = create_lab(receivers=1, hubs=1)
    listed = tomllib.loads(lab.fleet_file.read_text()).get("hubs")
    promise(listed == [lab.hubs[0].address(0)], listed)


def test_a_click_on_an_address_leaves_it_there_to_be_copied(page):
    _, browser = page
    script = """
        const target = document.querySelector(arguments[0]);
        if (!target) return null;
        for (const kind of ['pointerdown', 'click'])
            target.dispatchEvent(new MouseEvent(kind, {bubbles: true, detail: 1}));
        return [location.hash]"""
    for part, opened in (("code", ""), (".badge", f"#{SITE}")):
        assert wait_for(lambda part=part: browser.run(script, f"{ROW} {part}"), part, 120, 0.2) == [opened]
