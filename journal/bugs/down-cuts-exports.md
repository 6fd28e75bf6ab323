# `idgraph down` killed a node that was still waiting for exports

- **Found by** a model reading its own fix. No run showed it.
- **Cause:** a stopping node takes up to 28 seconds while an export reads from it, and `down` sent SIGKILL after 15.
- **Fix:** `down` waits 35 seconds. The systemd unit and the manual state their limits.
- **Test:** none, since it would take half a minute of real time.
