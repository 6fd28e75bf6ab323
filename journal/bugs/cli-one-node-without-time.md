# A command failed if the one node that it asked had no time

- **Found by** a model testing the command line. Release 0.3.0 does not have it.
- **How it showed.** One node of three restarted while cut off from its peers. Given all three URLs, `unlink` ended with code 1 in 3 of 8 runs and blamed the clocks, which were right. Nothing was saved. With `--ts`, none of 8 failed.
- **Cause.** Such a node answers `GET /v1/key` with 200 and no `now`, and the command took the first answer as the cluster's.
- **Fix.** It uses the client's `time()`, which asks the other nodes, as the client does for [`sent_at`](console-late-action.md).
- **Cost.** Up to 2 seconds for each silent node, if the first has no time.
- **Test.** `ExpiringCallsTest.aNodeWithoutTheTimeIsPassedOver`.
