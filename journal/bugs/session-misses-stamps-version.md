# A session went back behind a stamp

- **Found by** a model testing the clients.
- **It showed** behind a balancer. A stamp had a version above its link's position, and the client's next lookup, at a follower that was cut off, gave an older one.
- **Cause:** both clients noted only a result's position. A stamp is newer if it was looked up afterwards, or came with a resend.
- **Fix:** they note the version too. From level 4 a node's own answer never has a version above the position.
- **Tests:** `WriterProfilesTest.aSessionHasSeenTheVersionOfAStampThatIsNewerThanItsLink`, and its twin in Python's `test_sender.py`.
