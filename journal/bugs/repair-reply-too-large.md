# One large reply stopped a spread tenant's repair

- **Found by** a model following other testers' leads.
- **It showed** when a block left 256 pieces with 510 long held pairs each. The next kiosk was never blocked.
- **Cause:** a piece's list was bounded by count, so a step's reply could pass the 64 MiB of a message, and the same step was tried for ever.
- **Fix:** a piece lists at most 64 KiB, and is otherwise left to a sweep, which goes in pages.
- **Rejected:** a limit for the whole reply. The pieces are not answered in their order, so the first might never fit.
- **Test:** `RepairTest.piecesWithLongHeldPairsMakeNoReplyTooLargeToSend`.
