# An accepted loss dropped the last writes that the surviving disk held

- **Found by** a model reading the fix for [reused IDs](lost-tail-reuses-ids.md), which caused it. No release had it.
- **It showed** in a simulated cluster that kept one disk of three. A spread tenant's last acknowledged write was gone, or the tenant was set aside. The same test found worse: a former home with one such write outranked its successor, whose later writes were then given up.
- **Cause:** the leap now came before the log's uncertain end. An epoch there names the epoch and position that it follows, so it was void. A whole tenant's write took the leap, so its home looked as if it had served since the loss.
- **Fix:** such commands are read with the leap added, and an epoch catches up on all since the leap. A home ranks without the leap until its first new entry. A leader tells its followers of a commit before it delivers the epoch, and a copied log brings its source's last known commit, so a slice seldom has an epoch that its home is unsure of.
- **Not a bug:** a second `PUT` in that end. Whatever a proposal depends on was committed first, and the entry travels and is stored with that news.
- **Rejected:** running a spread tenant's end before the leap. If another epoch had taken its number, the slices would mix two histories.
- **Cost:** two small messages for each epoch, a number in a home's checkpoint and one in a copy of the log. If a slice does have such an epoch, the tenant is set aside, and `tenant recover` finds the events in its log.
- **Test:** `UncertainTailTest`.
