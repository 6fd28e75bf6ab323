# Uploads that a pruner can abort

## The problem

An upload that a proxy or a file server holds back could [land after `archive_purged_to` had passed its values](bugs/late-upload-passes-purge.md). On three real nodes of 0.5.1 with
`--keep 1s`, a request that was held for 56 seconds put an erased identifier back for 13 seconds. No rule for the field can tell a lost request from a late one, so the late one must fail.

## The design

From level 3, every object with identifiers goes up behind a `Fence`: log objects, thinned ones, and the parts of snapshots that are not lone.

1. The writer opens a *draft*, which has no content.
2. It confirms that no pruner can have passed its values yet.
3. It publishes the draft, which fails if that has been aborted.

A pass of the pruner begins with the drafts (`OpenUploads`), and only then lists objects. It aborts those of expired log objects and of snapshots that it is not taking. The others count
by their dates, as objects do. One that cannot be aborted holds every tenant's `archive_purged_to` back, and pruning goes on.

| Writer | Its confirmation |
|---|---|
| A shard's leader | It still leads, and its replica has purged none of the records. A purge waits for that replica, so no message is needed. After 20 seconds without an upload it asks a quorum, as before |
| A snapshot's part | The present control leader says that it is taking this snapshot |
| The pruner, when it thins | It still leads the control group |

| Store | A draft | Why an abort holds |
|---|---|---|
| Directory | An empty file in the cluster's folder, which is then filled and linked | A deleted file cannot be linked |
| S3 | A multipart upload of one part, and a small object under `drafts/` with its ID | The service refuses the part and the completion |

## The cost on S3

| Requests for each log object or part | Level 2 | Level 3 |
|---|---|---|
| `GET` of the claim | 1 | 1 |
| `PUT` or `POST` | 1 | 4 |
| `DELETE` | 0 | 1 |

A shard that is never idle writes an object every 5 seconds, or 17,280 a day. At an assumed $0.005 for 1,000 writes, and with free deletes, that is $10.40 a month instead of $2.60. An idle
shard writes none. The requests go one after another, so an object takes four more round trips, which count against the 15 seconds that a lost cluster may lack. A small tenant's snapshot has
two parts, so it takes eight more requests and two calls to the control leader. A pass of the pruner has one more listing. A directory has no more syncs than before.

## Options that lost

| Option | Why not |
|---|---|
| `ListMultipartUploads` instead of the small object | One write and one delete fewer, or $7.80. But it needs a right that no existing policy was told to give, and a service that does not list by prefix would fence nothing, in silence |
| An empty object, replaced by a `PUT` with `If-Match` | Two writes. But readers would meet the empty object, and a service that ignores the header would fence nothing, in silence |
| Abort every draft in each pass | It needs no dates, but a slow upload might never finish |
| Ask a quorum before each log object | The last node of a dying cluster must still save its records |
| Trust the expiry of a request's signature | It is judged by a clock, when the request arrives, and directories have none |

These were reasoned through, and not built.

## A wrong guess

A part first confirmed only that somebody was still asking for it. The test that holds back the opening of a draft failed: a deposed control leader goes on asking, and its successor knows
nothing of that snapshot.

## Left

- A service that answers 501 or 405 to a multipart upload gets a plain `PUT`, as 0.5.1 promised, and is not fenced. Nor is a request that was sent before level 3.
- A node that dies before it has written the small object leaves an empty multipart upload.
- The stores were tested on a local directory and on SeaweedFS. AWS itself and NFS were not tried.

## Tests

`PurgeTest.anUploadThatLandsAfterThePurgeBringsNoValueBack` has the simulated store hold a node's own call back, at either step, with its writer dead, deposed or still leading.
`ObjectStoresTest.aRequestThatIsHeldBackUntilItsDraftIsAbortedStoresNothing` holds the part or the completion in a proxy in front of SeaweedFS. Thinning's fence has no test of its own.
