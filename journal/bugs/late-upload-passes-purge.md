# An upload can land behind `archive_purged_to`

- **Found by** a review of purges. A model then showed it on real nodes with `--keep 1s` and a store that held one upload back. The object stayed for 13 seconds.
- **It shows** in a test that puts a log object back after its pruning. The field has passed the erasure, and the archive has her values until the next pass.
- **Two histories.** A leader sends an object with her values, gets no answer, and dies. Its successor uploads the same records, and they are pruned in time. In one history the request was dropped. In the other a
  proxy or a file server still holds it. Every node, disk and listing is the same for as long as it is held. The field must rise within `--keep` in the first, and must not rise in the second. So no rule for the field is right.
- **Considered, and not built:** having a purge wait for each node's open uploads, or having a late uploader delete its object. In those histories the uploader is dead, so neither changes them or the test.
- **That does not rule out a fix,** as a second model showed. An upload could be made refusable with no change of format: pruning could abort a multipart upload, or remove the folder of a temporary
  file. [A log under keys that pruning destroys](../archive-limits.md) would do too. None was tried.
- **Test:** `PurgeTest.anUploadThatLandsAfterThePurgeBringsNoValueBack` is expected to fail.

Settled: from level 3 [the pruner aborts such an upload](../fenced-uploads.md), and the test holds a real one back.
