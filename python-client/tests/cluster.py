"""Three real nodes on this machine."""

import os
import signal
import subprocess
from pathlib import Path

LAUNCHER = Path(__file__).parents[2] / "idgraph"
PORT = int(os.environ.get("IDGRAPH_TEST_PORT", 19400))


def idgraph(*arguments: object) -> None:
    subprocess.run([LAUNCHER, *map(str, arguments)], check=True, stdin=subprocess.DEVNULL)


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.urls = [f"http://127.0.0.1:{PORT + n}" for n in range(3)]

    @property
    def key(self) -> str:
        return (self.directory / "admin.key").read_text().strip()

    def up(self) -> None:
        idgraph("up", "--dir", self.directory, "--port", PORT, "--", "--memory", "1g")

    def down(self) -> None:
        idgraph("down", "--dir", self.directory)

    def signal(self, url: str, number: signal.Signals) -> None:
        os.kill(int((self.directory / f"node-{self.urls.index(url)}.pid").read_text().split()[0]), number)
