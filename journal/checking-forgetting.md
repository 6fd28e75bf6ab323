# Checking erasure and expiry

## The problem

Forgetting has some twenty rules that exist only so that a redelivery brings nothing back, and it breaks an assumption of
every read: that identifiers never vanish. The checker replays the log, but the log now hides erased values, sweeps go by
clocks that the checker does not have, and a purge deletes the log.

## The model

It was written from the stated rules, before the system's. It forgets lazily: a pair's mark is dropped when the pair next
comes up, which is safe because a mark that is void stays so. Scanning after each entry would be plainer, and quadratic in the
length of a run. It was compared once with a third, eager statement of the rules, on 1,500 logs of 400 entries: every
status, profile, version, hold and redirect agreed. The system's rules then agreed with it on their first 300 simulated seeds.

## Making expiry race

Expiry goes by whole days before the present, and a simulated run lasts half a minute.

| Option | Why not |
|---|---|
| Run the clocks fast | Needs a switch in the product, and cannot be used on a real cluster |
| Let tests send `expire` | Then the sweeps are not what is tested |
| **Date the traffic years back, an hour for every four events, and keep shortening the policy's days** | |

So each change of policy puts a horizon among the times that clients are sending at that moment. It works unchanged against real nodes.

## A log that hides values

The checker finds a hidden identifier again in the event that was sent, by its op, ID and remaining identifiers. Giving it the
tenant's key instead would have made it share code with the system. The price is that an automatic block of an erased
identifier cannot be restored; tiny worlds hardly make one.

Purges come last in a run, with a second storm of faults, after the log has been read. So they race with faults, moves and sweeps, but
**not with clients' writes**. One identifier is stored as plain text and joins in a twentieth of all events, so that raw disks can be searched for it.

## What it found

| Found | How often | Cause |
|---|---|---|
| A known identifier resolved to nothing | 3 of 3,000 seeds | Tidying takes no position, yet could move a profile to another record. A read that saw the index before it and the profile after it took that for absence |
| A node stopped | 1 of 30 | The search for due purges asked for the time while the clocks disagreed |
| A sweep removed identifiers after the policy had ended their expiry | 4 of 12,000 | A new leader began to sweep while it was still running its log, and so by an earlier policy |
| An erased value outlived its purge | 4 of 1,276 purges | A node that a replica had left kept its files and log entries |
| A tenant never finished spreading | 7 of 3,000 | Each step of a range's copy carried the slice's last removal, so no step looked empty and none widened. Only with tiny pieces |
| An idle tenant took minutes to spread | 4 of about 18,000 | Moves rested for its lanes, though no events came |
| `subject` listed too few held pairs | 19 of 241 | It was dated by its profile's slice, which may be ahead of the pairs' |

The search for an erased value first allowed no delay. A disk that is put back has the value again by its nature, and a purge does not
wait for a removed replica, so those two now get a minute. That still found a copy made in the midst of a scrub, which nothing finished.

At the end, 19,999 of 20,000 fresh seeds passed, and each of the 69 planted bugs was caught within 600 seeds. On real processes
`idgraph faults` passed all 18, and `idgraph check` passed with 100,000 events for each forgetful tenant. Sweeps remove little there, 1 to 17
identifiers in a fault's run. The simulator is the stronger test of expiry.

## Wrong guesses

- **The planted bug of a cut-off replica** went uncaught for a release, and we blamed a second guard. It had never been planted: it edited a
  constant, which the compiler had copied into the classes that use it. Planted at the use, it is caught.
- **"Not caught" could be a lie, and so could "caught".** A hunt ended at the first failing seed, even one that fails without the bug. And while
  the code itself failed one seed in 200, two bugs were "caught" by those failures, since a bug deals a seed another story. Read the reason.
- **An event without its own time** must be remembered for ever. That bug was "caught" twice, each time by an unrelated failure. In a run of half a minute no horizon passes
  a time of receipt, so it is left to `RulesAgainstModelTest`, which fails with it.
- **Two shortcuts cannot show in a cluster:** a horizon that falls, and an expiry that removes by the horizon and not by its own time. Both need an expiry older than the
  horizon, which no sweep sends. We first took the former's escape for a weak generator. `RulesAgainstModelTest` makes up such entries. Its random logs caught only the
  first, so the second has a case of its own there.
