# A later claim passed an earlier held one (partly open)

- **Found by** a model comparing the rules with a reference model, and one following its leads.
- **It showed** when the first holder of an email was erased or unlinked: a second giver took it past its owner's held pair. And repair gave about 650 of 6,000 phones to the later of two claims, since a job saw the phone free but knew only that claim.
- **Cause:** the email or phone did not know who had claimed it. Only the order of one repair job did.
- **Fix:** it lists its claimants in the order of the log, and every try asks that list, whoever sends it.
- **Cost:** about 5 bytes on the email or phone for each claim, for at most 20, and 8 in the pair's record.
- **Tests:** `FirstClaimPropertiesTest` and `first-claims.txt`.
- **It caused a bug,** which a model testing it found. At first only a login's own pair had a place, but the line held everybody. So a later login beat an earlier guest or card, which 0.6.0 had got right. Now they have places too, and a `hold` keeps what a block keeps.
- **Still open:** a pair that was held before the finalize passes the line, but has no place in it until it is tried again (`SeventhEditionUpgradeTest.andBefore`). The email lists that partner, but not whether the pair was a gift. Counting all of them would hold the first email of everybody who was ever sent one.
- **Not changed:** an alias has no line. After an `unlink`, the next link attaches it, as the manual says.
