# A salvage judged the end of the log anew, and merged strangers

- **Found by** a model testing recovery, as two bugs.
- **It showed** after `tenant recover --salvage`. A redelivered `release` joined two logins again, a link that had met a block went through, and an `unlink` or `block` cut the links that had followed it. After shards were lost, one buyer in eight had a gift's recipient in the profile.
- **Cause:** the log has claims and not results. Its end was run over records that had it already or had lost members, under the last policy and block list, and without the IDs of earlier events.
- **Fix:** an entry leaves alone the profiles that came from a shard which had it. It joins only identifiers that the old `changes` show in one profile, and a block cuts only if they show a split. The changes of a tenant that is set aside no longer expire.
- **First attempt:** only operators' events needed the changes, and links went to the rules with the blocks of their time. That mended the first bug and not the second.
- **A second tester** found that it dropped confirmations of a second email, since the pair in doubt is salvaged as retracted, and that a repeated `unlink` cut a link from the same page. Such a pair is now retracted only after the profiles, and only if none has it linked. A link of two identifiers that joined them is followed by a `release`, and the fix for such an `unlink` was [undone](bug-salvage-skips-older-unlink.md). A confirmation that names three or more identifiers is still dropped, and needs a `release`; that was only read in the code.
- **Cost:** a salvage leaves more apart. A link of the log's end is dropped if the changes have expired, or if it named two older profiles and they do not tell which one grew. Such a pair, and one that was held, is not listed as held unless a shard has its record.
- **Open:** a link whose hold no shard has is judged against what is left if it is sent again, and may then join its ends. Retracting every pair that the changes do not show as joined would prevent that, but would also keep out the sound links that must be sent again. Holding the pairs that are known to have stayed apart has not been tried.
- **Tests:** in `SalvageTest`, `theEndOfTheLogJoinsNobodyWhomItHadLeftApart`, `theEndOfTheLogCutsNothingThatWasLinkedAgain`, `theEndOfTheLogKeepsConfirmationsAndNewerLinks` and `aGiftStaysApartFromABuyerWhoseProfileIsLost`. `aLinkWhoseHoldIsLostStaysHeldWhenItIsSentAgain` is expected to fail.
