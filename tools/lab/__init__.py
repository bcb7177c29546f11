"""A whole pgdiode installation on one machine. See docs/internals/lab.md."""

from lab.historian import Historian
from lab.installation import Lab
from lab.load import Load
from lab.node import Mirror, Node, Proxy
from lab.options import Options
from lab.primary import Primary
from lab.waiting import LabError, wait_for

__all__ = [
    "Historian",
    "Lab",
    "LabError",
    "Load",
    "Mirror",
    "Node",
    "Options",
    "Primary",
    "Proxy",
    "wait_for",
]
