# Mirrors got 410 though they had missed nothing

- **Found by** a model testing the rules.
- **It showed** after many small changes in one turn, and (`caught-up-mirror-gets-410`) when a batch that ended in a repeat expired.
- **Cause:** a turn's changes were judged together, and filed under the turn's last position.
- **Fix:** they are judged by position, and filed under that of their last change.
- **Cost:** one more pass over the changes of each batch.
- **Test:** `FeedsTest.smallChangesAreKeptHoweverManyOneTurnMakes`, `aMirrorThatHasEveryChangeOutlastsTheirExpiry`.
