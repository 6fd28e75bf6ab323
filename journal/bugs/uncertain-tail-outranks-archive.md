# `tenant recover` dropped what the archive had, and said nothing

**Found by** drills on real nodes (model-labelled), for one tenant in five that went back under load. The census said "the archive has its log to
position 3241, and its home only to 1561". `tenant recover` then printed "Recovered up to position 133640258322473" without asking for `--yes`, freed the
old records, and served 1,600 of the 3,240 archived events.

**Cause.** The survivor's last entries were not known to be committed, so they ran after the leap, and the home's position had 15 digits. The plan compared that
with the furthest position on record, found nothing missing, and never read the archive. The same comparison hid a loss that the slices knew of.

**Fix.** Positions are compared as they were given out. Uncertain entries that reach into what the archive or a slice has are a doubt, since a lost leader may have
committed others in their place. A doubt reads the archive and needs `--yes`, which keeps the old records. The archive wins a tie with uncertain entries.

**Test.** `UncertainTailTest.anUncertainWriteDoesNotLetAHomeOutrankALongerArchive`, and the two after it.
