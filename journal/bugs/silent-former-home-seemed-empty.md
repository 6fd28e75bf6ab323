# A former home that did not answer seemed to have no history

- **Found by** a model testing cold history.
- **It showed** as `log_from: 502` where all was kept, and as a `revert` that called its range gone.
- **Cause:** any failure of the former home counted as "nothing is kept".
- **Fix:** `GET T` leaves the three starts out while they may be earlier, and `revert` then fails as unavailable.
- **Rejected:** 503 for `GET T`, which would make a tenant depend on a shard that it has left.
- **Test:** `ColdHistoryTest.aFormerHomeThatIsSilentIsNotSaidToHaveNothing`.
