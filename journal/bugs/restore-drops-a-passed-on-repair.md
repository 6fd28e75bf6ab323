# A restore dropped a repair that an earlier task covered

Seed 2102124 found a held pair that a restored copy never retried.

A split at position 179 was waiting for repair when an erasure at 188 removed the member that its task named. The original tenant then gave each piece a task of its own.
A replay queues every task again, so in the copy a task of position 100 also reached those pieces, and they got none. The end of the replay dropped all tasks before 176, which the original had repaired, and with them the only one that led to the pair.

Now, if any task is left waiting, the earlier splits stay too and count from that position. They so find only members of later splits. The price is that such a copy reads the profiles of all its replayed splits once more, which we have not timed.
Giving each piece a task in any case would have cost live tenants a walk of the profile for every removal.

The seed passes with the fix, and `TaskListTest` covers it.
