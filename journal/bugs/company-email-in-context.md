# A company's email joined colleagues

- **Found by** a model trying public bug reports.
- **How it showed.** After a `group` call from Jitsu's SDK, the office's email joined the first colleague's login, and so did the browser of each colleague who was not logged in. Nothing was reported.
- **Cause.** `context.traits` was always read as the sender's. Only `traits` looked at `groupId`.

| Source that was read | Where a group's traits go |
|---|---|
| Jitsu's `libs/jitsu-js` | `traits` of the `group`. Then under the user's own in `context.traits` of every call but `identify` and `group`, beside `groupId` |
| Segment's `analytics-next`; RudderStack's SDKs for browsers, Node, Python, Ruby and Java | Only `traits` of the `group`. RudderStack's browser SDK has the user's own in that call's `context.traits` |

- **Fix.** From level 3, the context's email and phone are `not_read` in an event that has a `groupId`, unless it is an `identify` or a `group`. That holds for a batch's context too. In a `group` they are left out if they repeat its traits, and so is `properties.email`. An address that is left out still marks `properties.email` as a friend's, or the fix would have linked invitations.
- **Files.** Nodes parse JSON from `import` and Kafka, so those follow. The checks of `import` leave the same values out, or they would take the office's email for a sign of another system's logins. In CSV, `import` asks about `context_traits_email` and the like beside `group_id`.
- **Rejected.** Naming Jitsu in `SegmentSdk` misses forks and relays that drop `context.library`. Remembering each group's traits needs state, and fails when a `track` overtakes its `group` or that call has `$doNotSend`. Going by the tenant's edition, as other changes of parsing do, would link the office on a node that has yet to read the tenant's policy.
- **Cost.** In such an event her own address has the same bytes as the office's, so it links only through `identify`.
- **Limit.** A `group` call without an ID leaves no mark on Jitsu's later events. They equal those of a person who has that address.
- **Tests.** `CompanyContactsTest`, `MisleadingFilesTest.traitsBesideAGroupsIdMayBeTheCompanys`, `SameVerdictTest.eventsThatMergeNobodyPass`.
