# An interrupted restore took over from the next command

- **Found by** a model testing restores on S3.
- **It showed** after Ctrl-C on `restore --to`. The plain restore that followed failed, and the tenant had the earlier position.
- **Cause:** a restore goes on for a minute after its command, and the last to make its stand-in won.
- **Fix:** a restore tells all nodes which names it wants, and those that began earlier give them up. At level 1 it tells only its own node.
- **Cost:** one call to each node.
- **Test:** `OvertakenBackupWorkTest.theLaterOfTwoRestoresWins`.
