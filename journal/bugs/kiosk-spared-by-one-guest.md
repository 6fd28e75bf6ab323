# One confirmed guest kept a kiosk from being blocked (partly open)

- **Found by** a model testing the core, and two testing the fixes.
- **It showed** with 60 guests' emails on a device, of which the first was confirmed. Every later visitor's cookie joined her.
- **Cause:** any identifier with one confirmed partner was spared.
- **Fix:** a browser, phone or card is spared only in a login's profile.
- **Cost:** a guest who invites 20 friends loses that browser to a block.
- **Tests:** `hubs.txt`.
- **Still open** if the one who confirmed was signed in (`HubRateTest.aKioskAtWhichOneCustomerConfirmedHerEmailIsAHub`). An attempt compared the
  device's count of emails with her login's, since invitations name both. The counts stop at 31 and need not be of the same partners, so an
  inviter's kiosk still passed, and it was taken out. An exact fix would count the device's pairs that are not in doubt.
