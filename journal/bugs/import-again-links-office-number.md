# A second import links an office's number that the first left out

- **Found by** a model testing the clients. Release 0.3.0 does not have it, since it always linked such numbers.
- **How it showed.** Ann's row was held, so the phone beside her mobile was ignored. Repair then gave her her email, and a second import of the file linked that phone, which merged two profiles.
  The result is what the file says, but importing again is promised to change nothing.
- **Cause.** The number is sent only if the rest of its row [kept its email](import-believes-its-columns.md), so a file's events depend on the tenant's state.
- **No fix** is possible in the importer. A run that is interrupted between the row and its number leaves the same events in the tenant, and there the second run must send the number.
  Always sending it gives it to whoever has the email, which is the wrong merge that the wait prevents. Never sending it loses many people's only phone. It would take a new kind of event, whose pair waits for another.
- **Failed attempt.** The importer recorded that it had left a number out, by an `unlink` of the number and the email at the row's time. The second import then added the number as a profile of its own, so the test still failed.
  Worse, the `unlink` cut a true pair: where Bob's row had the same email and number as Ann's held one, he lost his phone. A write key could not send it either. It was undone.
- **Test.** `ImportAgainTest` is expected to fail. It waits for the repair: without that, the second import came first and hid the bug in 24 of 40 runs on a warm cluster.
- **Settled in 0.5.0.** The importer [asks about such a column](../misleading-inputs.md) and sends each row as one event, so nothing waits on a result. `ImportAgainTest` passes.
