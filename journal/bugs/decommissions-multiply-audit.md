# Decommissions multiplied the audit until its entries were deleted

- **Found by** a model testing the operator's tools.
- **It showed** in a rollout of new machines. 7 MB grew like Fibonacci numbers, ten replacements filled the share of changes, and all 30 erasures of the day before were gone.
- **Cause:** a leaving node appended each whole file to two nodes, whatever they had.
- **Fix:** the handover is now a pass of repair that wants two copies on nodes that stay. Its own way of copying is deleted.
- **Tests:** `AuditTest.aLeavingNodeHandsOnOnlyWhatLacksACopy`.
