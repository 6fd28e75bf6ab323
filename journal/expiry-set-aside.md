# Expiry is built, and kept out of the product for now

Expiry was finished too late for anybody but its authors to try it on real nodes. It destroys data, so it was not merged. It is in the history, as the commits `c7c49cef..7d2aca6d`,
with its manual (`docs/forgetting.md`) and its decisions (`journal/expiry.md`, `journal/sweeps.md`). The commit that joins them to main takes none of their changes, so bring them in with
`git cherry-pick c7c49cef..7d2aca6d`, and not with a merge.

| Open before it lands | |
|---|---|
| Since then, a split reserves its pieces' IDs in a fixed order ([why](bugs/pieces-swap-ids.md)) | A removal's split must do the same |
| `mark-restored`, `accept-loss` and `recover --discard` apply no archived horizons | Expired identifiers can come back |
| `simulate --expiry` fails seed 11, with a retry that was not due in a restored copy | The restore or the checker is wrong |
| Its cost to tenants that do not use it | Measured only on a busy machine |
| The whole suite | It has not run on the last commit |

Settled: expiry came in with [erasure](erasure.md), which closed these.
