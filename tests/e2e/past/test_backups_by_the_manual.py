"""Neither a rebuilt plant nor a lost vault spoils the backups of an operator who follows the manual."""

import shutil

from burnt_plant import Fire
from kits.vaults import create, verify, wait_for_warning
from restore_tools import manuals_commands, restore, stock_server, wait_until_kept
from small_labs import bring_up
from verdict import promise

from lab import plant, wait_for

_COUNT = "SELECT count(*) FROM public.marks"


def test_a_rebuilt_plant_archives_and_its_old_backup_recovers_every_row(new_lab):
    lab, h = create(new_lab)
    archive, backup = lab.site.home / "archive", lab.site.home / "backup"
    lab.site.run(["mkdir", archive])
    h.primary.stop()
    lab.site.run(["cp", "-aH", h.primary.home / "data", backup])
    command = f"test ! -f {archive}/%f && cp %p {archive}/new && mv {archive}/new {archive}/%f"
    h.primary.configure({"archive_mode": "on", "archive_command": command})
    plant.start(h.primary)

    def archive_all():
        h.primary.sql("SELECT pg_logical_emit_message(true, 'test', '')")
        segment = h.primary.value("SELECT pg_walfile_name(pg_switch_wal() - 1)")
        failed = "SELECT last_failed_wal FROM pg_stat_archiver"
        wait_for(lambda: (archive / segment).exists() or h.primary.value(failed), "the archiver", 120)
        promise(not h.primary.value(failed), f"the archive has refused {h.primary.value(failed)}")

    bring_up(lab)
    archive_all()
    wait_until_kept(h)
    fire = Fire(lab)
    fire.rebuild()
    h.primary.sql("INSERT INTO marks SELECT generate_series(101, 1000)")
    archive_all()

    with (backup / "postgresql.auto.conf").open("a") as file:
        file.write(f"restore_command = 'cp {archive}/%f %p'\n")
    lab.site.run(["touch", backup / "recovery.signal"])
    with stock_server(h, backup) as server:
        wait_for(lambda: not server.value("SELECT pg_is_in_recovery()"), "the recovery to end", 120)
        promise(server.value(_COUNT) == 1000, f"the backup recovers {server.value(_COUNT)} rows")

    # PostgreSQL offers an old segment only once nothing else keeps it.
    h.primary.sql("ALTER SYSTEM SET wal_keep_size = 0")
    plant.drop_slot(h.primary)
    h.primary.stop()
    plant.start(h.primary)
    h.primary.sql("CHECKPOINT")
    archive_all()
    assert not [*fire.pgdata.glob("pg_wal/00000001*")]


def test_a_lost_vault_raises_an_alarm_and_its_copy_outlasts_the_next_copying(new_lab):
    lab, h = create(new_lab)
    bring_up(lab)
    (mirror,) = h.mirrors
    vault, backup = mirror.home / "data/vault", lab.site.home / "backup"
    lab.site.run(["mkdir", backup])
    line = manuals_commands("rsync")
    copying = ["sh", "-c", line.replace("/srv/vault", str(vault)).replace("backup:", f"{backup}/")]
    moment = wait_until_kept(h)
    assert "vault" not in " ".join(mirror.status()["warnings"])
    mirror.stop()
    lab.site.run(copying)
    (copy,) = backup.iterdir()
    files = sorted(copy.rglob("*"))

    shutil.rmtree(vault)
    for _ in range(2):  # The alarm outlasts a restart.
        mirror.start()
        wait_until_kept(h)
        warnings = " ".join(mirror.status()["warnings"])
        mirror.stop()
        lab.site.run(copying)
        promise("vanished" in warnings, warnings)
    promise(sorted(copy.rglob("*")) == files, "whether the copy is as it was")
    assert verify(lab, copy) == []

    shutil.rmtree(vault)
    lab.site.run(["cp", "-a", copy, vault])
    mirror.start()
    wait_until_kept(h)
    wait_for_warning(mirror, "vanished", given=False)
    with restore(h, moment) as past:
        assert past.operator.value(_COUNT) == 100

    vault.rename(vault.with_name("lost"))
    wait_for_warning(mirror, "vanished")
    (mirror.data_dir / "vault.period").unlink()
    wait_for_warning(mirror, "vanished", given=False)
