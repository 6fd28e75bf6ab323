# A gift took a blocked login's email and phone

- **Found by** a model testing the known bugs.
- **It showed** when Bob sent one gift to the email of Ada, whose login was blocked. He got her whole piece, and the unblock did not return it. It was listed as something that the rules cannot know.
- **Cause:** a block freed what it cut.
- **Fix:** a cut pair keeps its person's claim on both ends, and `Places` holds anybody else's unconfirmed pair. For a block from before the finalize, the match of the email or phone stands in.
- **Cost:** the visitor whose email or phone a placeholder had must confirm it. [The seventh edition](../seventh-edition.md) has the figures. The scenario that gave a blocked login's phone away now demands the opposite, and `BlockedTownTest` allows 28 splits at a large placeholder in place of 26, which the sixth edition is still held to.
- **Tests:** `FirstClaimPropertiesTest`, `first-claims.txt` and `SeventhEditionUpgradeTest`.
- **It caused a bug,** which a model testing it found. After `L1 E1 P1`, a block of P1 and an unlink of L1 and E1, the cut pair of E1 and P1 still kept the email for L1. Now a partner that the login has named answers for itself.
- **And another:** an `unlink` of the blocked login and its phone split nothing, so repair did not try the next claim, also after a revert. It does now.
- **Left:** a cut pair of a card and an email keeps the email from others though its login has been erased, since an erasure reads only the login's own pairs. An `unlink` or a confirmation ends that.
