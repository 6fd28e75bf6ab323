# A Java session saw an erased profile again

- **Found by** a model testing the clients.
- **It showed** after a 410 `profile_ended`. The next read, from a follower that was behind, gave the profile with its email.
- **Cause:** the client dropped an error's `as_of`, so the session's position did not rise.
- **Fix:** it observes that position too. It costs nothing.
- **Test:** `UnhelpfulAnswersTest.aReadThatFindsNothingRaisesThePosition`.
