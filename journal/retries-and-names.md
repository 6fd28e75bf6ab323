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
time, gives the highest as `last_deletion`. Every attempt of a call passes the number that the client had before the first,
and gets 410 if the name's own is higher. So all attempts that act do so on one tenant, in whatever order they arrive.

The client's number can be out of date, since links use a reading for a second and a node may be behind. The *first*
attempt then gets the 410. No attempt of the call can have acted, so the client takes the deletion's number and begins again.
A 410 for any later attempt is final. No clock takes part.

| Cost | |
|---|---|
| An attempt for many tenants | One comparison, unless some tenant has been deleted since. Then one lookup in a map for each tenant |
| The catalog | A name and a number for each name that was ever deleted |
| Administrative calls | One read fewer, which took 7 seconds for a stalled tenant |

A request for many tenants is refused whole, and the answer names the tenant. The writer stops that tenant, and
sends the others again at once. Tenants share a request only if their numbers are equal, which they
are unless a deletion lies between them. A numbered `PUT` asks the control group before it creates, since its node may
know of neither the tenant nor its end.

## The deletion's age, which was built first

At first only retries passed the number. To tell an outdated number from a later deletion, the 410 said for how long the
control group's members had known of it, and the client compared that with the age of its call. That rested on the client's clocks.
A suspend stops the monotonic one, so the wall clock was added. A paused virtual machine stops both, so the cluster's time was
added, with 2 seconds of slack for slow answers. A shorter pause still let a retry pass a deletion that came after its first
attempt. A first attempt that a proxy held back carried no number at all, and could reach the successor after its own retry had
been served. Both now have tests that fail on that design, in both clients.

The age is gone, with its message between nodes, the table of times in each catalog's copy, and both clients' `Moment`. A refused
retry no longer needs the control group.

The price is a false 410, which is explicit and hands the events back. It needs another client to remake the name in the second
before the call, or a node that has missed the deletion, and then a first attempt that fails for another reason. Nothing without a clock
can serve that call: if the first attempt is lost on its way, a deletion just before it and one just after it leave the same
messages everywhere. Readings were kept for 5 seconds, and are now kept for one, which costs a client one small request a second for each node.

## Options that lost

These were reasoned through, not built.

- **The tenant's ID in each attempt.** A write key may not read it, a stalled tenant does not tell it, a new one has none, and a request for
  1,000 tenants would carry 1,000. A cached ID is as outdated as a cached number.
- **A fresh number before every batch** would leave only the node that is behind. It doubles the round trips of a writer, which has
  one request in flight, and the requests of a caller that sends single events.
- **The first attempt's cluster time, against dates in the catalog.** This was the plan. If the clocks go back an hour
  after a deletion, every retry for the successor gets 410 for an hour. Ignoring dates in the future only moves that to
  the calls that span the moment when the clocks pass the date again.
- **The number alone, on retries only.** A script that deletes, creates and sends within 5 seconds fails at its first 429.
- **The call's age as a parameter,** compared by the node. A retry that a proxy holds for 3 seconds then looks 3 seconds
  younger, and passes a deletion. `sent_at` would correct that, but brings the wall clock back.
- **Dating creations too.** A name changes hands only through a deletion. A recovery keeps the tenant.
- **A result for each tenant in place of one 410.** It needs the number and age in each result, and a caller of the plain
  API could overlook it.

The first version also dropped the read of the ID at level 2, and trusted one node's age and one client's clock.
[A review](review-0.6.0-retries.md) changed all three.

## What remains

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
