"""Burns a lab's plant, and rebuilds it with the commands in docs/rebuilding-a-plant.md."""

import re
import shlex
from pathlib import Path

from steps import pgdiode

from lab import plant

PAGE = Path(__file__).parents[2] / "docs/rebuilding-a-plant.md"
EXPORT, RESTORE = (
    shlex.split(command.replace("\\\n", ""))[1:]
    for command in re.findall(r"```sh\n(.*?)```", PAGE.read_text(), re.S)
)


def fingerprints(lab, key_file):
    return re.findall(r"(?:[0-9a-f]{8} ){3}[0-9a-f]{8}", pgdiode(lab, "keys", "show", key_file).stdout)


class Fire:
    def __init__(self, lab):
        self.lab, h = lab, lab.historian
        self.media = lab.site.home / "north.export"
        self.fingerprint = fingerprints(lab, h.key_file("sender"))[-1]
        self.pgdata = h.primary.home / "data"
        self._files = {name: (self.pgdata / name).read_text() for name in ("postgresql.conf", "pg_hba.conf")}
        h.sender.kill()
        h.primary.kill()
        h.sender.wipe()
        h.primary.wipe()
        for mirror in filter(lambda mirror: mirror.running, h.mirrors):
            mirror.wait_until(lambda status: status["plant"]["silent"], "hear no more")

    def export(self, *more, node=None, check=True):
        self.media.unlink(missing_ok=True)
        node = node or self.lab.historian.mirrors[0]
        return self._run(EXPORT, {"--config": node.home / "pgdiode.toml", "--out": self.media}, more, check)

    def restore(self, *more, check=True, **options):
        h = self.lab.historian
        values = {"from": self.media, "keys": h.key_file("auditor"), "fingerprint": self.fingerprint}
        values = {f"--{name}": value for name, value in {**values, "out": self.pgdata, **options}.items()}
        return self._run(RESTORE, values, ["--bin-dir", h.primary.bin_dir, *more], check)

    def start_primary(self):
        for name, text in self._files.items():
            (self.pgdata / name).write_text(text)
        plant.start(self.lab.historian.primary)

    def rebuild(self):
        self.export()
        self.restore()
        self.start_primary()

    def _run(self, words, values, more, check):
        filled = [values.get(before, word) for before, word in zip(["", *words], words)]
        return pgdiode(self.lab, *filled, *more, check=check)
