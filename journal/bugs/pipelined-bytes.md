# Bytes behind a waiting request escaped every share

- **Found by** a model testing the guards.
- **It showed** as 429 for all other tenants behind one's pipelined lookups (pipelined-bytes-starve-others), and a node at its memory limit with no key at all (keyless-half-close-passes-memory).
- **Cause:** a half-closed socket is read to its end, and those bytes were charged without a limit, or not at all for a refused request.
- **Fix:** they need room in the request's account, or in one for requests that were not admitted. Without room they are dropped, and the current answer is the connection's last.
- **Test:** `RoomTest.bytesBehindAWaitingRequestStayWithinItsShare`.
