# A revert by times took a right link after the clocks were set back in a restart

- **Found by** a model checking the known faults.
- **It showed** with clocks that were 40 seconds fast. A link from 30 seconds before the range was retracted.
- **Cause:** a step of the clocks was noticed only against the monotonic clock of a running process.
- **Fix:** from level 4 a node that dates events saves the time every 5 seconds. If it starts more than 10 seconds before that, it records a step, and `revert` asks for positions.
- **Cost:** one small synced file every 5 seconds on each loop that takes events.
- **Limit:** clocks that are corrected gradually, or during a stop that outlasts their lead, never go back. The log then equals that of right clocks and a pause.
- **Tests:** `ClockStepsTest.soDoThoseOfClocksThatWereSetBackWhileTheirNodesWereDown`.
