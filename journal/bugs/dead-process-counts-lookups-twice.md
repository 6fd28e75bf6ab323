# A dead process's late report counted its lookups twice

- **Found by** the model that [numbered the reports](usage-loses-lookups-in-a-cut.md), by reasoning. Another reproduced it on the simulated network: 450 lookups in `usage`, of 250.
- **Cause:** a home keeps one end for each loop. The next process's numbers replace it, and a repeat from the former process then looks new.
- **A first test passed without a fix.** The next process's handshake ends the old connection, and the late report with it. That process must reach the leader only by a detour.
- **Fix:** the report expires, as writes do. It lives 3 seconds, and a process first reports 3 seconds after its first lookup. No format changes.
- **Rejected:** keeping two ends for each loop. That doubles the state, and fails after two restarts.
- **Cost:** a loop that has not yet heard the leader's clock sends its first report twice. A leader that is over 3 seconds behind counts lookups only once it has caught up.
- **Not ruled out:** a leader keeps a report for up to 5 seconds before it logs it. The node would have to restart, and the shard to change its leader three times, within those seconds. That was not reproduced.
- **Test:** `LateCallsTest.lookupsThatADeadProcessReportsLateCountOnce`.
