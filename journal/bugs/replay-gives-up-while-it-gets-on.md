# A restore gave up while it was getting on

**Found** by the simulator, in 1 of about 3,000 restored copies, on a network that lost 0.2% of its messages without a word.

**Cause.** A page of the log runs as many epochs, and each lost message stalls one for 5 seconds. The page had 30 seconds in all. The restore failed with "did not answer in time" when it had replayed 525 of 587 positions.
Nothing was lost, but a long log could have failed each time.

**Fix.** When a page's time runs out, the replay asks the stand-in where it is, and goes on if it has moved. A home that is really gone is now given up after a minute. `ReplayTest` has the case.
