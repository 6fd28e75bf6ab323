# A dated deletion passed a later `PUT`, and a dated `PUT` a later deletion

- **Found by** a model testing the fixes to tenants' names.
- **It showed** with a call that was held up on an open connection, and arrived within its 7 seconds. A `PUT` made the deleted tenant again. A deletion ended a tenant that a later `PUT` had confirmed, or its successor.
- **Cause:** only changes of policy were compared by their dates.
- **Fix:** from level 2, the home [that a deletion stops](deleted-tenant-serves-behind-a-cut.md) compares its date with that of the last policy. The catalog keeps a deletion's date for 30 seconds, and an earlier `PUT`
  does not take the name. Calls under 250 ms old are never refused, since clocks differ.
- **A gap,** found by a model testing the fix: a restored successor has no date, so both calls reached it. They are now compared with the name's last deletion, whoever has the name.
- **Cost:** a slow deletion gets 503 if somebody changes the policy meanwhile.
- **Limit:** the home's leader compares before it logs the stop. A `PUT` that is then logged but has not yet run is concurrent, and comes first.
- **Tests:** `LatePolicyTest.norDoesOneThatReachesItsNodeAfterTheDeletion` and the three cases after it.
