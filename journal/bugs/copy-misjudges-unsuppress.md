# A restored copy answers an `unsuppress` otherwise than the model

- **Found by** the simulator, in seeds 9100070 and 9100172 at 852aa4dd, and 9100110 at 729f74fd.
- **It showed** as one violation of "a redelivery changes nothing" in a copy. In the one seed that was read, the event was answered `stale`.
- **Cause:** not known. The fifth edition dates suppressions, and either the copy or the model may get that time wrong after a restore.
- **Open:** no fix was tried, and there is no test yet.
