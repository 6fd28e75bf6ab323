# A revoked key went on working, and `revoke` reported success

**Found by** models checking known issues and the guards. It showed on nodes cut off from the control group, on nodes that
restarted while it was down (restart-takes-revoked-key), and on a decommissioned node that still ran
(retired-node-takes-revoked-key).

**Cause.** The nodes that did not answer were thrown away. A starting node asked one random peer a second, and took keys after 3
seconds whatever it had heard. Retired nodes were not told.

**Fix.** The answer lists `unconfirmed_nodes`, and the command names them and fails. Clock readings carry the copy's version, so
news spreads from any peer. A starting node without a control leader asks up to 32 peers, again and again, before it takes a key.
A retired node asks the control leader about every key.

**Cost.** `keys revoke` exits with 1 while any node is down.

**Test.** `RevocationTest`.
