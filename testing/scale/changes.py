"""Records of readings. Each line has the time and only the values that changed, with null for one that is gone."""

import json
import lzma
import time
from collections.abc import Callable, Iterator
from pathlib import Path

Reading = dict[str, object]


def record(path: Path, period_seconds: float, read: Callable[[], Reading]) -> None:
    """Reads until the process is ended, at the same moments on every machine."""
    last: Reading = {}
    with path.open("a") as out:
        while True:
            at = round(time.time(), 2)
            reading = read()
            changed = {name: value for name, value in reading.items() if last.get(name) != value}
            gone = dict.fromkeys(last.keys() - reading.keys())
            print(json.dumps({"at": at} | changed | gone, separators=(",", ":")), file=out, flush=True)
            last = reading
            time.sleep(period_seconds - time.time() % period_seconds)


def replay(path: Path) -> Iterator[Reading]:
    """Each whole reading. The last line of a record that was still being written may be cut short."""
    reading: Reading = {}
    with (lzma.open if path.suffix == ".xz" else open)(path, "rt") as lines:
        for line in lines:
            if line.endswith("\n"):
                reading = {name: value for name, value in (reading | json.loads(line)).items() if value is not None}
                yield reading
