# No rebuild began while the control group kept changing its leader

- **Found by** a model testing moves under faults.
- **How it showed.** With a new control leader every 30 seconds, a dead node kept its replicas for ever.
- **Cause.** Each term timed a node's silence afresh.
- **Fix.** A member remembers since when a node was down in its earlier terms (`Outages`). That counts once the node has been silent for 10 seconds of the new term, unless the member has since heard it, or has not led for three times `--rebuild-after`.
- **Rejected:** logging outages, which needs a new entry and a clock that all members share.
- **Cost.** A node that is down twice within a few minutes, and up only while others lead, may be rebuilt early. Terms of under 10 seconds still count for nothing.
- **Test.** `MovesUnderFaultsTest.andEndsMeanwhile`.
