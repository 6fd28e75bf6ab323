# Drafts on S3 that stayed, or stopped the backups

Three faults in [fenced uploads](../fenced-uploads.md), none of them released. They were found by reading `S3Store`. The first two were then shown on three real nodes, with a proxy that
refused single kinds of request in front of SeaweedFS.

| Fault | Evidence | Fix |
|---|---|---|
| A full bucket lets a multipart upload begin, and refuses the small object that names it. No pruner could find that upload, and each retry left another | 11 uploads after 15 seconds of refused `PUT`s, all still there three minutes later | `open` aborts the upload when it cannot write the small object |
| Listing the drafts reads each small object, and reported no progress, so the whole had 60 seconds. A bucket that refuses deletes keeps one for each log object. At 20 ms a read, 3,000 were enough, which four busy shards leave in an hour. Every pass of the pruner then failed, also after the repair, and `status` listed nothing | With 28 drafts and reads of 3 seconds, no draft and no log object went in 160 seconds, with `--keep 1s` | Each read counts as progress |
| A service that honours `If-None-Match` on a `PUT`, but answers 501 to it on a completion, took no more log from the finalize on. The manual of 0.5.1 had promised that it would do | `S3StoreTest` only. No such service was tried | That answer too makes the node use a plain `PUT` |

Each has a test in `S3StoreTest` that failed before the fix.

## Left

- While deletes are refused, every pass reads all the small objects again.
- An upload also stays if its node dies between the two requests, or may not abort it. It is empty.
- Nothing prunes a folder that its cluster has left, and deleting its objects does not end its uploads. One that a dead node left there can hold a log object's identifiers, so the manual now
  asks for a lifecycle rule that aborts them.
