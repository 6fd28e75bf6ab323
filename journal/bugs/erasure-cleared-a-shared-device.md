# Erasing one user of a tablet merged two others

**Found** by a model testing erasure. Ann, Bob and Cy shared a tablet, and Ann was erased. Bob logged in again, a guest gave
her email, and the tablet introduced the two.

**Cause.** The tablet went with Ann's profile, and came back with a blank history.

**Fix.** In the fifth edition a weak identifier that has a floor is contested by its first login, email or phone, and
introduces nobody. Keeping the history in the floor would keep more of an erased person, and would not cover the floors
that exist already.

**Cost.** Somebody who returns on her old browser needs a link that names her login and email together. An identifier that
expires still starts afresh, since expiry exists to keep nothing of it.

**Test.** `UnknownHistoryTest.erasingOnePersonNeverJoinsTwoOthersOnSharedDevices`, and a scenario in `erasure.txt`.
