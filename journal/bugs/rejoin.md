# `unblock --rejoin` linked what it should not, and claimed what it had not

- **Found by** a model testing the rules (`rejoin-undoes-unlink`, `rejoin-repeated`, `rejoin-skips-odd-value`), and a model testing the clients (`rejoin-undoes-other-block`).
- **It showed** when it undid an unlink that came while it ran, linked what another block had cut, acted as a duplicate, and counted a link that had left out one end.
- **Cause:** it invented confirmed links above the mark, and a pair did not say which block had cut it.
- **Fix:** a retry of a cut pair needs no confirmation, so the command sends only retries. A pair keeps the position of the block that cut or holds it, and `held` says whether that is the identifier's last. A pair that meets the other end's block passes to that one. The command stops at a duplicate if the ID is the user's.
- **Rejected:** a flag for the end that cut the pair, which cannot tell two blocks of one identifier apart.
- **Cost:** a command with `--id` that ended between its unblock and its retries must be run again without it, [as it says](rejoin-lost-answer.md). Blocks from before 0.4.0 cannot be told apart.
- **Test:** `RejoinTest`, and the two tests of `EverydayCommandsTest` that begin with `aRejoin`.
