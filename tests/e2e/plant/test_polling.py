"""The sender asks an idle plant little, and needs none of its catalogs to say that it is alive."""

import signal
import time

import pytest
from small_labs import FOR_PLANT, bring_up

from lab import wait_for

HEARTBEAT = "txid_current()"


def test_an_idle_plant_logs_about_three_statements_for_each_heartbeat(new_lab):
    lab = new_lab(FOR_PLANT, mirrors=0, primary_settings={"log_statement": "all", "log_connections": "on"})
    bring_up(lab)

    def quiet():
        beats = lab.historian.primary.log().split(HEARTBEAT)[1:-1][-7:]
        text = "".join(beats)
        statements = text.count("LOG:  statement") + text.count("LOG:  execute")
        return len(beats) == 7 and statements <= 4 * len(beats) and "connection authorized" not in text

    wait_for(quiet, "seven heartbeats with few statements and no login", 120, 0.5)


def test_a_locked_catalog_does_not_stop_the_sender_from_hearing_the_plant(new_lab):
    lab = new_lab(FOR_PLANT, mirrors=0)
    bring_up(lab)
    primary, sender = lab.historian.primary, lab.historian.sender
    sender.wait_for_state("live", timeout=120)
    with primary.connect() as admin:
        admin.execute("CREATE TABLE reason_to_survey ()")
        admin.execute("BEGIN; LOCK pg_attribute")
        after_a_survey = time.monotonic() + 8
        sender.wait_until(
            lambda status: time.monotonic() > after_a_survey and status["state"] == "live",
            "be live while the catalog is locked",
        )


@pytest.mark.timed
def test_the_senders_sessions_leave_a_smart_shutdown_within_five_seconds_beside_steady_commits(new_lab):
    """The server would not wait for a writer that is a background worker, as a subscription's is."""
    lab = new_lab(FOR_PLANT, mirrors=0)
    bring_up(lab)
    primary = lab.historian.primary
    lab.historian.sender.wait_for_state("live", timeout=120)
    with primary.connect() as writer:

        def commit_and_count_sessions():
            writer.execute("SELECT pg_logical_emit_message(true, '', '')")
            ours = "usename = 'pgdiode' AND backend_type = 'client backend'"
            return writer.execute(f"SELECT count(*) FROM pg_stat_activity WHERE {ours}").fetchone()[0]

        primary.send_signal(signal.SIGTERM)
        wait_for(lambda: commit_and_count_sessions() == 0, "the sender's sessions to end", 5, 0.2)
