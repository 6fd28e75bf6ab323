# A salvage lost the pairs' reservations, and a stranger took the place (partly open)

- **Found by** a model reading [the fix that added them](bug-rejoin-leaves-room-for-stranger.md).
- **How it showed.** Ann first signs in while her email is blocked, and the tenant is salvaged. After the rejoin, Bob signs in on her tablet and gets her email: 60 of 60 times.
- **Cause.** Holds were made again under a limit on size, and only a pair that a wait holds reserves its ends.
- **Fix.** Such pairs are sent first, under the tenant's weak types, while the blocks that were lifted are made again too. One is sent only if a wait is sure to hold it. The holds of the log's end get the same try.
- **First attempt:** it left out pairs whose login's profile was lost, about one in six. Their ends are now made beforehand.
- **Cost.** Two more passes over the pairs.
- **Open:** if the pair's record is lost and its block is lifted, the log does not say that it reserved, and no wait is left to show it. Nor does a pair reserve if the block, made again, leaves nobody waiting.
- **Tests.** `SalvagedOutcomesTest.aFirstSignInDuringABlockKeepsHerPlace`. `alsoIfBothItAndTheRejoinWereLost` is expected to fail.
