# A revoked key came back from an archive that its cluster had left

**Found by** a model testing the archive. It ran `backup off` while the mount was away, revoked a key, and restored the
archive. The key worked, without `--keep-keys`.

**Cause.** Leaving tried once to mark the folder `closed`, and went on if that failed. Reading showed two more ways. A
restored cluster that backed up elsewhere marked nothing, and a later folder's mark did not count for an earlier one's keys.

**Fix.** `Leaving` refuses to leave a folder that it cannot mark. A lost archive must still be left, so `--abandon` does
that, and the node goes on trying to mark it. A restored cluster that turns to another URL marks the folders whose keys it
has as `succeeded`. A running cluster deletes that mark, since only a drill can have made it. A restore asks for
`--keep-keys` if its own or the latest folder has either mark.

| Rejected | Why |
|---|---|
| Only trying again later | Nodes often lose access to an old archive for good |
| Always asking for `--keep-keys` | Everybody would always give it |
| Letting an heir write `closed` | A drill would mark production's folder for ever |

**Left.** An archive that fails and is abandoned has the same bytes as one that fails just before its cluster is lost, so
no reader can tell them apart. From level 2 the catalog [remembers it](former-archive-seems-purged.md). If the cluster never reaches it again, the operator must mark it, as the
refusal says. `backup set` at the same URL needs `--abandon` only in an empty directory, and a restored cluster never.

**Cost.** Leaving a full or unreachable archive takes a flag.

**Test.** `LeftArchiveTest`.
