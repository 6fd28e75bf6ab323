# `--yes` served an erased person when the log and the removals had both lost their end

**Found by** a model on three real nodes. Bob was erased and that was archived. The newest object of the log and the newest of the removals were then deleted. `restore --yes` named only the
log's loss, and served Bob. A test showed the same of `--to` and of `tenant recover`.

**Cause.** A [chain of removals](lost-removals-go-unnoticed.md) shows a gap, but not a lost end. Only the living home was compared with that. The tests lost one object at a time, and then the
other of the two still has the erasure.

**Fix.** From level 3 the folder's extent also has the position of each tenant's newest removals. A restore whose log has a flaw, and a recovery that is not whole, compare the folder with that.
If neither the log, the home nor the folder reaches it, they need `--accept-lost-erasures`.

| Option | Why not |
|---|---|
| Ask for that consent whenever the log's end is lost | It would be needed with all erasures in place, and operators would learn to give it always |
| Put the end into `BarsChain`, for every reader | Each reading of each tenant would fetch the extent, and `--to` would stop where the log can still give the erasure |
| Record the home's last change | A cluster that dies within seconds of an erasure would leave an archive that looks damaged |

These were reasoned through, and not built.

**Cost.** About 15 bytes in the extent for each tenant that has ever had removals, and one more write of it after a survey in which they grew.

**Left.** The extent follows the removals by one survey, and a loss that takes it too shows only as a lost extent. Folders from before level 3 have no such position. A record that adds only removals sorts at random beside the one that it replaces, so until that one is
deleted a reader may take it.

**Test.** `LostEndOfRemovalsTest`. Three of its five cases fail without the fix, and the other two guard against asking for too much.

## With a whole log

At first a restore looked only if its log had a flaw. But removals are archived beside the log, and can be ahead of it: by seconds as a rule, and for longer if the log's writes fail. The loss of that one
object then brought the person back in silence. So did its loss from a later folder that had no snapshot yet, whose log a restore cannot use.

A restore now also looks if the extent's position is past the log's end, or if the log is an earlier folder's. Looking always would be one line shorter, but each tenant would fetch an extent that lists
all tenants. The log's reader has it already. The two tests `norWhen...` fail without this.
