# RudderStack's Go SDK got a user's login blocked

- **Found by** a model testing intake, with the real SDK.
- **It showed** after 1,001 calls for one user: the login was blocked as a hub, and the profile fell apart.
- **Cause:** the SDK makes up an `anonymousId` for each track, page, screen and group call that gives none, and each became a cookie.
- **Fix:** beside a `userId`, a UUID in such a call from that SDK is left out. Exempting logins from blocking was rejected, since a login that many share must still be blocked.
- **Cost:** a browser's real ID in such a call looks the same, and links only through an `identify` or `alias`.
- **A lead that did not hold:** that the SDK makes up IDs for `identify` too. In its source (28a9ede), and throughout its history, `makeAnonymousId` is never called for `identify`.
- **Test:** `SegmentFormatTest.leavesOutAnAnonymousIdThatTheSdkMayHaveMadeUp`.
