"""The kinds of lab in which the bugs showed. A race can depend on the link's rate or on the WAL's size."""

from recorder import SCHEMA
from steps import serving

from lab import wait_for

_SMALLEST = {"receivers": 1, "mirrors": 1, "spool_mb": 256, "buffers_mb": 32}
_MARKS = "CREATE TABLE marks (writer int, n int, at timestamptz DEFAULT now(), PRIMARY KEY (writer, n))"


class Kind:
    """`schema` is made on the primary, and the rest are the defaults of a test's own options."""

    def __init__(self, schema=None, spool_mb=256, link_mbit=200, **settings):
        self.schema = schema
        self._options = {**_SMALLEST, "spool_mb": spool_mb, "link_mbit": link_mbit}
        self._settings = {"max_wal_size": "256MB", "wal_buffers": "4MB", **settings}

    def options(self, primary_settings={}, **options):
        return {**self._options, **options, "primary_settings": self._settings | primary_settings}


FOR_PLANT = Kind(
    _MARKS, max_wal_size="128MB", min_wal_size="32MB", max_slot_wal_keep_size="1GB", max_connections=60
)
FOR_RECORDER = Kind(SCHEMA, max_wal_size="128MB", max_slot_wal_keep_size="1GB", wal_buffers="8MB")
FOR_LINK = Kind(link_mbit=800, max_slot_wal_keep_size="2GB", wal_buffers="16MB")
FOR_READERS = Kind(link_mbit=800)
FOR_COPIES = Kind(link_mbit=400, min_wal_size="32MB")
FOR_COMMANDS = Kind(wal_buffers="64MB")
FOR_SHORTAGES = Kind(link_mbit=100)
FOR_REPLAY = Kind(spool_mb=512, max_wal_size="1GB")


def bring_up(lab, settle=True):
    """Returns once every mirror is live, any spare is ready and, with `settle`, no node owes any work."""
    lab.start()
    lab.wait_until_ready()
    for historian in lab.historians:
        for sender in historian.senders:  # With no mirrors, nothing else waits for it.
            sender.wait_until(bool, "read its configuration", 120)
        wait_for(lambda: all(map(serving, historian.mirrors)), "the mirrors to be live", 120)
        if lab.options.senders == 2:
            historian.wait_for_spare()
    if settle:
        lab.settle()
