# `unblock --rejoin --id` rejoined nothing if one answer was lost

- **Found by** a model testing the clients and connectors. It came with [an earlier fix](rejoin.md), and was never released.
- **How it showed.** The first run lifted the block, left the person split, and exited with 0.
- **Cause.** The client's second attempt was a `duplicate`, which the command took for a repeat of an earlier run.
- **Fix.** The command reads whether each identifier is blocked before it sends. After a duplicate it rejoins those whose block has gone meanwhile. If another has pairs waiting, as after a run that was killed halfway, it exits with 1.
- **Rejected.** Rejoining whenever the client had retried: an old ticket that met one refused connection would undo a later block. The log does not say which entry was the duplicate.
- **Cost.** One more read for each identifier, with `--id`.
- **The console** offers its Rejoin by what the graph holds, not by the status, and so never had this.
- **Test.** `RejoinCommandTest`.
