"""Status servers that make up a large fleet from edited copies of a real receiver's and mirror's status."""

import asyncio
import contextlib
import copy
import json
import random
import resource
import threading


def merged(status, changes):
    result = copy.copy(status)
    for key, value in changes.items():
        both = isinstance(value, dict) and isinstance(status.get(key), dict)
        result[key] = merged(status[key], value) if both else value
    return result


class MockNode:
    """Set `changes` to edit its answers, `hangs` to withhold them, and `hangs_up` to fail at once."""

    def __init__(self, status):
        self.status = status
        self.changes = {}
        self.hangs = False
        self.hangs_up = False
        self.address = None
        self._random = random.Random(json.dumps(status))

    async def serve(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
            while await reader.readuntil(b"\r\n\r\n") and not self.hangs_up:
                if not self.hangs:
                    body = json.dumps(merged(self._moving(), self.changes)).encode()
                    writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))

    def _moving(self):
        if self.status["role"] != "mirror":
            return self.status
        return {**self.status, "lag_seconds": self._random.uniform(0.1, 0.4)}


class MockFleet:
    def __init__(self, real, names, each=2):
        """Makes `each` receivers and mirrors for each of `names`, after those of the historian `real`."""
        receiver, mirror = real.receivers[0].status(), real.mirrors[0].status()
        receiver = merged(receiver, {"link": {"recent": {"loss_ratio": 0.012, "over_budget": False}}})
        well = {"state": "live", "cause": "", "reason": "", "trouble": "", "warnings": []}
        well["plant"] = {"silent": False, "trouble": "", "base_copy": {"owed": False}}
        self.historians = {
            name: {
                "receivers": [MockNode(merged(receiver, {**well, "historian": name})) for _ in range(each)],
                "mirrors": [
                    MockNode(merged(mirror, {**well, "historian": name, "name": f"mirror-{i + 1}"}))
                    for i in range(each)
                ],
            }
            for name in names
        }

    def __enter__(self):
        resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
        listening = threading.Event()
        self._ended = False
        self._thread = threading.Thread(target=lambda: asyncio.run(self._serve(listening)))
        self._thread.start()
        assert listening.wait(60)
        return self

    def __exit__(self, *_):
        self._ended = True
        self._thread.join()

    def addresses(self):
        return {
            name: {role: [node.address for node in nodes] for role, nodes in roles.items()}
            for name, roles in self.historians.items()
        }

    def nodes(self, name, *roles):
        return [node for role in roles or self.historians[name] for node in self.historians[name][role]]

    def change(self, name, /, *roles, **changes):
        for node in self.nodes(name, *roles):
            node.changes = merged(node.changes, changes)

    def stage(self, name, state):
        """Has a historian's nodes say what real ones would in that state."""

        def mirrors(cause, reason, lag, **more):
            self.change(name, "mirrors", state=state, cause=cause, reason=reason, lag_seconds=lag, **more)

        if state == "unreachable":
            for node in self.nodes(name):
                node.hangs = True
        elif state == "halted":
            mirrors("gap", "WAL from 2A/7F000000 is lost for good", 5400)
        elif state == "stale":
            mirrors("silence", "nothing is heard from the plant", 310)
            self.change(name, plant={"silent": True, "heard_seconds_ago": 310})
        elif state == "repairing":
            mirrors("hole", "WAL from 2A/7F000000 has not arrived, and is being repaired", 41)
            self.change(name, "receivers", holes={"count": 2, "bytes": 310e6})
        elif state == "starting":
            building = {"doing": "building a database", "bytes": 120e9, "estimated_bytes": 480e9}
            mirrors("no_database", building["doing"], None, open=False, data_from_ms=None, building=building)
        elif state == "catching_up":
            mirrors("backlog", "there is WAL still to replay", 7.5)
        elif state == "degraded":
            self.change(name, "receivers", link={"recent": {"loss_ratio": 0.071, "over_budget": True}})

    async def _serve(self, listening):
        async with contextlib.AsyncExitStack() as servers:
            for name in self.historians:
                for node in self.nodes(name):
                    server = await asyncio.start_server(node.serve, "127.0.0.1", 0)
                    await servers.enter_async_context(server)
                    node.address = "127.0.0.1:%d" % server.sockets[0].getsockname()[1]
            listening.set()
            while not self._ended:
                await asyncio.sleep(0.1)
