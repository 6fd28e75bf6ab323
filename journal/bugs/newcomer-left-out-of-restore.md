# A restore refused a marked node that had only just joined

**Found** by the simulator, in 1 of 8,000 seeds. A node joined a third of a second before every disk was copied and marked.

**Cause.** The plan took only the nodes that the newest saved directory listed, and empty ones. No node had saved the join yet, so the newcomer was left out, and then refused as late, though it had been there all along. Emptying it let it in.

**Fix.** A marked node that is present, is not named as gone and is unknown to the directory takes part. `RestoreTest` has the case.
