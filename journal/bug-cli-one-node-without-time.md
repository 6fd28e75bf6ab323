# A command fails if the one node that it asks has no time (open)

- **Found by** a model testing the command line. Release 0.3.0 does not have it.
- **How it showed.** One node of three restarted while cut off from its peers. Given all three URLs, `unlink` ended with code 1 in 3 of 8 runs and blamed the clocks, which were right. Nothing was saved. With `--ts`, none of 8 failed.
- **Cause.** Such a node answers `GET /v1/key` with 200 and no `now`, and `EventCommands.Send.millis` takes the first answer as the cluster's.
- **No fix was tried and there is no test,** for lack of time. The command should ask the other nodes, as after a 503.
