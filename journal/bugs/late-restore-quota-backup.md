# A restore, a quota or `backup off` ran long after its command had ended

- **Found by** a model testing the clients.
- **It showed** when a command met a paused node and succeeded on another. On waking, the node brought a deleted copy back, restored a lifted quota, or turned the backups off.
- **Cause:** each client dated only the paths in a list of its own, and `/v1/restores` took no date.
- **Fix:** both date every call but a `GET`, links, and the two reads that are posted. A node of release 0.5.0 refuses a dated restore, and then gets it undated.
- **Cost:** one more round trip for these calls, and 8 seconds after an attempt without an answer.
- **Tests:** `ExpiringCallsTest`, and `test_a_restore_is_dated_unless_its_node_takes_no_date`.
