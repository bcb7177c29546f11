"""Root directories of other systems, and plants that run in them."""

import platform
import re
import shlex
import shutil
import subprocess
from pathlib import Path

from lab import Options

LOCALE = "en_US.UTF-8"

# As a container's runtime does it, and with none of pgdiode's code.
_ENTER = """
mount --rbind "$0" "$0"
for shared in dev proc tmp var/tmp; do mount --rbind "/$shared" "$0/$shared"; done
cd "$0" && /sbin/pivot_root . mnt && exec "$@"
"""


def make_root(root):
    """A small system made of this machine's files: its packaged PostgreSQL, and what that needs."""
    prefix = Path(Options.pg_bin).parent
    programs = [prefix / "bin" / name for name in ("postgres", "initdb", "pg_controldata")]
    programs += [
        prefix / f"lib/{name}.so" for name in ("plpgsql", "amcheck", "dict_snowball", "libpqwalreceiver")
    ]
    programs += ["/bin/sh", "/usr/bin/env", "/usr/bin/getconf", "/usr/bin/locale"]
    libraries = set(re.findall(r"(/\S+) \(0x", subprocess.check_output(["ldd", *programs], text=True)))
    data = [f"/usr/share/postgresql/{prefix.name}", "/usr/share/zoneinfo", "/usr/lib/locale/C.utf8"]
    for name in ("dev", "proc", "mnt", "tmp", "var/tmp"):
        (root / name).mkdir(parents=True)
    subprocess.run(
        [
            "cp",
            "-L",
            "--parents",
            *programs,
            *libraries,
            "/etc/localtime",
            "/etc/passwd",
            "/etc/shells",
            root,
        ],
        check=True,
    )
    subprocess.run(["cp", "-r", "--parents", *data, root], check=True)


def rename_glibc(root, old, new):
    """As a package manager would: running programs keep the old file."""
    (libc,) = root.glob("**/libc.so.6")
    (root / "unpacked").write_bytes(
        re.sub(rb"(?<!_)%s\0" % re.escape(old.encode()), new.encode() + b"\0", libc.read_bytes())
    )
    (root / "unpacked").rename(libc)
    (root / "usr/bin/getconf").touch()


def make_it_differ(root):
    """Gives it a later glibc by name, and a locale, a time zone and stop words that this machine lacks."""
    rename_glibc(root, platform.libc_ver()[1], "2.99")
    subprocess.run(
        ["localedef", "-i", "en_US", "-f", "UTF-8", root / "usr/lib/locale/en_US.utf8"], check=True
    )
    # These links lead nowhere, or to other rules, if they are followed on this machine.
    shutil.copy("/usr/share/zoneinfo/Asia/Kathmandu", root / "usr/share/moved-zone")
    (root / "usr/share/stop-words").write_text("breaker\n")
    (stop_words,) = root.glob("usr/share/postgresql/*/tsearch_data/english.stop")
    for link, target in (
        (root / "usr/share/zoneinfo/Asia/Thimphu", "moved-zone"),
        (stop_words, "stop-words"),
    ):
        link.unlink()
        link.symlink_to(f"/usr/share/{target}")


def programs_in(root):
    """Its PostgreSQL's major version, and the directory of its programs as seen inside."""
    (prefix,) = [*root.glob("usr/lib/postgresql/*"), *root.glob("usr/pgsql-*")]
    return int(prefix.name.removeprefix("pgsql-")), "/" / prefix.relative_to(root) / "bin"


def move_plant(primary, root, locale=LOCALE):
    """Replaces the primary with a new one that runs in `root`, and sorts by `locale`."""
    primary.stop()
    shutil.rmtree(primary.data_dir)
    primary.bin_dir = primary.home / "bin"
    primary.bin_dir.mkdir()
    enter = ["unshare", "--map-current-user", "--keep-caps", "--mount", "sh", "-ec", _ENTER, str(root)]
    for name, options in (("postgres", ""), ("initdb", f"--locale={locale}")):
        command = shlex.join([*enter, str(programs_in(root)[1] / name)])
        (primary.bin_dir / name).write_text(f'#!/bin/sh\nexec {command} "$@" {options}\n')
        (primary.bin_dir / name).chmod(0o755)
    primary.create()
