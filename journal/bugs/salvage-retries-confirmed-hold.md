# After a salvage, a held link that was confirmed was tried again

- **Found by** a model testing the salvage on real nodes.
- **How it showed.** Recent events were sent again, as the manual asks, and confirmed links that had been held joined strangers.
- **Cause.** Holds were made again as plain links. So the redelivery passed for a first confirmation, which tries a pair whatever its time.
- **Fix.** A hold is made with a confirmed link if its record or its event was confirmed, or if a block had cut it.
- **Test.** `SalvagedOutcomesTest.aConfirmedLinkThatWasHeldOrCutIsNotTriedWhenItComesAgain`.
