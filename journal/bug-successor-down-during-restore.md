# A restore loses the writes of a successor that is down (open)

- **Found by** a model reading its own fix for two homes.
- **It shows** when a backup from before a home's move is restored while every node that knows of the move is down. The restored home takes writes. When the successor returns it gives way, and what it had acknowledged is gone.
- **Cause:** no running node can know of the move, or even of the absent nodes. Once both homes have acknowledged writes, only one log can stay, and the higher position wins.
- **No fix is possible** that keeps the other promises. The restored nodes are in just the state of a cluster that never grew, which must serve, so they cannot wait. Their first write ends the log at the backup and tells readers that later positions are lost. The successor's entries can then come back only as new events, with other positions and profile IDs, and after writes that were acknowledged later. An `unlink` among them would cut a pair that has been linked since, whatever the times. Letting the successor win would lose the writes made since the restore.
- A later review found the argument sound, but silent on a restored home that has taken no write: [that](bug-late-node-destroys-restored-tenant.md) was a bug of its own.
- A third look: if the backup does list the absent nodes, the restored homes could wait for all of them, as they do after a power loss. That was not built. One dead machine would then stop every tenant's writes after every restore, to save writes from after the backup.
- What is lost was written after the backup, which is what a restore gives up.
- **Test:** `AcceptedLossTest.aSuccessorThatIsDownDuringARestoreKeepsItsWrites`, expected to fail.
