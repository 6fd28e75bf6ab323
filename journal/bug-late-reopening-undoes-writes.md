# A second reopening that returns late undoes acknowledged writes (open)

- **Found by** a model testing restores, by reading [the fix for two reopenings](bug-restore-reopens-twice.md). It is shown in the simulated cluster, and was not tried on real processes.
- **It shows** when a is cut off while it reopens, and `accept-loss --gone a` has b reopen too. Then b is paused or cut off, a returns, and a and c serve. If b returns, even a minute later, at a moment without a leader, it is elected, and every write since the restore is gone. The same happens if b just finishes within 2 seconds of a's first write, at such a moment.
- **Cause:** the later reopening outranks every log of the earlier one, and only a leader's word makes it give up. To c, its new writes look like the entries whose loss was accepted.
- **Open.** No fix has been tried. The survivors that b counted would have to promise on disk, before it begins, to follow no earlier history. If b then died, the shard would need a second `accept-loss`.
- **To avoid it,** a node that is named as gone must stay off until the shard serves.
- **Test:** `SlowReopeningTest.norOneThatReturnsWhileThereIsNone`, which is expected to fail. `norDoesOneThatWasPausedAndReturnsToALeader` is its control.
