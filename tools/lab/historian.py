"""One historian: a primary, its link and everything behind that."""

from pathlib import Path

from lab import ports
from lab.daemon import Daemon
from lab.node import Json, Mirror, Node, PlainStandby, Proxy, Replica, TunnelExit
from lab.options import Options
from lab.primary import READER, Primary
from lab.site import Site
from lab.sql import local_dsn
from lab.templates import Templates, copy_tree
from lab.waiting import LabError, wait_for

Member = Node | Proxy | TunnelExit | PlainStandby

_LINK_TABLES = ("link", "link2")


class Historian:
    """Names and ports follow from the arguments, so any process can find a running lab's nodes again."""

    def __init__(
        self, site: Site, number: int, first_port: int, options: Options, passwords: dict[str, str]
    ) -> None:
        if options.ports_each > ports.BLOCK:
            raise LabError(f"a historian has room for {ports.BLOCK // 3 - 1} receivers and mirrors in all")
        self.name = f"h{number}"
        self._number = number
        self._site = site
        self._options = options
        self._seed = options.seed + (number - 1 << 32)
        self.surveyed_zones: Path | None = None  # A template of a sender's data directory.

        # Three ports a node: status, then the channel, then the link or SQL. The plant has the first three.
        blocks = iter(range(first_port + 3, first_port + ports.BLOCK, 3))
        self.primary = Primary(site, f"{self.name}-primary", first_port, options, passwords)
        plant = self._host(f"{self.name}-plant")
        self.primary.place(self._host(self.primary.name, plant), sender_host=plant)
        self.sender = Node(site, f"{self.name}-sender", first_port, "sender", first_port + 1)
        self.receivers = [
            Node(site, f"{self.name}-receiver-{i + 1}", first_port, "receiver", next(blocks))
            for i in range(options.receivers)
        ]
        for receiver in self.receivers:
            receiver.host = self._host(receiver.name)
        fibres = [receiver.address(2) for receiver in self.receivers]
        self.proxy = Proxy(site, f"{self.name}-proxy", first_port, f"{Daemon.host}:{first_port + 2}", fibres)
        # A second sender and fibre take the numbers of those ports again, with TCP for UDP or the reverse.
        self._spares = [Node(site, f"{self.name}-sender-2", first_port, "sender", first_port + 2)]
        del self._spares[options.senders - 1 :]
        self.proxies = [self.proxy]
        if options.fibres == 2:
            fibres = [receiver.address(1) for receiver in self.receivers]
            listen = f"{Daemon.host}:{first_port + 1}"
            self.proxies.append(Proxy(site, f"{self.name}-proxy-2", first_port, listen, fibres))
        for daemon in (*self.senders, *self.proxies):
            daemon.host = plant
        self._tunnels = [TunnelExit(receiver, first_port) for receiver in self.receivers if options.tunnel]

        self.mirrors: list[Mirror] = []  # The live ones first.
        self.standbys: list[PlainStandby] = []
        for role, count in (("mirror", options.mirrors), ("audit-mirror", options.audit_mirrors)):
            for i in range(count):
                name, port = f"{self.name}-{role}-{i + 1}", next(blocks)
                if options.baseline:
                    self.standbys.append(PlainStandby(site, name, first_port, port + 2, options))
                else:
                    self.mirrors.append(Mirror(site, name, first_port, role, port))
                replica = self.replicas[-1]
                replica.host = self._host(name)
                replica.dsn = local_dsn(port + 2, READER, passwords[READER], replica.host)

    def share_link(self, first: "Historian") -> None:
        """Puts it in `first`'s receiver processes and, without `own_senders`, on its sender and fibre."""
        for receiver, host in zip(self.receivers, first.receivers):
            receiver.join(host)
        self._tunnels = []
        if self._options.own_senders:
            for proxy, host_proxy in zip(self.proxies, first.proxies):
                proxy.to = host_proxy.to
            return
        if self._spares:
            raise LabError("a sender for several historians cannot have a spare")
        self.sender.join(first.sender)
        for proxy, host_proxy in zip(self.proxies, first.proxies):
            proxy.join(host_proxy)

    @property
    def senders(self) -> list[Node]:
        """`sender`, which works at first, and any spare."""
        return [self.sender, *self._spares]

    def wait_for_spare(self, timeout: float = 60) -> tuple[Node, Node]:
        """Returns the sender that works and the spare, once both are ready."""

        def roles() -> tuple[Node, Node] | None:
            states = {sender.status().get("state"): sender for sender in self.senders}
            working = states.get("live") or states.get("catching_up")
            return (working, states["spare"]) if working and "spare" in states else None

        return wait_for(roles, f"one sender of {self.name} to work and the other to wait", timeout)

    @property
    def replicas(self) -> list[Replica]:
        """The mirrors or, in a baseline lab, the standbys."""
        return [*self.mirrors, *self.standbys]

    @property
    def nodes(self) -> list[Member]:
        if self._options.baseline:
            return [*self.standbys]
        return [*self.senders, *self.proxies, *self._tunnels, *self.receivers, *self.mirrors]

    def key_file(self, kind: str) -> Path:
        """`kind` is sender, receiver or mirror."""
        return self._site.home / "keys" / f"{self.name}.{kind}.key"

    def describe(self) -> Json:
        links = [{"listen": proxy.listen, "to": proxy.to} for proxy in self.proxies]
        return {
            "name": self.name,
            "primary_dsn": self.primary.dsn,
            "link": links[0],
            **({"links": links} if links[1:] else {}),
            "nodes": [node.describe() for node in self.nodes],
        }

    def create(self, templates: Templates | None = None) -> None:
        """Starts an empty primary if it belongs here, and writes the other nodes' keys and configuration."""
        if self.primary.here:
            self.primary.create(templates)
        if self._options.baseline:
            return
        keys = self.key_file("sender").parent
        self._site.run([self._site.program("pgdiode"), "keygen", "--historian", self.name, "--out", keys])
        self._site.run(
            [self._site.program("pgdiode"), "enrol", keys / f"{self.name}.enrolment", "--out", keys]
        )
        if self.proxy is self.proxy.group[0]:
            for i, proxy in enumerate(self.proxies):
                proxy.create(self._options, self._seed + (i << 48))
                proxy.configure(*self._options.diode2_args * i)
            if self._options.tunnel:
                self.proxy.configure("--tunnel")
        for tunnel in self._tunnels:
            tunnel.directory.mkdir()
        for sender in self.senders:
            self._configure(sender, "sender", self._sender_settings(sender))
        for receiver in self.receivers:
            self._configure(receiver, "receiver", self._receiver_settings(receiver))
        for mirror in self.mirrors:
            self._configure(mirror, "mirror", self._mirror_settings(mirror))

    def start(self) -> None:
        """Starts this machine's nodes that are not running: the sender last, once the others listen."""
        for standby in self.standbys:
            if not standby.data_dir.exists():
                standby.clone(self.primary)
        for node in self.nodes:
            if node not in self.senders and node.here and not node.running:
                node.start()
        for sender in self.senders:
            if self._options.baseline or not sender.here or sender.running:
                continue
            for proxy in self.proxies:
                proxy.stats()
            for receiver in self.receivers:
                for member in receiver.group if sender.group[1:] else [receiver]:
                    member.wait_for_state()
            if self.surveyed_zones and not sender.log_file.exists() and not sender.data_dir.exists():
                copy_tree(self.surveyed_zones, sender.data_dir)
            sender.start()
            if self._spares:
                sender.wait_for_state()
            if self._spares and sender is self.sender:  # The first to reach the primary works.
                sender.wait_until(lambda status: status["state"] != "starting", "take its place")

    def settle(self, timeout: float = 120) -> None:
        """Waits until no running node owes any work, and all have heard that the sender owes no copy."""
        owed: dict[str, list[str]] = {}

        def settled() -> bool:
            owed.clear()
            for node in (*self.senders, *self.receivers, *self.mirrors):
                if node.here and node.running and (work := node.owed()):
                    owed[node.name] = work
            return not owed

        try:
            wait_for(settled, f"{self.name} to settle", timeout)
        except LabError as error:
            raise LabError(f"{error}\nstill owed: {owed}") from None

    def sync(self, timeout: float = 60) -> None:
        """Returns once every mirror shows all that the primary had flushed."""
        self.wait_for_lsn(self.primary.lsn(), timeout)

    def wait_for_lsn(self, lsn: str, timeout: float = 60) -> None:
        for replica in self.replicas:
            replica.wait_for_lsn(lsn, timeout)

    def _host(self, name: str, default: str = Daemon.host) -> str:
        hosts = self._options.hosts
        choice = hosts.get(name, hosts.get(name.removeprefix(f"{self.name}-"), default)).split(",")
        return choice[(self._number - 1) % len(choice)]

    def _configure(self, node: Node, key: str, settings: Json) -> None:
        node.configure(
            {
                "key_file": str(self.key_file(key)),
                "data_dir": str(node.home / "data"),
                "status_listen": node.address(0),
                **settings,
            }
        )
        for scope in (node.role, node.name):
            node.configure(self._options.config.get(scope, {}))

    def _sender_settings(self, sender: Node) -> Json:
        slot, other = ("pgdiode", "pgdiode_2") if sender is self.sender else ("pgdiode_2", "pgdiode")
        settings: Json = {
            "primary.conninfo": self.primary.sender_dsn,
            "primary.slot": slot,
            "primary.partner_slot": other if self._spares else None,
            "spool.quota_mb": self._options.spool_mb,
        }
        for table, proxy in zip(_LINK_TABLES, self.proxies):
            rate = self._options.link_mbit
            settings[table] = {"to": [proxy.listen], "rate_mbit": rate, "loss_percent": 2, "burst_ms": 300}
        return settings

    def _receiver_settings(self, receiver: Node) -> Json:
        number = self.receivers.index(receiver)
        return {
            **{f"{table}.listen": proxy.to[number] for table, proxy in zip(_LINK_TABLES, self.proxies)},
            "channel.listen": _channel(receiver),
            "channel.peers": [_channel(peer) for peer in self.receivers if peer is not receiver],
            "spool.quota_mb": self._options.spool_mb,
        }

    def _mirror_settings(self, mirror: Mirror) -> Json:
        return {
            "name": mirror.name,
            "role": "live" if mirror.role == "mirror" else "audit",
            "channel.receivers": [_channel(receiver) for receiver in self.receivers],
            "channel.listen": _channel(mirror),
            "channel.siblings": [_channel(sibling) for sibling in self.mirrors if sibling is not mirror],
            "hub.roles": [READER] if self._options.hubs else None,
            "postgres.listen": mirror.address(2),
            "postgres.bin_dir": self._options.pg_bin,
            "postgres.shared_buffers_mb": self._options.shared_buffers_mb,
        }


def _channel(node: Node) -> str:
    return node.address(1)
