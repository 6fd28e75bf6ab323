# Review of 0.6.0: moving in, typed lookups and the audit

Three real nodes at level 3, with whole and spread tenants, from the manual. The build was c5d87b41, and 9a9083dd for the cold
restore and for trying the fixes again. Verdicts are model-labelled.

## What broke

| Fault | Now |
|---|---|
| [A nested field's name shifted a Parquet file's columns](bugs/parquet-namesakes-shift-columns.md), so that cookies were saved as logins | Fixed |
| [A group of two logins was linked as one person](bugs/refused-login-hides-several-people.md) if one login's row was refused | Fixed |
| [`pick` gave a kiosk's profile to a new email](bugs/pick-takes-a-kiosk-for-its-visitor.md) | Fixed |
| "cannot read … as Parquet" gave no reason, and a check's message showed the internal name `idgraph_group_id` | Fixed, without a test |

## What held

- **Typed keys.** 8,252 answers to keys for `device` had no other member. They covered 29 spellings of the query, bodies with
  repeated fields, both batched calls, `pick`, pipelines that alternated with the admin's key, and every path of the OpenAPI
  document. So it was through the command, and through both clients with threads that asked for different types at once. The
  types survived a kill of all nodes and a restore into a new cluster.
- **Aliases.** Twelve random logs of about 1,800 events gave the same groups whole and spread, and a redelivery changed no profile.
  Groups of two or more other identifiers were those of a tenant without aliases. Repair was off. The comparison first took in lone
  identifiers too, and differed only in those, presumably because the tenant without aliases got no `release` that names one.
  Erasure, expiry, `revert` and both kinds of restore did what the manual says, in one story each.
- **Parquet.** pyarrow (delta and split encodings, Spark's flavour, decimals, empty row groups), DuckDB, Polars and fastparquet gave
  exactly the expected 3,000 profiles. A float column, Brotli, a bad checksum and a cut file sent nothing. With `--group-by`, so did
  two brands, rounded groups, and countries or addresses as types.
- **The audit.** All 4,145 entries survived two purges, a tenant's deletion and the kills. No entry or file had a planted identifier
  or event ID, also from bad paths and bodies. Under a kill of one node and then of all three, each of 2,917 acknowledged unlinks had
  one entry, `ok`. A new cluster's audit starts empty, as the manual says.

## Where the manual misled, now mended

- `--actor` takes only printable ASCII, and refuses the command otherwise.
- A restore with `--as` is audited under its source's name.
- An old ID whose anchor is a cookie expires with it, even after she has signed in.
- A catch-all group without logins, such as `UNMATCHED`, passes every check, and so does `--group-by` of a country column. Each
  cookie is linked to the lowest email, until repair blocks that as a hub. A group with eight emails stayed so. No check was added.
- Raw bytes as IDs are refused row by row. The message still suggests `--encoding`, which does nothing for Parquet.

## The changed tests

- **As strict:** `WarehouseFilesTest`, `ScenarioTest`, `EpochTest`, `RemovalEpochTest`, `TenantPlan` and the manual's pattern for
  progress lines. `StrainedClusterTest` and `soDoesOneBesideAPairThatWasOnlyRepeated` are stricter. The stories that now free claims keep
  their assertions, and the default has its own. The deleted `wrongClocksLongAfterTheRangeDoNotMatter` demanded the bug.
- **Looser, with reason:** connectors may use `wire`. `ModelComparison` skips aliases' seen times, so nothing there checks the order
  of aliases under a `limit`.
- **New tests that were narrowed after they failed:** `noLoginGainsSuchAnEmailThoughTheRangeHadRightPairs` excuses pairs that were together
  before the revert, which is sound, since the revert did not join them. `AliasesTest` redelivers only unconfirmed links, and
  the failure that led to that was never reproduced. Here, redelivered confirmed links changed no profile, but there was no revert
  among them, and holds were not compared. That stays open.

The changes that only follow a signature were not read.

## Not tried

Level 2 beside 0.5.1, files from a real Spark or warehouse, a full temporary directory, the audit's size limit, and a decommission.
