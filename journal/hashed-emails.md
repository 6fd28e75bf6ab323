# An address and its hash

## Problem

Ad and newsletter systems send `email_sha256`. To 0.2.0 that was a type like any other: it passed the limits on emails, and
it was a second identifier. The two must be one, in either order of arrival, without a repeat paying for a SHA-256, and so
that a client can work out where either lies.

The key of an address takes 30 to 35 ns. Through its digest it takes 370 to 750 ns, or 60 to 80 if that is cached (one
thread's CPU time on a busy EPYC, two runs). A whole repeat costs the rules about 300.

## Options

Only the last was built.

1. **Hash at the gateway, and carry both.** Simple, but every repeat pays, and the log grows by 32 bytes an email.
2. **Two index entries.** A known address needs no digest. But only the first round of an epoch shows which addresses are
   new, and those need their digests looked up too. Nearly every epoch has one, so nearly all would take a third round. A
   lookup of an unknown address would take two hops. Pairs and remembered events need one name anyway.
3. **One key, the hash's.** The profile stores the address in place of the hash once it has it.

With one key, a repeat is found through an identifier that is not an address, and its email is then compared as bytes. So a
one-shard tenant's repeat takes no digest, unless it has nothing but addresses; `HashedEmailsTest` counts them.

**A spread tenant does not reach that.** Its planner asks about all keys and pairs before it knows which links are
repeats. It takes the digest once, on the drafting node, unless that thread's cache of 8,192 has it. Avoiding it means the
third round of option 2, which costs far more than half a microsecond.

## Who knows the policy

Slices and gateways compute keys, and only homes have the policy. So the normaliser marks such an address in its header,
and everything after it works from the bytes. The gateway learns `hashed_emails` the way it learns the phone region, and
the home refuses a batch that was spelt by an outdated policy.

Pairs are named by hashes, so listing held pairs asks the profiles for the addresses. Storing the address with the pair
would save that, but be out of date when the address comes by another event.

## Confirmation, and what it gains

The timed traffic had shown 0.1% of people merged, but nobody in it sends a gift. `ShopYear` has people who do. Its rates,
which are [listed here](fourth-edition-checks.md#the-shoppers-and-their-habits), are assumed, and were fixed before the first run. Means of seeds 101 to 110, in percent, under
typical / harsh rates:

| Rules | Merged | Split |
|---|---|---|
| 0.2.0's | 5.2 / 12.0 | 12.3 / 21.8 |
| Hashes count as emails, and nothing else | 2.2 / 4.4 | 78.7 / 94.3 |
| With `confirm_emails` | 0.02 / 0.17 | 78.8 / 94.3 |
| With `hashed_emails` | 2.2 / 4.4 | 6.1 / 12.1 |
| With both, the default | 0.02 / 0.17 | 6.7 / 13.3 |

The worst seeds under the default merged 0.08 / 0.33 and split 7.5 / 14.3.

We had not expected the second row, which is what an upgraded tenant gets. Its hash and its address are two emails, so a
newsletter click that has only the hash and a cookie is held as `shared` against the person's own profile. And a cookie
that is first seen with the hash stays with the hash. Merging at the upgrade would change stored
profiles, which an upgrade must not do, so the changelog gives two ways round it.

The simulator found the one fault after the model test had passed: `explain` began its path with the spelling that was asked
for, and not the profile's.
