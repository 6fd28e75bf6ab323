# A review of 0.6.0's rules, inputs and console

A model that had not written them tried these changes on three real nodes, at `df290a12`. It tried its own fixes at `2f6c9be0`.

## What held

| Tried | Result |
|---|---|
| A roll from real 0.5.1, with 4,600 links into a whole and a spread tenant, among them confirmed and later-day repeats | After each restart and after the finalize, exports through all nodes agreed, and both tenants had the same groups |
| `upgrade finalize` | It named the six tenants with `first`, of which three were made during the roll. They kept their policy. New tenants had `none`, and a later day confirmed nothing |
| `profiles=true`: 28 native links and 9 Segment events, for one and many tenants, whole and spread | The strongest identifier in its own spelling, and `null` if it was erased, suppressed or expired |
| `import` with and without `--confirmed`, repeated, and of colleagues with one phone | As the manual says. The colleagues stay apart, also with `--confirmed` |
| The warehouse recipe beside random links, hashes, unlinks, blocks and erasures | 4,527 comparisons with `resolve` agreed: whole, spread and without `hashed_emails` |
| The console in Chromium: suggestions, suppressions, Blocked over a remade tenant, an archive moved away and back | Right. The archive's warning was gone at the first look, 6 seconds after its return |

## What broke

| Fault | Now |
|---|---|
| [A card brought a recipient's phone](bugs/card-brings-a-recipients-phone.md) | Fixed |
| [Jitsu's `group` without an ID joined colleagues](bugs/company-email-in-context.md), in five of six ways to call it | Fixed. The real SDK's 24 people stay apart by five ways in, and its CSV is asked about. Kafka was not tried |
| With a write key, `import` never named `--confirmed`, since that key is not told why a pair is held | It counts the rows with held pairs, and names the option |
| [One sender's small batches outgrew a hub's block reserve](bugs/concurrent-senders-outgrow-block-reserve.md#the-control-passed-by-luck) | Fixed. The test had passed by the luck of its seed |

## Left as it is

- A type of the tenant's own ranks with an email, also if the policy calls it weak. So `profiles=true` answers for a shared card that is named before an email, which may be another person's. That is the order of owners, and the API's page now says so.
- Tenants that are made before the finalize get `first`, as the old release's nodes need.

## The changed tests

It read the changes to `RightPeopleTest`, `ScenarioTest`, `BlockedBuyersTest`, `RejoinTest`, `EpochTest`, `WeakJoinsTest`, `TrafficTest`, `TinyWorld`, the tests of import, Segment, dead letters, the sink and enrichment, and the console's. None is weaker than the new rules require, so none was restored.

- `RightPeopleTest`'s bound on splits rose from 6.6% to 15.6%, in a harder shop. It now demands no merge at all, and shows that each dropped guess merges somebody.
- `TinyWorld` keeps introductions. The simulator and `Households` draw all three policies.
- It did not read the changes to `ReplayTest`, `RevertPropertyTest`, the tests that only choose `first` in `graph`, or the restore tests.
