# Machines that were turned off kept the others from agreeing on the time

- **Found by** a model testing the vote of clocks by zone.
- **It showed** as 503 for all events, long after a second zone with wrong clocks had been stopped.
- **Cause:** a dead peer's last reading voted for ever, with the weight of its zone.
- **Fix:** with no majority among all readings, those of the last 10 seconds vote alone. A node that hears no peer stays in doubt.
- **Cost:** if the zone that stops is the one that was right, the other goes by its own time, as a cluster of one zone would.
- **Test:** `ClockZonesTest.aZoneThatIsTurnedOffBlocksNoVote`.
