"""An archiver goes on where it ended, on any mirror, while a receiver holds that WAL."""

from pathlib import Path

from certificates import issue
from story import position, send_a_copy, wait_until_held, write
from verdict import promise

from lab import ports


def test_an_archiver_goes_on_at_a_mirror_that_was_built_after_the_sender_restarted(create_lab):
    lab = create_lab(receivers=1, initdb_args=["--wal-segsize=1"], primary_settings={"wal_keep_size": "1GB"})
    h, site = lab.historian, lab.site
    mirror, vault, archive = h.mirrors[0], issue(site, "vault"), site.home / "archive"
    port = h.primary.port - h.primary.port % ports.BLOCK + ports.BLOCK - 2
    mirror.configure({"archive.listen": f"127.0.0.1:{port}", "archive.clients": str(vault.certificate)})
    archive.mkdir()
    site.hand_over(archive)
    lab.start()
    lab.wait_until_ready()
    dsn = f"host=127.0.0.1 port={port} sslmode=require sslcert={vault.certificate} sslkey={vault.key}"

    def archive_all():
        h.primary.sql("SELECT pg_logical_emit_message(true, 'test', ''), pg_switch_wal()")
        command = [Path(lab.options.pg_bin, "pg_receivewal"), "-d", dsn, "-D", archive, "--no-loop"]
        return site.run([*command, "--endpos", h.primary.lsn()], check=False, timeout=60)

    for _ in range(2):
        assert archive_all().returncode == 0
    ended = h.primary.lsn()
    write(h, 3)
    h.sync()
    h.sender.stop()
    h.sender.start()
    write(h, 1)
    h.sync()
    send_a_copy(h)
    wait_until_held(h, h.receivers[0])
    mirror.stop()
    mirror.wipe()
    mirror.start()
    mirror.wait_for_state("live", timeout=60)
    assert position(h.receivers[0].status()["spool"]["wal"][0][0]) < position(ended)

    done = archive_all()
    promise(done.returncode == 0, done.stderr)
    for path in archive.glob("?" * 24):
        assert path.read_bytes() == (h.primary.data_dir / "pg_wal" / path.name).read_bytes(), path.name
