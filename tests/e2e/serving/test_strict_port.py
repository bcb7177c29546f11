"""The strict port gives data at most 5 s old, even if the balancer's checks are late or wrong."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import psutil
import psycopg
import pytest
from small_labs import FOR_READERS, bring_up
from steps import within
from story import commit
from verdict import promise

from lab import wait_for
from lab.front import STRICT_LIMIT_S, Balancer
from lab.plant import PATIENCE


def session_on(port):
    return contextlib.closing(wait_for(lambda: within(1, port.connect), "a session", PATIENCE))


@pytest.fixture
def h(new_lab):
    lab = new_lab(FOR_READERS)
    commit(lab.historian)
    bring_up(lab)
    return lab.historian


@contextlib.contextmanager
def misled_balancer(h):
    """Its checks reach a server that passes them all."""

    class Checks(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response_only(200)
            self.send_header("Content-Length", "4")
            self.end_headers()
            self.wfile.write(b"live")

    with ThreadingHTTPServer(("127.0.0.1", 0), Checks) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        balancer = Balancer(h)
        config = balancer.directory / "balancer/north.cfg"
        config.write_text(
            config.read_text().replace(f"{h.mirrors[0].status_port} ", f"{server.server_port} ")
        )
        try:
            with balancer:
                yield balancer
        finally:
            server.shutdown()


def test_the_strict_port_gives_no_old_data_while_its_checks_look_elsewhere(h, cleanup):
    balancer = cleanup.enter_context(misled_balancer(h))
    strict, ordinary = (cleanup.enter_context(session_on(p)) for p in (balancer.strict, balancer.ordinary))
    h.proxy.cut()
    h.mirrors[0].wait_for_state("stale")
    time.sleep(STRICT_LIMIT_S - 1)  # It takes over 1 s to become stale.
    with pytest.raises(psycopg.OperationalError):
        strict.execute("SELECT max(n) FROM notes")
    assert not balancer.strict.answers()
    assert ordinary.execute("SELECT count(*) FROM notes").fetchone() == (1,)
    h.proxy.mend()
    wait_for(balancer.strict.answers, "the strict port to open again", PATIENCE)


def test_the_strict_port_gives_no_old_data_after_its_machine_was_paused(h, cleanup):
    mirror = h.mirrors[0]
    balancer = cleanup.enter_context(Balancer(h, None))
    session = cleanup.enter_context(session_on(balancer.strict))
    with ThreadPoolExecutor(1) as pool, mirror.frozen(), balancer.frozen():
        row, machine = commit(h), balancer.processes() + mirror.processes()
        time.sleep(STRICT_LIMIT_S + 2)
        answer = pool.submit(session.execute, "SELECT max(n) FROM notes")
        time.sleep(0.1)
        for process in machine:  # All at once, which the end of the block would not do.
            with contextlib.suppress(psutil.NoSuchProcess):
                process.resume()
    with contextlib.suppress(psycopg.OperationalError):
        (got,) = answer.result().fetchone()
        promise(got == row, f"row {got}, though row {row} was {STRICT_LIMIT_S + 2} s older than the query")
