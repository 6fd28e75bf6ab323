# Two pieces of advice about a loss were untrue

- **Found by** models testing restores and power losses.
- **It showed** as a control group without a copy being told to "start empty", which would have meant losing every tenant. It starts from the nodes' directory. And while shards waited for a missing node after a power loss, `accept-loss --yes` asked for `--gone`, which does not end that wait, and warned of revoked keys though nothing had reopened.
- **Cause:** each message was written for one kind of stall and printed for all.
- **Fix:** the control group has its own words. For rebooted disks `accept-loss` gives the way out that loses nothing, with `--yes` too.
- **Cost:** none.
- **Tests:** `ControlWithoutCopyTest` and `UpAndDownTest.rebootedNodesWaitForTheThirdOrForAWordAndOnlyMarkedOnesLeap`.
