# An export broke when another node was stopped

- **Found by** a model following earlier testers' leads.
- **It showed** when the shard's leader got SIGTERM.
- **Cause:** the export's parts are in that node's memory, and a stop waited only for its own connections.
- **Fix:** it waits up to 25 s for those parts too. A longer export is still cut off, with an error line: no other replica has its old profiles.
- **Second fix:** a node that only passed an export on still cut it off after 8 s. It now waits the 25 s too (`FeedsTest.aNodeThatOnlyPassesAnExportOnWouldBreakItByStopping`).
- **Not tried:** keeping them on a second replica, which would double their memory. It would not get an export through a rolling restart either, since that stops the node with the
  client's connection too. Only an export that can be resumed would. The failure is explicit, and loses nothing.
- **Test:** `FeedsTest.aSlowExportKeepsItsPlaceAndOneOfADeadNodeDoesNot`, and `anExportOutlastsTheNodeThatItBeganOn`, which is expected to fail.
