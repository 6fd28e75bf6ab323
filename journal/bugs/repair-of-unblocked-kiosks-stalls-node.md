# Repair after many unblocks stalled a node

- **Found by** a model testing [repair's search for cut pairs](repair-after-plain-unblock.md), which caused it. No release has it.
- **How it showed.** 1,500 kiosks with 400 cookies each were blocked and unblocked, and then a held pair at each was freed. Writes took 6.5 seconds, also other tenants', and there were 47 elections.
- **Cause.** The cut pairs were read in bounded rounds, but all 600,000 were then judged in one.
- **Fix.** They are judged 2,048 at a time. The ends take turns, and a pair is skipped once another has settled its ends. The same retries are left out as before.
- **Cost.** If none of the cut pairs can link, all are still read. The rounds are then many, and that tenant's writes wait for them.
- **Test.** `RepairAfterUnblockTest.manyUnblockedKiosksMakeNoRoundLarge`.
