"""Faults on a timetable."""

import argparse
import math
import re
from dataclasses import dataclass

from lab.daemon import Daemon
from lab.installation import Lab
from lab.node import Mirror, Proxy
from lab.waiting import LabError


@dataclass
class Fault:
    action: str
    node: str
    start: float
    end: float
    begun: bool = False
    undone: bool = False

    @staticmethod
    def parse(text: str) -> "Fault":
        match = re.fullmatch(r"(kill|wipe|freeze|cut):([\w-]+)@(\d+\.?\d*)(?:\+(\d+\.?\d*))?", text)
        if not match:
            raise argparse.ArgumentTypeError(f"{text} is not like kill:h1-receiver-1@30+10")
        action, node, start, length = match.groups()
        return Fault(action, node, float(start), float(start) + float(length or math.inf))

    def target(self, lab: Lab) -> Daemon:
        node = lab.node(self.node)
        if self.action == "cut" and not isinstance(node, Proxy):
            raise LabError(f"only a proxy can be cut, and {self.node} is none")
        return node

    def advance(self, lab: Lab, elapsed: float) -> None:
        if not self.begun and elapsed >= self.start:
            self.begun = True
            node = self.target(lab)
            if self.action == "cut" and isinstance(node, Proxy):
                node.cut()
            elif self.action == "freeze":
                node.pause()
            elif self.action == "kill" and isinstance(node, Mirror):
                node.kill_alone()
            else:
                node.kill()
                if self.action == "wipe":
                    node.wipe()
        if elapsed >= self.end:
            self.undo(lab)

    def undo(self, lab: Lab) -> None:
        if self.begun and not self.undone:
            self.undone = True
            node = self.target(lab)
            if self.action == "cut" and isinstance(node, Proxy):
                node.mend()
            elif self.action == "freeze":
                node.resume()
            else:
                node.start()

    def holds_down(self, node: Daemon) -> bool:
        return self.node == node.name and self.begun and not self.undone and self.action != "cut"
