# A node that was decommissioned while it hung takes a revoked key when it wakes (open)

- **Found by** a model testing the operator's tools on real nodes.
- **It shows** when a paused node is decommissioned and a key is then revoked. The command succeeds and names nobody. Calls that wait in the node's sockets are served when it wakes: one saved a link, and one made a new admin key. Calls made after that get 401.
- **Cause:** the node has not heard that it has left, so it trusts its copy of the directory. A revocation neither asks nor names a node that has left and is down.
- **No fix was tried.** Naming it would make every later `revoke` fail, since most such machines are gone for good. A node could instead ask around again after its loop has stood still, as it does at a start. Keys are checked on other threads, so each check would need the loop's last tick, and every long pause would hold up all calls.
- **Test:** `RevocationTest.norDoesOneThatWasRetiredWhileItHung` is expected to fail.
