# An unblock brought a gift's recipient in through a card (fixed)

- **Found by** a test of 0.4.0, which failed under the fourth edition.
- **It showed** as `L1 E1; block L1; L1 E2 K1; unblock L1`, which joined the friend's E2 to L1. Without the block E2 is held.
- **Cause:** a block cuts a person into pieces, and a piece without an email may take any. That is right if the blocked value is a placeholder. The retry then joined
  the pieces by a pair of strong identifiers, which no rule holds.

## Its siblings

A search played 20,000 short logs with one block and its unblock, and again without the two. It reported those in which only the first run joined two emails or two phones, and shrank them.

| Rule | Logs that join emails | Phones |
|---|---|---|
| As designed | 142 | 69 |
| The rule below, for pairs that were never linked | 119 | 54 |
| For cut pairs too | 55 | 51 |
| **And an email that was cut from the first end counts** | 50 | 51 |

The commonest needed no gift: `E1 K1; E2 K1; block E1; unblock E1` joined two people who share a card, since a cut pair needs no confirmation.

## The rule

A pair remembers that it was held as `blocked`, until it links. Unless it returns as it was, it is then held if both profiles have an email, or both a phone. [The manual](../../docs/concepts.md#second-emails-and-phones) has the reasons.
This is the one departure from the design's prototype. With it added there, all 114 stories and 18 properties still pass. The rule only ever holds, and only with `confirm_emails`.

| Rejected | Why |
|---|---|
| Doubt the card's pair if the link's email is in doubt | The next day's use of her card would confirm it, and bring the friend. It also misses a card that meets the email in another link, and cut pairs |
| Doubt the pair of card and email | A blocked placeholder's guests would stay split |
| Count a cut phone like a cut email | A phone does not return past `shared`, so `L1 P1 K1` could stay split for good |

It costs a `release` where a person has two emails that only a card ties, if a piece of hers gains more than browsers during a block.

## What remains

The rest are twins, which [the manual lists](../../docs/concepts.md#what-the-rules-cannot-know). In `L1 E1 K1; block E1; E2 K1` the block itself lets E2 in, as it must if E1 is a placeholder, and an unblock splits nothing.
In others a sender confirms a stranger's value during the block, or a cut or confirmed email returns with a phone that it took meanwhile.

**Tests:** `BlockedBuyersTest`, and the last six stories of `blocks.txt`.
