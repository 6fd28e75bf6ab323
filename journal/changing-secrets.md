# Changing secrets

## Problem

A node read one admin key, one cluster secret and its certificates at its start. A new secret on one node cut that node
off, so a leak or an ending authority meant stopping the whole cluster.

## What depends on them

Every reader of the three was traced first, since a key derived from one of them would have tied stored data to it.

| Thing | Depends on |
|---|---|
| The peer handshake's MAC | The cluster secret. This is its only use |
| The check of a Bearer key | A hash of the admin key, held in memory. This is its only use |
| The sender in the log and in `revert` | A constant for "the admin key", so old and new are one sender |
| Tables' hashes, and those of erased values | The tenant's random seed, which is stored with the tenant |
| Cursors | A position and a digest of the history |
| Tenants' keys | Their own SHA-256 |
| The archive, notes, the cluster's ID, `mark-restored` | None of the credentials |
| The console | It sends the key with each call. The server has no sessions |

So no stored format changed.

## Options

1. **Keep the credentials in the control group.** One command would do everything. But a node needs the secret and a
   certificate to reach that group, so one that was away would be locked out, and the files would still be needed.
2. **Accept two values, and restart each node.** This is the least code, but takes three rolling restarts.
3. **Accept two values, and load changed files.** Chosen. It also suits Kubernetes and tools that renew certificates,
   which only write files. Commit 1659e908 had this design for nodes without trunks.

A node proves one secret and accepts a list. The list is a file of its own, because a second line in `admin.key` would
break every `$(cat admin.key)`. Each step changes one file of each secret, so a copy that is half done is still valid.

## Where this departs from the earlier version

- **It read each file several times,** to compare, to check and to use. Now one reading is kept in memory for all three.
- **It took half a key for a key,** if the half had 16 characters and stood for two polls. Now a value must end with a
  line break, or be as long as one that the node knows. The second rule lets `kubectl --from-literal` work.
- **An empty list meant `drop`,** so a failed copy dropped a secret. Now the list must contain the value in use.
- **It checked a certificate's key and signer by hand,** and let any chain with an intermediate pass. Now the node makes a
  TLS handshake with itself in memory. That runs only if the TLS files changed, so an expired certificate does not block
  a new admin key.
- **Calls that were under way kept their admin key.** Now it is checked wherever a tenant's key is: after a body that was
  held back, after a wait, and at each page of an export.

One case cannot be told from a deliberate change: a list that is cut exactly between two entries, while the first is
still in use. The node then stays at the step before `add` until the rest arrives.

## Open connections

Closing only the connections whose credential was dropped would close nearly all of them at `drop`, with messages in
flight, and would hide a wrong file until then. So any change of the peers' credentials ends every connection as an idle
one ends, with a goodbye that loses nothing. Chance spreads that over 2 seconds. A peer that ignores the goodbye is cut off
after 6.5 seconds, or after 1 if the secret that it proved is no longer accepted.

A trunk holds the TLS session of many connections, and either end may open streams in it. Retiring it at one end is not
enough, since the other would dial again through the same socket. So trunks have a `RETIRE` frame.

Nothing is pushed to the loops. Each channel carries the generation that it was made under, and the existing tick compares
that with the current one. This also covers a handshake that straddles a change, and a loop that starts later.

## Cost

A tenant's key is checked as before. A call with the admin key compares its hash with a list of one or two, without
hashing again. Sending and receiving a message is unchanged. A thread reads up to seven small files twice a second. None
of this was timed.

## Tests

The simulator has no TLS, handshake or HTTP, so the tests make the polls and ticks themselves where they can.

| Test | Shows |
|---|---|
| `CredentialsWatchTest` | Each file missing or cut at every byte, foreign and expired certificates, and a swapped link |
| `OutdatedConnectionTest` | The limits for a peer that ignores the goodbye |
| `PeerCredentialsTest` | On sockets and trunks: no message lost, and a connected peer with a dropped credential cut off |
| `OpenCallsTest` | A dropped admin key on an open connection, behind a held body, and in an export |
| `ChangingCredentialsTest` | All three changed on three processes of three loops, under clients that never retry |

The last one also found that the Java client sent a `timeout` above the nodes' limit if `hedgeAfter` was over 7 seconds.
`DeploymentTest` now shares its cluster setup, and asserts what it did before.

`ChangingCredentialsTest` passed 20 runs of 20 on a busy machine. Its load is light: four callers wrote 7,680 to 15,250
events in a run, with a lookup for every ten. `PeerCredentialsTest` also passed 20 of 20, and fails if `RETIRE` is not sent.

One trial on a local cluster changed both secrets between two backups. An earlier cursor and a tenant's key still worked,
and an erased person stayed away when her event came again. A new cluster with other secrets restored the same profiles.
Directories copied before the change came back under the new secrets, by `mark-restored` and `tenant recover`.
