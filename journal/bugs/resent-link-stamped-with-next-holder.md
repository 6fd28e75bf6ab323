# A resent link was stamped with her phone's next holder

- **Found by** a model reviewing 0.6.0's last changes, and by a model testing the clients.
- **It showed** with `profiles=true`. Ann's pairs with her phone are held or cut, Bob gets it, and her link is sent again: it got his ID. A writer did that by itself over the quota of lookups, and joined his ID to her first result.
- **Cause:** the stamp was a lookup, and nothing recorded whose an identifier had been.
- **Fix:** [the rules give the stamp, and members keep their former holders](../stamps-from-the-rules.md). That page has the cost.
- **Left:** until the finalize a cluster answers as 0.6.0 did. Afterwards, a handover from before it is known only by the identifier's own retracted or cut pairs.
  So a browser that only went along with a phone gets the next holder. The earlier editions' records are the same for that browser and for one that he brought.
- **Tests:** `StampPropertiesTest`, and `StampsTest` in `graph` and `server`. The first `StampsTest` and `OvertakenLookupTest` each have one case of what is left, which is expected to fail.
