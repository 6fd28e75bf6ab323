# A repeated call applied a stand-in's erasures twice

- **Found by** drill 8100256 at 99909a71.
- **How it showed.** An index was out of bounds in `StandInSweeps`, during a recovery.
- **Cause.** A call was sent again 167 ms after the first, which was still at work. Both found the same two erasures
  lacking and logged them. Each counts its entries by the position, and one found four.
- **Fix.** The calls for one stand-in take turns, and each finds what is lacking in its own turn. Doubling every message
  of a restore did not reproduce the bug, so the test sends the calls itself.
- **Cost.** None.
- **Test.** `OverlappingRemovalsTest`.
