"""As Flood.java, through the Python sender: python flood.py URL KEY SECONDS EVENTS_PER_SECOND. It uses 20 tenants py-N."""

import sys
import threading
import time

from idgraph import Client, Event

url, key, seconds, rate = sys.argv[1], sys.argv[2], float(sys.argv[3]), float(sys.argv[4])
client = Client(url, key)
names = [f"py-{n}" for n in range(20)]
for name in names:
    client.call("PUT", f"/v1/tenants/{name}", {})
total, added, saved, waits, disordered = int(seconds * rate), 0, 0, 0, 0
positions = dict.fromkeys(names, 0)


def on_saved(tenant, _event, result):
    global saved, disordered
    saved += 1
    disordered += result.position < positions[tenant]
    positions[tenant] = result.position


def on_wait(_tenant, _error):
    global waits
    waits += 1


def report():
    before = 0
    while True:
        time.sleep(4)
        elapsed = time.monotonic() - zero
        backlog = max(0, min(total, int(elapsed * rate)) - added)
        print(f"{elapsed:4.0f} s: {(saved - before) // 4} saved/s, source's backlog {backlog}, {waits} waits", flush=True)
        before = saved


zero, ts = time.monotonic(), int(time.time() * 1000)
threading.Thread(target=report, daemon=True).start()
with client.sender(on_refused=print, on_saved=on_saved, on_wait=on_wait, buffer_bytes=8 << 20) as sender:
    for added in range(1, total + 1):
        if added % 100 == 0:
            time.sleep(max(0, zero + added / rate - time.monotonic()))
        visit = added // 160
        sender.add(names[added % 20], Event.link(f"login:{ts}-{visit // 3}", f"cookie:{ts}-{visit}", ts=ts))
print(f"offered {total}, saved {saved}, out of order {disordered}, {waits} waits, {time.monotonic() - zero:.0f} s")
