# A link that is stamped anew undoes a retraction

- **Found by** a model reading the manual.
- **It showed** when a sender gave a link the present time on each attempt.
- **Cause:** links are told apart by `ts`.
- **No fix:** a link needs no `id`, and without one a restamped link is a new event in every byte. Keeping the IDs of those that have one would take a record for ever for each event, nine in ten of which store nothing today. No bounded record will do: the retraction may come at any time, and must know of every earlier link of the pair, so *n* links need *n* IDs. Keeping only the newest would pass the test and leave the bug.
- **Test:** `IndistinguishableTest.aLinkThatIsStampedAnewUndoesNoRetraction`, expected to fail.
- **Settled** by [the fourth edition](../fourth-edition-checks.md), whose scenarios replace the tests above. It is a new link's twin (`retractions.txt`). [The manual](../../docs/concepts.md#what-the-rules-cannot-know) states it as a rule.
- **Since the fifth edition** [a tenant knows its latest links by their IDs](../lookalike-events.md). `LookalikeEventsTest` shows it.
