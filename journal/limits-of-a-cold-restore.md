# What a cold restore cannot know

Each row has two histories that leave the restored nodes with the same disks, clocks and messages, and that need
different results. There is no archive in either. These are arguments: no fix was built, and no second reader has tried
to refute them.

| Limit | One history | The other | Test that is expected to fail |
|---|---|---|---|
| An erased person comes back | Nothing happens after the backup | A person is erased after it | `OpenRecoveryIssuesTest` |
| Positions come again | The backup is restored at a time | It was restored at that time before, and the clocks were then set back to it | `OpenRecoveryIssuesTest` |
| Later nodes are left out | No node joined after the backup | Some joined and took a tenant, and start later than any wait | `GrownClusterLossTest` |

The operator knows which it was, and says so by resending erasures, with `--after`, or by holding a seed back. A restore
could demand such a word every time. It does not, so these stay open.

Two more limits could be narrowed, at a cost.

- If some disks go back to before a recovered tenant was whole on them, while the current ones have freed the old
  records, no disk has the tenant (`RestoredRecoveryTest`). Only keeping the old records for as long as any backup would
  help. A move has the same limit.
- A fork goes unseen after 64 later elections (`OldForkTest`). Seeing all would let the catalog grow with each election.
