"""Changing a lab's keys."""

import json
import re
import urllib.request

from lab import wait_for


class Keeper:
    """The operator who looks after a historian's keys. The lab's nodes read the files where they are made."""

    def __init__(self, historian):
        self.h = historian
        self.site = historian.sender.site
        self.directory = historian.key_file("sender").parent
        self.nodes = [historian.sender, *historian.receivers, *historian.mirrors]
        self.said = ""  # All that the commands have printed.
        self.secrets = set()
        self._note_secrets()

    def run(self, *arguments, check=True):
        done = self.site.run([self.site.program("pgdiode"), *arguments], check)
        self.said += done.stdout + done.stderr
        self._note_secrets()
        return done

    def ids(self, kind):
        return re.findall(rf"{kind} key (\w+)", self.run("keys", "show", self.h.key_file("receiver")).stdout)

    def rotate(self):
        return re.search(r"(\w+) is next", self.run("keys", "rotate", self.h.key_file("sender")).stdout)[1]

    def enrol(self, source=None):
        self.run("enrol", (source or self.directory) / "h1.enrolment", "--out", self.directory)

    def activate(self, key):
        self.run("keys", "activate", self.h.key_file("sender"))
        self.wait_for(key, "signing", [self.h.sender])

    def try_to_revoke(self, key, *options):
        receiver = self.h.receivers[0].config()["channel.listen"]
        file = self.h.key_file("receiver")
        return self.run("keys", "revoke", file, key, "--receiver", receiver, *options, check=False)

    def revoke(self, key, *options):
        wait_for(lambda: self.try_to_revoke(key, *options).returncode == 0, "the plant to be heard", 120)
        self.wait_for(key, "revoked")

    def wait_for(self, key, state, nodes=None):
        for node in nodes or [node for node in self.nodes[1:] if node.running]:
            node.wait_until(
                lambda status: (key, state) in [(k["id"], k["state"]) for k in status["keys"]],
                f"have {key} {state}",
            )

    def verify(self, *arguments):
        keys = self.h.key_file("auditor")
        return json.loads(self.run("verify", "--json", "--keys", keys, *arguments, check=False).stdout)

    def assert_no_secret_shows(self):
        shown = self.said
        for node in self.nodes:
            metrics = urllib.request.urlopen(node.status_url.replace("/status", "/metrics")).read().decode()
            shown += " ".join(node.titles().values())
            shown += node.log() + json.dumps(node.status()) + metrics + node.run("logbook").stdout
        assert len(self.secrets) >= 5
        assert [secret for secret in self.secrets if secret[:12] in shown.lower()] == []

    def _note_secrets(self):
        for file in self.directory.glob("*.key"):
            text = file.read_text()
            self.secrets |= set(re.findall(r'(?:signing|link|channel|export)_key = "(\w+)"', text))
