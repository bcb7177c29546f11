"""A long line between two corporate sites: TCP relays on loopback, with a delay, one rate and no loss."""

import asyncio
import contextlib
import multiprocessing
import socket
import time
from collections.abc import Iterable
from typing import Self

_BURST_SECONDS = 0.005  # Makes up for a timer that is late.


class FarLine(contextlib.AbstractContextManager["FarLine"]):
    """`ways[target]` is an address that leads to `target`. All replies share `mbit`, unless that is 0."""

    def __init__(self, targets: Iterable[str], round_trip_ms: float, mbit: float = 0) -> None:
        self._half = round_trip_ms / 2000
        self._rate = mbit * 125_000
        self._free_at = 0.0
        self._listeners = {target: socket.create_server(("127.0.0.1", 0)) for target in targets}
        self.ways = {target: f"127.0.0.1:{each.getsockname()[1]}" for target, each in self._listeners.items()}
        forking = multiprocessing.get_context("fork")
        self._carried = forking.RawValue("q")
        self._process = forking.Process(target=lambda: asyncio.run(self._serve()), daemon=True)

    def __enter__(self) -> Self:
        self._process.start()
        for listener in self._listeners.values():
            listener.close()
        return self

    def __exit__(self, *_: object) -> None:
        self._process.kill()
        self._process.join()

    @property
    def carried(self) -> int:
        """The bytes of all replies so far."""
        return int(self._carried.value)

    async def _serve(self) -> None:
        async def listen(target: str) -> None:
            host, port = target.split(":")

            async def relay(near_in: asyncio.StreamReader, near_out: asyncio.StreamWriter) -> None:
                await asyncio.sleep(2 * self._half)  # TCP's handshake.
                with contextlib.closing(near_out), contextlib.suppress(OSError):
                    far_in, far_out = await asyncio.open_connection(host, port, limit=1 << 20)
                    await asyncio.gather(self._carry(near_in, far_out), self._carry(far_in, near_out, True))

            await (await asyncio.start_server(relay, sock=self._listeners[target])).serve_forever()

        await asyncio.gather(*map(listen, self._listeners))

    async def _carry(
        self, source: asyncio.StreamReader, sink: asyncio.StreamWriter, replies: bool = False
    ) -> None:
        on_the_way: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(512)

        async def take() -> None:
            with contextlib.suppress(OSError):
                while data := await source.read(1 << 16):
                    self._carried.value += replies * len(data)
                    if replies and self._rate:
                        self._free_at = max(self._free_at, time.monotonic() - _BURST_SECONDS)
                        self._free_at += len(data) / self._rate
                        await asyncio.sleep(self._free_at - time.monotonic())
                    await on_the_way.put((time.monotonic() + self._half, data))
            await on_the_way.put((0, b""))

        taking = asyncio.create_task(take())
        with contextlib.closing(sink), contextlib.suppress(OSError):
            while (item := await on_the_way.get())[1]:
                await asyncio.sleep(item[0] - time.monotonic())
                sink.write(item[1])
                await sink.drain()
        taking.cancel()
