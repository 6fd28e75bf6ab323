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
- **Rejected.** Only naming Jitsu in `SegmentSdk` misses forks and relays that drop `context.library`. Remembering each group's traits needs state, and fails when a `track` overtakes its `group` or that call has `$doNotSend`. Going by the tenant's edition, as other changes of parsing do, would link the office on a node that has yet to read the tenant's policy.
- **Cost.** In such an event her own address has the same bytes as the office's, so it links only through `identify`.
- **A second fault,** found by a model with the real `@jitsu/js` 1.11.0. A `group` call whose ID is absent, null or empty leaves no `groupId` on later events, and `group(null)` after a proper call drops the ID but keeps the traits. Five of six ways to call it still joined colleagues, by every way in. So the SDK's name now counts as a `groupId` does. In CSV the mark is the column `context_library_env`, a field that this SDK sends.
- **Limit.** `group(undefined, {email})` and `identify(id, {email})`, each with `$doNotSend` and followed by a `track`, send the same fields. Neither address links now. A relay that drops `context.library` makes that event equal to one from Segment's SDK with her own address, and it links.
- **Tests.** `CompanyContactsTest`, `MisleadingFilesTest.traitsBesideAGroupsIdMayBeTheCompanys`, `SameVerdictTest.eventsThatMergeNobodyPass`.
