import subprocess
from types import SimpleNamespace

import psutil

from lab.power import VolatileDisk


def test_a_process_that_ends_during_the_search_for_orphans_is_passed_over(tmp_path, monkeypatch):
    with (
        subprocess.Popen(["cat"], stdin=subprocess.PIPE, cwd=tmp_path) as ending,
        subprocess.Popen(["cat"], stdin=subprocess.PIPE, cwd=tmp_path) as orphan,
    ):
        create_time = psutil.Process.create_time

        def unless_ended(process):
            if process.pid == ending.pid:
                raise FileNotFoundError(f"/proc/{process.pid}/stat")
            return create_time(process)

        monkeypatch.setattr(psutil.Process, "create_time", unless_ended)
        disk = VolatileDisk(SimpleNamespace(data_dir=tmp_path), tmp_path / "log")
        assert [process.pid for process in disk._orphans()] == [orphan.pid]
