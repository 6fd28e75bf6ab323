# A drill changed what production's archive gave

A drill restores production's archive into a second cluster while production runs. Three things that its operator may then do reached production.
The first two were seen on real nodes, and `SharedArchiveTest` has all three.

| The drill | What came of it | Now |
|---|---|---|
| Ran `backup now -o` on production's URL | Its lone snapshots were the latest folder. A restore gave the drill's data, with no log and no keys, and said nothing | A lone snapshot refuses any place that has an archive, and not only its cluster's own |
| Revoked the keys that it had been given, and ran `backup set` on that URL | The next restore in production, even with `--as`, revoked those keys there | A restore skips the revocations of clusters that began beside a running one, unless its source did too. `--as` applies none |
| Held only `--as` copies, and ran `backup set` there | No name was in both folders, so `--all` asked nothing. It took production's tenants, and the drill's keys for every tenant | `--all` asks for `--cluster` whenever the latest folder began beside another |

Counting only a source's own revocations was the simpler rule. It would bring a leaked key back when one backup is restored twice, so other heirs still count.
Restored copies of the nodes' directories still apply every folder's revocations. That can cost a key, and never revives one.

## An archive that was left

After `backup off` and a revocation, `restore` brought the key back, with only a line in the manual to say so. The folder is marked `closed`, so a restore now
stops before it loads anything, unless it has `--keep-keys`. Restoring without keys was the other choice, but a tenant is never replaced, so that could not be undone.
Suspending keys would stop the other tenants of a running cluster.
