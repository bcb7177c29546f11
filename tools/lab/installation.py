"""A lab's life: up, found again, down."""

import contextlib
import dataclasses
import json
import os
import secrets
import shutil
import signal
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Self

import psutil

from lab import build, fleet, past, places, ports, sanitizers
from lab.daemon import Daemon, end, with_descendants
from lab.historian import Historian
from lab.hub import Hub
from lab.node import Json, Mirror
from lab.options import Options
from lab.primary import READER, SENDER, SUPERUSER, Postgres
from lab.site import Site
from lab.templates import Templates, copy_tree
from lab.waiting import LabError, wait_for

_PLAN = "plan.json"


def _write_private(path: Path, content: Json) -> None:
    path.touch(mode=0o600)
    path.write_text(json.dumps(content, indent=2) + "\n")


class Lab:
    """As a context manager, it goes down at the end, and raises if a sanitizer has reported anything."""

    def __init__(self, directory: str | Path) -> None:
        """Finds the lab that was made in `directory`."""
        self.directory = Path(directory).resolve()
        try:
            plan = json.loads((self.directory / _PLAN).read_text())
        except FileNotFoundError:
            raise LabError(f"there is no lab in {self.directory}") from None
        self.site = Site(self.directory)
        self.fleet_file = self.directory / "fleet.toml"
        self.options = Options(**plan["options"])
        self._claims = contextlib.ExitStack()  # Its maker keeps its ports, even while no node runs.
        self.historians = [
            Historian(self.site, i + 1, first_port, self.options, plan["passwords"])
            for i, first_port in enumerate(plan["ports"])
        ]
        self.hubs = [
            Hub(
                self.site,
                f"hub-{i}",
                port,
                plan["passwords"][READER],
                self.options.hosts.get(f"hub-{i}", Hub.host),
            )
            for i, port in enumerate(plan.get("hub_ports", []), 1)
        ]
        if self.options.shared_link:
            for historian in self.historians[1:]:
                historian.share_link(self.historian)

    @classmethod
    def up(
        cls,
        directory: str | Path,
        options: Options = Options(),
        prepare: Callable[[Historian], object] | None = None,
        timeout: float = 300,
    ) -> Self:
        """Returns once every mirror answers. `prepare` runs before a historian's sender first starts."""
        lab = cls.create(directory, options)
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(lab.down)
            if prepare:
                lab._for_each(prepare)
            lab.start()
            lab.wait_until_ready(timeout)
            if options.senders == 2 and not options.baseline:
                lab._for_each(Historian.wait_for_spare)
            on_failure.pop_all()
        return lab

    @classmethod
    def create(
        cls,
        directory: str | Path,
        options: Options = Options(),
        templates: Templates | None = None,
        place: Path | None = None,
    ) -> Self:
        """Makes a lab in which only the primaries run so far. It replaces one that is down.

        With `templates`, the first historian skips initdb and the survey of time zones, and shares its system
        identifier with other such labs. With `place`, the nodes' files lie under it until `down`.
        """
        programs = [] if options.baseline else ["pgdiode", "pgdiode-diode"]
        for name in programs:
            build.program(name)
        if not Path(options.pg_bin, "initdb").exists():
            raise LabError(f"there is no initdb in {options.pg_bin}. Run scripts/install, or give --pg-bin")
        if options.hubs and (options.baseline or not options.mirrors):
            raise LabError("a hub needs live mirrors")
        directory = Path(directory)
        cls._clear(directory)

        with contextlib.ExitStack() as claims, contextlib.ExitStack() as on_failure:
            if options.first_port:
                first_ports = [options.first_port + i * options.ports_each for i in range(options.historians)]
            else:
                first_ports = [claims.enter_context(ports.claim()) for _ in range(options.historians)]
            passwords = {role: secrets.token_hex(12) for role in (SUPERUSER, SENDER, READER)}
            if templates:
                passwords[SUPERUSER] = templates.password
            plan = {
                "options": {**dataclasses.asdict(options), "pg_bin": str(Path(options.pg_bin).resolve())},
                "ports": first_ports,
                "hub_ports": [claims.enter_context(ports.claim()) for _ in range(options.hubs)],
                "passwords": passwords,
            }
            _write_private(directory / _PLAN, plan)
            on_failure.callback((directory / _PLAN).unlink)
            lab = cls(directory)
            lab._check_scopes()
            on_failure.pop_all()

            on_failure.callback(lab.down)
            lab.site.create(place)
            (lab.site.nodes / "keys").mkdir()
            lab.site.hand_over(lab.site.home)
            for name in programs:
                lab.site.program(name)
            for name, disk in options.places.items():
                places.move(lab.node(name), disk)
            lab._for_each(lambda h: h.create(templates if h is lab.historian else None))
            if templates and not options.baseline:
                lab.historian.surveyed_zones = templates.get(
                    ("zones", options.pg_bin), lambda template: cls._survey_zones(options.pg_bin, template)
                )
            lab._reboot_mirrors()  # An earlier lab here may have been killed.
            for hub in lab.hubs:
                hub.create({h.name: h for h in lab.historians}, options.pg_bin)
                for scope in (hub.role, hub.name):
                    hub.configure(options.config.get(scope, {}))
            _write_private(
                directory / "lab.json",
                {
                    "historians": [h.describe() for h in lab.historians],
                    "hubs": [hub.describe() for hub in lab.hubs],
                },
            )
            page = f"{Daemon.host}:{first_ports[-1] + ports.BLOCK - 1}"
            nodes = {h.name: fleet.corporate_side(h) for h in lab.historians}
            fleet.write_file(lab.fleet_file, page, nodes, [hub.address(0) for hub in lab.hubs])
            on_failure.pop_all()
            lab._claims = claims.pop_all()
        return lab

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.down()
        self.require_no_sanitizer_report()

    @property
    def historian(self) -> Historian:
        """The first, and often the only one."""
        return self.historians[0]

    @property
    def daemons(self) -> list[Daemon]:
        """The primaries, the nodes and the hubs."""
        return [*(d for h in self.historians for d in list[Daemon]([h.primary, *h.nodes])), *self.hubs]

    @property
    def processes(self) -> list[Daemon]:
        """As `daemons`, with only the first of those that share a process."""
        return [daemon for daemon in self.daemons if daemon is daemon.group[0]]

    def node(self, name: str) -> Daemon:
        for daemon in self.daemons:
            if daemon.name == name:
                return daemon
        raise LabError(f"no node is called {name}. There are: {', '.join(d.name for d in self.daemons)}")

    def start_primaries(self) -> None:
        """Those that belong on this machine."""
        self._for_each(lambda historian: historian.primary.bring_up() if historian.primary.here else None)

    def start(self) -> None:
        if self.options.shared_link:
            self.historian.start()  # Alone, since it starts the processes that all share.
        self._for_each(Historian.start)
        for hub in self.hubs:
            if hub.here and not hub.running:
                hub.start()

    def wait_until_ready(self, timeout: float = 300) -> None:
        """Waits until every mirror and hub answers, and gives up as soon as any node has died."""
        waiting = [replica for historian in self.historians for replica in historian.replicas]

        def ready() -> bool:
            for daemon in self.processes:
                daemon.require_running()
            while waiting and waiting[-1].answers():
                waiting.pop()
            return not waiting

        try:
            wait_for(ready, "the mirrors to answer", timeout, interval=max(0.05, len(waiting) / 400))
        except LabError as error:
            if not all(daemon.running for daemon in self.processes):
                raise
            raise LabError("\n".join([str(error), *(d.log_tail(5) for d in self.processes)])) from None
        for hub in self.hubs:
            hub.wait_for_historians(timeout)

    def settle(self, timeout: float = 120) -> None:
        """Waits until no running node owes any work, such as a base copy, a backfill or a first snapshot."""
        for historian in self.historians:
            historian.settle(timeout)

    def stop(self, grace: float = 10) -> list[psutil.Process]:
        """Ends every process, by asking and after `grace` seconds by force, and returns them."""
        daemons = [*past.servers(self.site), *self.processes]
        processes = with_descendants(daemon.pid for daemon in daemons)
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.resume()
        for daemon in daemons:
            # An immediate shutdown spares PostgreSQL a checkpoint that nobody needs.
            daemon.send_signal(signal.SIGQUIT if isinstance(daemon, Postgres) else signal.SIGTERM)
        with contextlib.suppress(LabError):
            wait_for(lambda: not any(daemon.running for daemon in daemons), "the nodes to stop", grace)
        processes += with_descendants(daemon.pid for daemon in daemons)
        end(processes)
        while orphans := self._servers():
            end(orphans)
        self._reboot_mirrors()
        self._claims.close()
        return processes

    def down(self, grace: float = 10) -> None:
        """As `stop`, and leaves all the files in the lab's directory."""
        processes = self.stop(grace)
        self.site.gather()
        # They linger as zombies until init collects them, which in some containers it never does.
        with contextlib.suppress(LabError):
            wait_for(lambda: not any(process.is_running() for process in processes), "init", timeout=3)

    def remove(self) -> None:
        """Deletes the files of a lab that has stopped."""
        shutil.rmtree(self.site.home)
        shutil.rmtree(self.directory)

    def require_no_sanitizer_report(self) -> None:
        """Call it after `down`, since leaks are found at a program's exit."""
        reports = sanitizers.in_files(self.site.home)
        reports += [report for daemon in self.processes for report in sanitizers.in_output(daemon.log())]
        if reports:
            raise LabError("\n".join(["a sanitizer has reported:", *reports]))

    def _reboot_mirrors(self) -> None:
        for daemon in self.processes:
            if isinstance(daemon, Mirror):
                daemon.reboot()

    def _servers(self) -> list[psutil.Process]:
        """PostgreSQL's processes in this lab's data directories, which may have outlived a killed parent."""
        homes = [self.site.home, *(self.node(name).home for name in self.options.places)]
        prefixes = tuple(f"{home}/" for home in homes)
        found = []
        for pid in psutil.pids():
            with contextlib.suppress(OSError, psutil.Error):
                if f"{os.readlink(f'/proc/{pid}/cwd')}/".startswith(prefixes):
                    process = psutil.Process(pid)
                    if process.name() == "postgres":
                        found.append(process)
        return found

    @classmethod
    def _survey_zones(cls, pg_bin: str, template: Path) -> None:
        """Makes a sender's data directory that holds nothing but its survey of the plant's time zones."""
        options = Options(receivers=1, mirrors=0, spool_mb=256, buffers_mb=32, pg_bin=pg_bin)
        with cls.create(template.with_name(f"{template.name}-lab"), options) as lab:
            lab.start()
            survey = lab.historian.sender.data_dir / "time-zones"
            lab.historian.sender.wait_until(lambda _: survey.exists(), "survey the time zones", 300)
        copy_tree(survey.parent, template)
        lab.remove()
        for path in template.iterdir():
            if path.is_dir():
                shutil.rmtree(path)
            elif path.name not in (survey.name, "owner"):  # Without `owner`, a sender refuses the directory.
                path.unlink()

    def _for_each(self, step: Callable[[Historian], object]) -> None:
        with ThreadPoolExecutor(psutil.cpu_count()) as pool:
            list(pool.map(step, self.historians))

    def _check_scopes(self) -> None:
        known = {
            "sender",
            "receiver",
            "mirror",
            "audit-mirror",
            "hub",
            *(daemon.name for daemon in self.daemons),
        }
        if unknown := set(self.options.config) - known:
            raise LabError(f"settings for {', '.join(sorted(unknown))} name neither a role nor a node")
        for name in self.options.places:
            self.node(name)
        machines = {node.name for h in self.historians for node in (*h.receivers, *h.mirrors)}
        machines |= {f"{h.name}-{part}" for h in self.historians for part in ("plant", "primary")}
        if (
            unknown := set(self.options.hosts)
            - machines
            - {hub.name for hub in self.hubs}
            - {machine.partition("-")[2] for machine in machines}
        ):
            raise LabError(f"no host can be given for {', '.join(sorted(unknown))}. Try plant or receiver-1")

    @classmethod
    def _clear(cls, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        if (directory / _PLAN).exists():
            old = cls(directory)
            if any(daemon.running for daemon in old.daemons):
                raise LabError(f"a lab is running in {directory}. End it with: scripts/lab down --dir DIR")
            old.down()
            if old.site.nodes.exists():
                shutil.rmtree(old.site.nodes)
        elif (directory / "nodes").exists():
            raise LabError(f"{directory / 'nodes'} is in the way, and is no lab's. Choose another directory")
