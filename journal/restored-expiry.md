# What a restore knows of expiry

## The problem

A restore must lack what its source has expired since, and nothing else. It had only horizons to go by, and a horizon says that a sweep began. Two faults came of that
where the log was lost:

- A sweep that was called off was [finished](bugs/lost-change-of-expiry.md). The source kept about 5,500 of 6,000 cookies, and the copy none.
- A sweep below an earlier horizon left no trace, so [what it took came back](bugs/brief-expiry-in-archive-outage.md): 5,488 of 6,000 cookies.

## The design

In the sixth edition a sweep ends with one more `expire` entry for each type, once all its others are saved. The home keeps the highest such time, and the position since which the policy has
had its days (`SweepHistory`). Every page of removals has both, so nothing needs keeping until a page has it. `LaterExpiry` then removes:

| What | How |
|---|---|
| What a finished sweep took | It sweeps the stand-in to that time. If the log has the sweep and its policy has been withdrawn, it repeats the entries instead |
| What the log shows of an unfinished sweep | It repeats the entries |
| What the last policy makes due below the horizon | It sweeps that far. Earlier policies count for nothing |
| What a later state of the tenant lacks below a withdrawn horizon | It asks that witness, as before |

The stand-in gets every horizon, swept or not, and records its own sweep as finished.

**What an unfinished sweep took comes back if it was called off, and neither its log nor a later state is left.** The last policy keeps those identifiers, and `--yes` has accepted that the
log is lost. Only the entries say whom a sweep took: one that began just before Ada's cookie and one that began just after it leave the same pages.

## What old archives get

Exactly what 0.5.1 gave them. Pages from before the sixth edition have no history, so their horizons count in full unless the log or a witness refutes them. A tenant keeps its horizons of the
upgrade as *unrecorded*, and they are judged in that way by any restore whose log ends before the upgrade. So both faults remain for sweeps from before the finalize, and for a cluster at
level 2: that release never stored the evidence. `LaterRemovalsTest` runs at both levels.

## Options that lost

| Option | Why not |
|---|---|
| Delete `Witness`, `Witnesses` and `SweepSurvivors`, as planned (255 lines) | An old archive with a called-off sweep past its log would then lose the 5,500 cookies or revive the rest, and a node of 0.5.1 names a witness in its calls. Neither can be deleted before those go |
| Ask a witness only about unrecorded horizons | It deletes no line, and two tests that demand the source's exact identifiers would have to allow the called-off sweep's to return |
| A command without a position, as for concealment | Removals are archived by position, and a replay from the archive would lack it |
| Keep the keys of what a running sweep has taken | Exact in every case, but 8 bytes at the home for each, which is 800 MB for a sweep of 100 million |
| Archive the walk's first and last key | Profiles move during a sweep, so it is another guess |

These were reasoned through, and not built.

## Cost

One more entry for each type and sweep, and one more small object in the archive, so about four a day for a tenant with expiry. A restore also repeats the entries of a sweep that its log leaves
unfinished. Nothing was timed.
