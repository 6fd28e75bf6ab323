# A restore loses the writes of a successor that is down (open)

- **Found by** a model reading its own fix for two homes.
- **It shows** when a backup from before a home's move is restored while every node that knows of the move is down. The restored home takes writes. When the successor returns it gives way, and what it had acknowledged is gone.
- **Cause:** no running node can know of the move, or even of the absent nodes. Once both homes have acknowledged writes, only one log can stay, and the higher position wins.
- **No fix** was tried. Waiting cannot help, and keeping both would mean replaying the loser's last events into the winner.
- **Test:** `AcceptedLossTest.aSuccessorThatIsDownDuringARestoreKeepsItsWrites`, expected to fail.
