# A new connection displaced itself

- **Found by** a model testing the guards, by reading.
- **It showed** in a unit test: at the limit of connections, busy ones without a key kept every newcomer out.
- **Cause:** the newcomer was the only idle connection of the largest account.
- **Fix:** the one to give way is chosen before the newcomer is seated.
- **Test:** `ConnectionsTest`.
