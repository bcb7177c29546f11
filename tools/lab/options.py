"""What a lab is made of."""

from dataclasses import dataclass, field
from typing import Any

import psutil


@dataclass(frozen=True)
class Options:
    historians: int = 1
    # All historians cross one fibre, through one sender process and one process for each receiver.
    shared_link: bool = False
    # With that, each historian still has a sender and a fibre of its own. They lead to the same receivers.
    own_senders: bool = False
    senders: int = 1  # Or 2, of which one is the spare.
    fibres: int = 1  # Or 2, each with a proxy of its own.
    receivers: int = 3
    mirrors: int = 3
    audit_mirrors: int = 0
    hubs: int = 0  # Each is over all the historians.
    link_mbit: int = 800
    seed: int = 1
    spool_mb: int = 8192
    # Each server's shared buffers. The default is sized for the peak load.
    buffers_mb: int | None = None
    pg_bin: str = "/usr/lib/postgresql/15/bin"
    checksums: bool = True  # Whether the plant has data checksums.
    # The mirrors are plain streaming standbys, and there is no pgdiode at all.
    baseline: bool = False
    # Where processes run, if not all on one machine. Keys are like "plant", "receiver-1" or "h2-mirror-3".
    # Historians take turns among hosts that are separated by commas.
    hosts: dict[str, str] = field(default_factory=dict)
    # Ports are taken in order from this one, on machines that run nothing else. None chooses free ones.
    first_port: int | None = None
    tunnel: bool = False  # The first fibre reaches each receiver's machine over TCP, which adds no loss.
    # By node name, a directory on another disk for that node's files.
    places: dict[str, str] = field(default_factory=dict)
    initdb_args: list[str] = field(default_factory=list)
    diode_args: list[str] = field(default_factory=list)
    diode2_args: list[str] = field(default_factory=list)  # For the second fibre, after `diode_args`.
    primary_settings: dict[str, Any] = field(default_factory=dict)
    # By role or node name, then by dotted key: {"sender": {"spool.quota_mb": 64}}. None removes a key.
    config: dict[str, dict[str, Any]] = field(default_factory=dict)

    @property
    def ports_each(self) -> int:
        """How many ports a historian uses."""
        return 3 * (1 + self.receivers + self.mirrors + self.audit_mirrors)

    @property
    def shared_buffers_mb(self) -> int:
        """Enough for the active index pages at peak, unless the servers would take a third of memory."""
        servers = self.historians * (1 + self.mirrors + self.audit_mirrors)
        memory_mb: int = psutil.virtual_memory().total >> 20
        return self.buffers_mb or max(32, min(1024, memory_mb // 3 // servers))
