"""Readers can log in to a mirror whose disk something else has filled."""

import contextlib
import shutil

from small_labs import FOR_READERS, bring_up
from steps import add_readings, ask
from verdict import promise

from lab import wait_for


def test_a_login_needs_no_room_for_its_cache_of_the_catalogs(disks, new_lab):
    disk = disks.in_memory(400)
    lab = new_lab(FOR_READERS, places={"h1-mirror-1": str(disk)})
    h = lab.historian
    (mirror,) = h.mirrors
    add_readings(h)
    bring_up(lab)
    h.proxy.stop()
    with open(disk / "ballast", "wb", buffering=0) as ballast:

        def fill_up_with_no_cache():
            caches = list(disk.glob("**/pg_internal.init"))
            for cache in caches:
                cache.write_bytes(b"")
            with contextlib.suppress(OSError):
                while True:
                    ballast.write(bytes(1 << 20))
            return shutil.disk_usage(disk).free == 0 and not any(cache.stat().st_size for cache in caches)

        wait_for(fill_up_with_no_cache, "the disk to be full", 60)
        rows, error = ask(mirror, connect_timeout=60)
    promise(rows == 100, error)
