#!/usr/bin/env python3
"""A bare TCP echo: what the machines and their network take to answer, with no database in the way."""

import argparse
import asyncio
import contextlib
import random
import time
from typing import TextIO

MESSAGE = bytes(200)
ASKS_PER_SECOND = 100
PATIENCE_SECONDS = 2


class Echo(asyncio.Protocol):
    def connection_made(self, transport: asyncio.Transport) -> None:
        self.transport = transport

    def data_received(self, data: bytes) -> None:
        self.transport.write(data)


async def serve(arguments: argparse.Namespace) -> None:
    await (await asyncio.get_running_loop().create_server(Echo, arguments.host, arguments.port)).serve_forever()


async def ask_one(address: str, period: float, end: float, out: TextIO) -> None:
    """Writes rows as `bench --waits` does. A machine that falls silent is not asked again."""
    with contextlib.suppress(OSError, EOFError):
        reader, writer = await asyncio.open_connection(*address.split(":"))
        while time.time() < end:
            await asyncio.sleep(random.expovariate(1 / period))
            began = time.time()
            writer.write(MESSAGE)
            await asyncio.wait_for(reader.readexactly(len(MESSAGE)), PATIENCE_SECONDS)
            out.write(f"echo,{began * 1e3:.0f},{(time.time() - began) * 1e6:.0f},1,0,,{address}\n")


async def ask(arguments: argparse.Namespace) -> None:
    period = len(arguments.addresses) / ASKS_PER_SECOND
    end = time.time() + arguments.seconds
    with open(arguments.file, "w") as out:
        out.write("kind,began_unix_ms,wait_us,done,not_done,subject,node\n")
        await asyncio.gather(*(ask_one(address, period, end, out) for address in arguments.addresses))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    steps = parser.add_subparsers(required=True)
    server = steps.add_parser("serve")
    server.add_argument("host")
    server.add_argument("port", type=int)
    server.set_defaults(step=serve)
    client = steps.add_parser("ask")
    client.add_argument("file")
    client.add_argument("seconds", type=float)
    client.add_argument("addresses", nargs="+", metavar="HOST:PORT")
    client.set_defaults(step=ask)
    arguments = parser.parse_args()
    asyncio.run(arguments.step(arguments))


if __name__ == "__main__":
    main()
