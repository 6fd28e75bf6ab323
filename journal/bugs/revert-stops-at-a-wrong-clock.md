# A revert by times stopped at an entry from a wrong clock

- **Found** on five real nodes. All clocks went an hour ahead for one of three links, and were then set right. A revert of the
  times around all three planned one pair, and exited with 0.
- **Cause:** `RangeReader` stops at the first entry that is dated 15 minutes after the range. It took the log's times to be in order,
  since clocks that agree cannot differ by more. But clocks can agree, be wrong, and be set. An entry from a slow clock was skipped likewise.
- **Fix:** the plan reads the rest of the log anyway. It now refuses with 409, and asks for positions, if the range's times turn up again there, or if a much
  earlier time lies among them. `RangeReaderTest.aRangeOfTimesIsNotPlannedAroundAnEntryFromAWrongClock` fails without that.
- **Reading on instead of refusing** lost, since the wrongly dated entries would still be left out or taken by mistake.
- **Logging no time while a node is unsure** lost too. The nodes here were sure, and a sound cluster with half of its members down would have no times at all.
- **Left:** wrong times at a range's edge look like a pause in the traffic. These two histories have the same log: a link came at 10:00 with clocks an hour
  ahead, or at 11:00 with right ones. The search for the range's start can also pass it, if it probes a slow clock's entries. Only reading the whole log would show that.
