# A `PUT` that was given up makes a deleted tenant again

- **Found by** a model testing the fixes for late calls.
- **It showed** once in two trials, after a short cut, and in neither of two on 0.5.0. The sender had not waited 8 seconds.
- **Likely cause:** `PolicyWriter.findOrCreate` calls `ensureTenant` again after its refresh.
- **Fixed** [later](late-put-remade-deleted-tenant.md).
