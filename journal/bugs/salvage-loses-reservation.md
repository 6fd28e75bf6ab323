# A salvage lost the pairs' reservations, and a stranger took the place

- **Found by** a model reading [the fix that added them](rejoin-leaves-room-for-stranger.md).
- **How it showed.** Ann first signs in while her email is blocked, and the tenant is salvaged. After the rejoin, Bob signs in on her tablet and gets her email: 60 of 60 times.
- **Cause.** Holds were made again under a limit on size, and only a pair that a wait holds reserves its ends.
- **First fix.** Such pairs were sent first, under the tenant's weak types, while their waits were made again. That could not work if the pair's record was lost and its block lifted, or if the remade block left nobody waiting.
- **Second fix,** by [stating holds and blocks](salvage-remakes-block.md). A reservation comes from the pair's record, from the log's outcome, or from either end's list.
- **Tests.** `SalvagedOutcomesTest.aFirstSignInDuringABlockKeepsHerPlace` and `alsoIfBothItAndTheRejoinWereLost`.
