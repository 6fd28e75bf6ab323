# Review of retries and remade names

A model that had not written [the design](retries-and-names.md) tried it on three real nodes, from commit 6fbb875e. A proxy
passed a change on, let the script delete and create the tenant, and answered 429 or 503 in the node's place.

## What broke

| Finding | Before | After |
|---|---|---|
| New clients against real 0.5.1 nodes: Python's policy, quota, key, `erase` and `unlink`, and the commands' quota and key | All 7 reached the successor | None does |
| A sound batch, sent just after its tenant was remade, whose retry met a node that had restarted | 410 | Saved |
| A key for every tenant, worked out offline from the admin key and the `request_id` | One HMAC gave it | It needs a secret of the cluster too |
| A `request_id` of 32 times `a` | Accepted | 400 |
| A client that stood still between attempts (shown with altered clocks and answers, not a real suspend) | It passed a later deletion | It gets 410 |

### Clients at level 2

The clients read the tenant's ID again, as those of 0.5.1 did, wherever `GET /v1/key` has no `last_deletion`. The read can go
when level 2 does. Refusing to repeat such calls would have been less code, but would fail them whenever a leader changes.

### A deletion's age

One node's age is too low after a restart or a cut. The node that refuses a retry now asks the control group's members, and
gives the greatest age. It waits a second for a silent one, and answers 503 unless most reply. Only refused retries pay. While the
control group is down, that 503 also holds up the other tenants of such a request.

- **A number on first attempts too** helps only if a node that knows of the deletion answers that attempt.
- **A fresh number for each batch** costs a round trip, and a node that is behind still tells an old one.
- **Holding a name back until all readings have expired** would remove ages altogether. But `delete`, `create` would take 5
  seconds, and a node that is cut off hands out old numbers for as long as the cut lasts.

One case is left, and is in the fault model. The client reads its number at second 0, and its first attempt at second 2 is
lost. All members then reboot. In one history the name was deleted at second 1. In the other it was deleted at second 3, by a
node whose clock was 2 seconds slow. The disks and the retry are the same in both. Refusing hands the events back, and passing
would give one customer's events to the next, so the node refuses. `DeletionAgeTest.afterAllHaveRestartedItCountsFromThen` keeps that.

### A client that stands still

A deletion now counts as earlier only if the client's monotonic and wall clocks both say so, which covers a suspend. A paused
virtual machine stops both, so the 410 also has the cluster's time. If that has gained over 2 seconds on the wall clock, nothing
is passed. `CLOCK_BOOTTIME` would not see such a pause, and Java 17 cannot read it.

Two limits remain. A pause of under 2 seconds that stops both clocks looks like a slow answer, and can pass a deletion that came
that soon after the first attempt. And a clock that is set forward during a call looks like a suspend, so a call with an old
number is then refused.

### Keys

| Who | Can they get the key? |
|---|---|
| A reader of logs or URLs | No. The ID is only in the body, and neither it nor the key was in any node's log or files |
| Somebody with the ID alone, or with another admin key | No. The HMAC is under the caller's own key |
| A thief of the catalog or the archive | No. They have the seeds, but only hashes of keys. With the caller's key and the ID as well, yes |
| A holder of an admin key that has been rotated out, with the ID | Before, yes, for a key for every tenant. The manual tells operators to keep the keys that they recognise, so it would have stayed |
| A holder of a key to a test cluster that shares its admin key and script | Before, the same key opened both clusters |
| A holder of the current admin key, with the ID | Yes, since that is the repeat. The manual now says to revoke such keys after a leak |

The derivation now includes the cluster's ID, the catalog's random mark and the time of its last loss. The mark is public in a
cluster founded by 0.2.0 or earlier, whose ID is made of it. The cluster secret would serve there too, but nodes load a new one
at different times, and a repeat would then leave a spare key. An ID must be a random UUID, since a script would otherwise use a
phrase or a UUID made of a name.

A repeat after a revocation gets 409. One after a rotation of the admin key makes another key. So does one after a cold restore,
which changes the cluster's ID. Before, that would have brought back a key whose creation and revocation the restore had both lost.

## What held

- At level 3 the 7 calls above and `import` spared the successor. A key whose answer was lost was made once.
- Python ended with `unavailable`, not 429, when a saved attempt's answer was lost and all retries were refused.
- An import of 20,000 rows for two tenants saved all of one's, and none in the other's successor.
- With a real broker and `--tenant-from`, a remade tenant's 50 waiting records became dead letters, and the other tenant's 50
  were saved. Later records reached the successor.
- `usage` had exactly 300 and then 600 lookups, after two cuts of 13 seconds, the second of them of the home's leader.
- After the fixes, the same 8 calls spared the successor through a new node beside two of 0.5.1, and again after finalizing. So did
  a quota whose attempts lay on either side of the finalize. A sound retry was saved at a node that had been cut off at the deletion.

The cold restore, the rotation and the revocation above were read in the code, and only the revocation has a test.

## The changed tests

- `RemadeNameTest`, `RemadeNameCommandsTest` and `test_remade_name.py` had been **weakened**: they no longer ran without numbers,
  which hid the first finding. The Java tests now run both ways, and Python's earlier file is back as `test_remade_name_without_numbers.py`.
- Both clients' tests of a quota in doubt now give the read of the ID an answer, or do without it. Their assertions are the same.
- `RetriedCreationTest` is rightly replaced, since its successors count keys and tenants on real nodes.
- `QuotaTest.lookupsOutlastANetworkCut` is as strict. A node counts lookups only for a tenant that it has found.
