# A salvage judged the end of the log anew, and merged strangers

- **Found by** a model testing recovery, as two bugs.
- **It showed** after `tenant recover --salvage`. A redelivered `release` joined two logins again, a link that had met a block went through, and an `unlink` or `block` cut the links that had followed it. After shards were lost, one buyer in eight had a gift's recipient in the profile.
- **Cause:** the log has claims and not results. Its end was run over records that had it already or had lost members, under the last policy and block list, and without the IDs of earlier events.
- **Fix:** an entry leaves alone the profiles that came from a shard which had it. It joins only identifiers that the old `changes` show in one profile, and a block cuts only if they show a split. The changes of a tenant that is set aside no longer expire.
- **First attempt:** only operators' events needed the changes, and links went to the rules with the blocks of their time. That mended the first bug and not the second.
- **A second tester** found that it dropped confirmations of a second email, since the pair in doubt is salvaged as retracted, and that a repeated `unlink` cut a link from the same page. Such a pair is now retracted only after the profiles, and only if none has it linked.
- **A third round** wrote tests for what had only been read. A confirmation that named three or more identifiers was still dropped. A limit that was lowered later held earlier links. A link whose hold was lost joined its ends when it was sent again. And the `release` that stood in for a confirmation could join two logins, if the `unlink` between them had left the log.
- **Second fix:** a record of the log now ends with its events' outcomes, which every replica had anyway. So a salvage skips duplicates, links just the pairs that were linked, and makes the holds again after each page. It runs without limits, since those have been applied. If a profile is older than the log, the limit on logins and the rule `shared` stay. A retraction that stands in for a hold has an ID of its own, and only such a one is released.
- **Measured:** `RandomSalvageTest` follows 4,800 identifiers. Before, 12 came back with a stranger and 286 with less than they had. Now it is 0 and 23. On six real nodes of which three went back, of 300 people each, 61 lost a link to a repeated `unlink`, 20 lost a confirmed email and 70 got a held device. Now none does.
- **Cost:** a byte for each event in the log's history and so in checkpoints, about eight for each record, and the ends of held pairs. Repairs that were due when the tenant stopped are dropped. A lost hold that may have been in doubt, or whose block was lifted, comes back as retracted.
- **Outcomes are not kept** for entries from before 0.4.0, for a batch with over 1 MiB of them, or for the part of a batch that a replica had run before the checkpoint that it started from. The changes decide there, as after the first fix.
- **A hold that the log lacks too** is retracted if the profile of either end lists it, as of when that end was last seen. That costs one more pass over the profiles, and a lost confirmation of such a pair needs a `release`. Giants' lists are not read, and a member with over about 450 holds has none, so only the other end's counts there.
- **No fix is possible** where the pair's record, its log entry and both lists are lost. The disks are then just as if the link had never been sent, and holding such links would keep out everything that must be sent again.
- **Tests:** `SalvagedOutcomesTest`, `RandomSalvageTest`, and in `SalvageTest`, `theEndOfTheLogJoinsNobodyWhomItHadLeftApart`, `theEndOfTheLogCutsNothingThatWasLinkedAgain`, `theEndOfTheLogKeepsConfirmations`, `aGiftStaysApartFromABuyerWhoseProfileIsLost`, `aLinkWhoseHoldIsLostStaysHeldWhenItIsSentAgain` and `soDoesOneThatOnlyAProfileRemembers`. `soDoesOneThatIsLostWithBothItsEnds` is expected to fail.

**Settled in 0.5.0.** Salvage and its tests are gone: a tenant comes back as [an exact prefix of its log](../exact-prefix.md), or not at all.
