# The promises of 0.3.0, compared with 0.4.0's

A model listed what the documents of 0.3.0 promised, and gave each promise an ID. Another, which wrote none of the fixes, compared that list with the documents
of 0.4.0. These promises are now narrower. Those that keep their wording and are still broken are the [known issues](../docs/known-issues.md).

## Nobody has shown that these cannot be kept

| ID | 0.3.0 promised | Now | Why |
|---|---|---|---|
| D5 | Writes resume within 2 seconds of a leader's failure | Short of overload | 4.6 seconds were [measured](failover-under-load.md#every-run). No fix was tried |
| X24 | No request waits for an election in a rolling restart | None waits for a failure to be noticed | Handovers [took 0.8 seconds](rolling-restart.md#every-run). No fix was tried |
| H19, Z12 | Under overload from all tenants the cluster saves about its best rate, and storms spare the neighbours | It saves less, and some storms miss that goal | [Measured](storms.md#known-limits), and left as a matter of speed |
| X23 | A node stops within 11 seconds | 35, if it serves an export | [Exports broke](bugs/export-fails-in-rolling-restart.md). One that can be resumed was not built |
| H22 | A tenant has 16 parts of exports on a node | 8 exports, which is fewer on one shard | [A wide tenant could not be exported](bugs/export-wide.md). The number is a choice |
| X17 | A tenant is set aside within 5 seconds | 25, if its shard is gone | [The shard may yet be listed again](bugs/control-loss-strands-tenant-slices.md). 0.3.0 never noticed |
| J12 | `retryFor` bounds the whole call | A change in doubt is waited out for 8 seconds or more, and a page that keeps coming may finish | [A failed call could undo a later one](bugs/console-late-action.md). The next call could have waited instead |
| O5 | Pipelined requests are saved in their order | Behind a 429 or a short `timeout`, only once the node has seen the connection pipeline | [The complete fix](bugs/pipelined-write-passes-503.md) worked, but cost the neighbours half their rate |
| I4 | Importing a file again changes nothing | It can link a phone beside a mobile | [It takes a new kind of event](bugs/import-again-links-office-number.md) |
| I1, I5, I7 | Every file is streamed, and well-known columns are read | Some files are read twice or copied. Some columns, phones and options are left out or refused | [They merged strangers](bugs/import-believes-its-columns.md), or [did nothing](bugs/time-zone-ignored-for-json.md) |
| G16 | After a split, held pairs that could link are retried | Not those in doubt or `blocked`, nor at an end that a rejoin could claim or that cannot be searched | Repair merged [a gift's recipient](bugs/gift-merged-by-repair.md), and [gave a phone away](bugs/repair-after-plain-unblock.md). An exact search was rejected for its pause |
| G10, G18 | `shared` needs two logins or two emails, and a rejoin brings back what the block cut | Waits and reservations hold pairs too, [even a bystander's](bugs/bystander-stays-reserved.md) | [A block handed people to strangers](bugs/block-hands-person-to-stranger.md). Attempts at [some of these splits](bugs/rejoin-leaves-split.md) failed |
| G13 | `phone_region` is fixed by the first identifier | Also by a block or a retraction | [A change moved a block](bugs/region-change-renames.md) |
| X13 | One volume snapshot may be restored at any time | Not one from before two nodes were moved at once, if they had only been killed | [A node saves its peers only at a stop](bugs/snapshot-from-before-move-shunned.md), to spare two syncs |
| X13 | A backup restores with no further command, each shard from its newest copy | The operator must stop and empty newer nodes if all of the backup's have been decommissioned, or if their control leader cannot reach the restored ones | Both sides serve. For [the first case](bugs/restore-onto-retired-nodes.md) two attempts failed, and a third was not tried. For [the second](bugs/restore-beside-running-cluster.md) none was |
| X29, X30 | Replicas are parted when another zone has room, and a tenant has at least `partitions` shards | Room ends at 60% and 70% of a node. Giant profiles stay at the home | [Moves overfilled nodes](bugs/added-nodes-give-no-room.md), and [giants are not shared out](bugs/heap-filling-tenant-not-spread.md) |
| H16, H21 | A tenant may use as much room as it leaves free, and links are refused at 89% | Weaker keys get less, and giants must leave room for their block | [A write key kept out its revocation](bugs/write-key-blocks-its-revocation.md), and [a block passed `--memory`](bugs/block-passes-memory.md) |
| D9 | A copied directory is told from the original | Without birth times, a `chown` also looks like a copy | [Copies went unnoticed there](bugs/copy-unnoticed-without-birth-time.md) |

## These conflict with another promise, or cannot be kept

Each rests on an argument, not on a proof.

| ID | 0.3.0 promised | Now | Why |
|---|---|---|---|
| D7, X13 | Three rebooted nodes, or a restored backup, serve with no command | They wait for every listed node, or for an operator | A missing node may hold newer writes, after [a power loss](bugs/leftover-replicas.md) or [a restore](bugs/successor-down-during-restore.md) |
| X13 | One volume snapshot may be restored at any time | Not under `--trust-disk` | That option says that it will not be |
| G19 | A shared tablet or a placeholder merges no strangers | None who sign in | [A guest's events are the customer's own](bugs/strangers-under-default-policy.md) |
| G21 | Everyone is whole after a kiosk's block | But for unconfirmed emails | [A gift looks the same](bugs/k17-storms-under-default-policy.md) |
| G3, G4 | A `release` acts whatever the mark, and an `unblock` lifts the block | Not if they are older than the retraction or the block | Late ones undid [an unlink](bugs/old-release-undoes-unlink.md) and [a block](bugs/older-unblock.md) |
| G11 | A link on a later day confirms an email | Not with an unsure time, or at a till | [Tills merged strangers](bugs/till-merges-strangers.md) |
| S5 | One bad event does not fail its batch | The others are saved, but the answer is 400 | [SDKs read only the status](bugs/partly-refused-sdk-batch.md), and nothing may be dropped in silence |
| S6, S9 | `anonymousId` and `properties.email` are read | Not a made-up ID, nor an address beside the sender's own. Old events in upgraded tenants name less | They [filled profiles](bugs/rudder-go-cookies.md), [joined friends](bugs/invitation-first.md) and [undid unlinks](bugs/segment-redelivery-after-upgrade.md) |
| I6 | Segment's exports need no option | One table does | [Screens look like identifies](bugs/segment-table-merges-friend.md) |
| K9 | A refused record is copied whole | It is cut if the topic would not take it | [It stopped the source](bugs/k44-large-refused-record.md) |
| P7 | A failed export ends with an error line | Not if the node dies, so pass `end=true` | [A proxy can hide the break](bugs/export-cut-passes-for-whole.md) |

A5, that a write key cannot retract anything, had been reworded too. The product keeps it, since a block only holds pairs, so it has its old words again.
