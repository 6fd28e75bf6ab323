# An ordinary task passed an urgent one

- **Found by** CI on a busy machine: `SystemLoopTest.urgentTasksGoFirstButCannotKeepOthersOut` failed once.
- **Cause,** read in the code and not reproduced. Urgent tasks get 200 µs of each turn, and the loop looked at the clock
  before the first of them. A thread that lost its core just there ran none, and went on to the ordinary ones. The test
  had a like race of its own: the last task of its flood could still be queued, and use up that time.
- **Fix.** The first urgent task always runs. The test waits for its flood to end, and demands the same order as before.
- **Cost.** None. No test fails reliably without the fix, as the loop reads the real clock.
