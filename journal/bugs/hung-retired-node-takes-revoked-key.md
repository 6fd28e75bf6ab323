# A node that was decommissioned while it hung took a revoked key when it woke

- **Found by** a model testing the operator's tools on real nodes.
- **It showed** when a paused node was decommissioned and a key was then revoked. The command succeeded and named nobody. Calls that waited in the node's sockets were served when it woke: one saved a link, and one made a new admin key. A seeded test showed the same for a node that had been cut off.
- **Cause:** the node had not heard that it had left, so it trusted its copy of the directory. A revocation neither asks nor names a node that has left and is down. Naming it would make every later `revoke` fail, since most such machines are gone for good.
- **Fix:** `Absences`. Once its loop has stood still for 1.5 seconds, or a cut has ended, a node takes no key until the control leader has answered a new call, or up to 8 peers all have, or 2 seconds have passed. Each check of a key reads the clock itself, since HTTP threads can wake before the loop.
  Such checks now wait for the loop, so those of the SDK paths got a time limit, and those between an export's pages a longer one.
- **Cost:** a reading of the clock for each check. After such a pause or cut, calls with a tenant's key wait for one round trip, or for 2 seconds if there is no control leader and a peer is silent too. On real nodes, calls that waited out a pause took 20 to 40 ms after it, where they had taken 10 to 20.
- **Limit:** a node that hears from nobody who knows within those 2 seconds trusts its copy again, as one that starts does. Otherwise no key would work while the control group is down.
- **Test:** `RevocationTest.norDoesOneThatWasRetiredWhileItHung`, `norOneThatWasRetiredWhileItWasCutOff` and `aMemberThatHungTakesKeysAgainWithOrWithoutTheControlGroup`, and two in `OpenCallsTest`. On real nodes, 30 of 30 waiting calls were served before the fix, and none after.
