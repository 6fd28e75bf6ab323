# Lookups for bidders

## The problem

A trial of 0.5.1 as a new user found that a bidder who needs a visitor's device IDs had to have a `read` key, which also
exports the whole tenant. `members=true` gave every type, and an address in place of its hash. A visitor with several
identifiers got several profiles, and each caller had to guess which was hers.

## The design

- One `MemberFilter` travels with a lookup, and is applied where the profile lies. `Caller.allow` is the only place that
  decides what a key may list, for the router and the lookup thread alike.
- A key's types come before its scope in the stored form, behind a byte that is no scope. So 0.5.1 fails to read such a key,
  where it would have passed over a field at the end. None is made before level 3, and a restore or census leaves them out
  of a cluster at level 2, whose control group may have nodes of 0.5.1.
- `email_sha256` lists only what is a hash, since early releases took any text under that type, even an address.
- A repeat raises seen times without changing a version. So a default lookup with a `limit` does not pass a spread tenant's pending
  epochs by their Bloom filters. The times also change in place under the sequence lock, so the lookup thread copies the record twice.
- An empty `types` in a body is refused, since a caller whose list came out empty would otherwise get everything.
- `pick` ignores invalid identifiers, as `profiles=true` does. `login:undefined` is an anonymous visitor, and not a new customer.

## Cost

Server CPU in µs a lookup, without the compiler: three nodes and the driver on two cores of a busy machine, 40,000 profiles of a
login, an email, two devices and two cookies. One connection has 100 lookups with `at_least` in flight, which makes a plain
lookup cheapest and so the ratio worst. Each cell has three alternating runs. Compare only within a row, since the machine's speed drifted.

| Step | Tenant | Plain | `types=device` | And `email_sha256` | `device`, `limit=1` |
|---|---|---|---|---|---|
| Objects for each member; a spread tenant asks the lookup table, and then the record | Whole | 2.42 to 2.45 | 3.00 to 3.60 | 3.90 to 4.43 | 3.31 to 3.53 |
| | Spread | 2.30 to 2.70 | 4.08 to 4.45 | 4.97 to 5.83 | 4.73 to 5.10 |
| Members stay packed; the record comes first | Whole | 2.31 to 2.49 | 2.68 to 3.03 | 3.51 to 3.77 | 2.88 to 3.13 |
| | Spread | 2.29 to 2.51 | 3.04 to 3.24 | 3.69 to 4.26 | 3.07 to 3.47 |
| The hash is not remembered, and needs no new array | Whole | 2.32 to 2.37 | 2.83 to 2.93 | 3.27 to 3.80 | 2.89 to 3.13 |
| | Spread | 2.32 to 2.54 | 2.86 to 3.10 | 3.79 to 4.31 | 2.84 to 3.51 |

The target was 1.5 times a plain lookup. By the medians, devices cost 1.2 times, and with a limit up to 1.3. With the hash it is 1.46 on a whole
tenant and 1.63 on a spread one, which missed. The profile is flat: unpacking the address, SHA-256, and 80 more bytes to write. A stored
hash would save part of that, for 32 bytes an email.

A later profile had three things that could go: comparing each member's type as a string, unpacking texts through a scratch array,
and scanning `types=` byte by byte. These rows are of a spread tenant, with plain and typed lookups taking turns every quarter of a second.

| Step | With the hash, against a plain lookup | Median |
|---|---|---|
| Before | 1.52, 1.60, 1.62, 1.65 | 1.61 |
| A table of built-in types for each filter, and texts unpacked in place, alternating with the row above | 1.49, 1.51, 1.53, 1.58 | 1.52 |
| `types=` is compared with the last one first | 1.47, 1.49, 1.49, 1.50, 1.55 | 1.49 |

That is at the target and not safely under it. The first two changes were not timed apart. A whole tenant now has 1.39 to 1.50. What
remains is the hash at 5% of the time, writing the members at 5%, and a longer request and answer. A cheaper plain lookup will raise the ratio again.

Just before the first table's last step, default lookups cost 5.7 to 6.1 plain and at most 7.2 typed. Without pipelining they cost 12 to 15, and at most
17. With 60 members a plain lookup cost 18 to 20, and one that listed 20 devices 32.

A spread tenant's typed lookup is answered from the tables only on a node that has both the index entry and the profile, as each of three
does. Elsewhere it asks two slices, like `members=true`. That was not measured.

## Options that lost, and were not built

- **Members in the lookup table** would keep that to one node, but store a profile once for each of its members.
- **Filtering at the gateway** needs no new message. But it lacks seen times, and moves a giant's every member to list one.

## Tests

`TypedLookupsTest` makes every call of the OpenAPI document with a key for devices, and searches all answers for the email. `TypedKeysTest`
covers the level and restores, and `SeenTimesTest` the limit just after a write. A quarter of the simulator's lookups on the lookup thread
list members, which its checker judges. The planted bug is `members-from-a-slice-behind`.
