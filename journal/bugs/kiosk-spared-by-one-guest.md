# One confirmed guest kept a kiosk from being blocked

- **Found by** a model testing the core, and one testing this fix.
- **It showed** with 60 guests' emails on a device, of which the first was confirmed. Every later visitor's cookie joined her.
- **Cause:** any identifier with one confirmed partner was spared.
- **Fix:** a browser, phone or card is spared only in a login's profile, and only if her login, email or phone has met about as many.
- **Cost:** none measured.
- **Tests:** `hubs.txt`.
- **The first fix caused two bugs.** It spared whatever a spared login had, by a difference of counts that stop at 31, so an inviter's kiosk was spared for ever. And it asked only the login, so invitations that named her email got her browser blocked. The counts now only take a sparing away.
