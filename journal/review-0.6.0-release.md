# Review of release 0.6.0, as a user

A reader who wrote none of the release ran it on three real nodes of one machine. The nodes were built from `a3da9f253` or shortly after, and the archive from `12b42b047`.

## 0.5.1's programs

About 90 commands of 0.5.1's command line ran against four clusters, and their outputs were compared. They cover its tutorial, its recipes with `curl` in place of the SQLite job, and the operator's commands.

| Cluster | Commands | Python client's tests | `check` | `bench` |
|---|---|---|---|---|
| 0.5.1, as the baseline | Ran | | | |
| Upgraded node by node, at level 2 | Only differences that the changelog has | 67 passed, 1 expected failure (on a cluster that was stopped for its upgrade) | Passed | |
| The same, finalized | As on the new cluster | The same | **Failed** | Field traffic through the Java client ran |
| New, at level 3 | Only differences that the changelog has | The same | | Field traffic was right. The exact check of steady traffic **failed** |

The two failures come from the old model of the matching rules. 0.6.0's `check` passed with the same seed, and so did its `bench` with the same options, both on the new cluster. The changelog did not mention
this, and now does. It also says now that restoring a deleted tenant's lone snapshot needs the new command, since the old one lacks `--accept-lost-erasures`.

The old command prints the new reasons `alias_taken` and `aliases_alone`. Its `revert` of a range with two confirmations retracted the pair that had been held, and left the one that was linked before.

Not run: the old Kafka source and sink, `credentials`, `rotate`, `mark-restored`, `tenant recover`, a real `decommission` or `vouch`, and TLS.

## Catch-all names

`CatchAllNames` judged 37 kinds of true IDs, in tables of 10 to 200,000 names, with 20 tables for each size up to 1,000. Counters, UUIDs, hashes, Segment's IDs and emails passed when a table had only that kind.
Mixtures did not:

| True IDs, in 20 tables of 1,000 | Refused before | After the [fix](bugs/catch-all-group-linked.md), with other random IDs |
|---|---|---|
| 5 UUIDs among counters | 100 of 100 | 1 |
| 30 IDs in base 62 among counters | 600 of 600 | 2 |
| 15 such IDs among UUIDs | 300 of 300 | 0 |
| 40 emails among UUIDs | 563 of about 800 | 0 |
| 3% with another country's prefix, such as `DE-89` | 581 of about 600 | 0 |
| 0.5% from another login provider, such as `windowslive\|906e…` | 82 of about 100 | 1 |

The message advised a prefix, which could not help these. Its new advice was tried: the user name `alice` was refused among 1,000 numbers, and arrived from a file of its own.

- **Still refused,** each with that message: up to ten IDs such as `guest_UUID`, a few user names among numbers, and a counter in base 36 when it reaches `all` or `bot`.
- **Still believed:** a word behind a prefix (`CUST-UNKNOWN`, `2026_unmatched`) or in another language, if the table is small or its IDs use the same letters. So are `CUST-0`, `999999` and the UUID that ends in a lone 1.
  Such a group is linked only if it is within all limits.
- **Newly believed,** as the price of the fix: a catch-all that looks like an email or like `NA-0`, and that only its rare characters gave away.

A dry run of a million rows with counters and five UUIDs refused all four catch-alls, and no true group. With Segment's IDs, 250,000 true groups arrived whole, and one of the four catch-alls with them.

The client's CPU seconds for a dry run of those rows, in alternating runs on a busy machine, were 23.9, 19.6 and 17.1 with `CatchAllNames` from before `066c17938`. With the newest they were 19.9, 16.9 and 18.5.
That shows no difference.

## The release

`./idgraph demo` passed in a fresh clone, and in its archive unpacked outside any checkout. The command, the jars and both clients say 0.6.0. The manual's Java example ran on Java 17, with the client from the
archive's `maven` folder. Its Python example ran too. PyPI was out of reach, so `pip` took the build tool and `msgspec` from an existing environment.

## The shorter manual

The whole diff from `a0420e38` was read. Most of what it dropped is in `--help`, the OpenAPI document or a `package-info.java`. These were corrected:

| Page | Fault |
|---|---|
| Backups | It said that deleting a restored tenant ends the original "in the archive". On real nodes only the cluster that deleted it was refused, and the source still restored it |
| Integrations | No page still said that `import` and the Kafka source read Segment's format |
| Integrations | A group named `0` or `null` is not listed as `left_out`, but only as refused rows |
| API | It had lost both ways in which `revert` differs for what came before the finalize |
| Operations | It no longer said that the audit and the new rules begin only at the finalize |
| Contributing | It demanded a method in both clients for each call, which the Python client does not have |
