# What a retry knows of its first attempt

## The problem

A name can pass to a new tenant between two attempts of one call. The retry then wrote into the successor, or made a
deleted tenant again. Release 0.5.1 read the tenant's ID before each administrative call
([the bug](bugs/retry-reaches-successor.md)). That cost a round trip to the tenant's home, did nothing if the home was
stalled or the tenant was new, and could not serve batches of events. Six tests in both clients were expected to fail.

Two things must both hold. No retry reaches a tenant whose predecessor was deleted after the first attempt. And a call
that began after the deletion is served, whatever the clocks show: `delete`, `create`, `import` is an ordinary script.

## The design

The catalog keeps the version at which each name was last deleted. `GET /v1/key`, which clients already ask for the
time, gives the highest as `last_deletion`. A retry passes the number that the client had at its first attempt, and gets
410 if the name's own is higher. A first attempt passes nothing.

The client's number can be out of date, since links use a reading for 5 seconds and a node may be behind. So the 410
says for how long the cluster has known of the deletion, by its nodes' monotonic clocks. If that is longer than the call
has lasted by all the client's clocks, the deletion came first. The client then takes its number and goes on. Delays on the way only
make a deletion look younger, so they never let a retry through.

| Cost | |
|---|---|
| A first attempt | A look for one query parameter |
| A retry for many tenants | One comparison, unless some tenant has been deleted since. Then one lookup in a map for each tenant |
| The catalog | A name and a number for each name that was ever deleted |
| Administrative calls | One read fewer, which took 7 seconds for a stalled tenant |

A request for many tenants is refused whole, and the answer names the tenant. The writer judges that tenant by its own
first attempt, and sends the others again at once. Tenants share a request only if their numbers are equal, which they
are unless a deletion lies between them. A retried `PUT` asks the control group before it creates, since its node may
know of neither the tenant nor its end.

## Options that lost

These were reasoned through, not built.

- **The first attempt's cluster time, against dates in the catalog.** This was the plan. If the clocks go back an hour
  after a deletion, every retry for the successor gets 410 for an hour. Ignoring dates in the future only moves that to
  the calls that span the moment when the clocks pass the date again.
- **The number alone.** A script that deletes, creates and sends within 5 seconds fails at its first 429.
- **The call's age as a parameter,** compared by the node. A retry that a proxy holds for 3 seconds then looks 3 seconds
  younger, and passes a deletion. `sent_at` would correct that, but brings the wall clock back.
- **Dating creations too.** A name changes hands only through a deletion. A recovery keeps the tenant.
- **A result for each tenant in place of one 410.** It needs the number and age in each result, and a caller of the plain
  API could overlook it.

The first version also dropped the read of the ID at level 2, and trusted one node's age and one client's clock.
[A review](review-0.6.0-retries.md) changed all three.

## What remains

- If all members of the control group restart between a first attempt and its retry, they understate the age. If the
  client's number is out of date too, a sound call gets 410. The review has the two histories.
- A program that starts again makes new first attempts. So does a Kafka source, with the records that it had not committed.

## Keys

A repeated creation left a spare key. The plan was to store a request ID with each key, and let the repeat replace the
first. But the first attempt can reach the control leader after the repeat, and would then revoke the key that the
caller holds, so attempts would need an order too.

A node now derives the key from `request_id`, by an HMAC under the caller's own key, with a secret of the cluster, the
tenant's seed, the scope and the name. Every attempt makes the same key on any node, and the catalog already ignored a key that it has or
has revoked. Nothing is stored, and no format changes. The ID is in the body, since proxies log URLs.

## Tests

`RetriedCallsTest` and `test_remade_name.py` run the clients against real nodes, through a proxy that loses an answer or
holds a retry. `RemadeNameTest` has the attempts that end in doubt, and clusters without numbers.
