# After a short pause, a `PUT` that was given up undoes a later one

- **Found by** a model testing the fixes for late calls.
- **It showed** in 6 of 6 trials with a node paused for 0.6 seconds. An undated `PUT` overwrote a later, confirmed policy. 0.5.0 does that too.
- **Cause,** by reading: `Standstills` ignores pauses of under 800 ms.
- **Open:** no fix was tried, and there is no test yet.
