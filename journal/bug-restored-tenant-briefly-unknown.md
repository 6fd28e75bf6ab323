# A restored tenant is unknown for a moment (open)

- **Found by** a model testing restores on real nodes, in 3 of 3 runs, with no control.
- **It shows** when a tenant is recovered after a backup, and its home and the control group are restored from that backup. For about a second, writes through nodes that kept their data get 404 `unknown_tenant`. A client may give such a write up instead of sending it again. A `PUT` in answer to the 404 did no harm.
- **Likely cause:** those nodes still address the successor, which the restore has erased.
- **No fix was tried:** it was found too late to test one.
- **Test:** `LateSuccessorTest.aRestoredTenantIsNeverUnknownToNodesThatKeptTheirData` is expected to fail.
