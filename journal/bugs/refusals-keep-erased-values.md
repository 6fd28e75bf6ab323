# Refusals kept erased values

- **Found by** a model testing erasure and deletion.
- **It showed** after a purge, when `refusals` still gave a malformed spelling of the erased email.
- **Cause:** the list lies in the memory of the home's present and former nodes, which neither purges nor deletions reached.
- **Fix:** from level 2 a wave has every loop forget its tenants' refusals. Each loop also forgets those of ended tenants within 5 seconds.
- **Rejected:** dropping only hers: a text that could not be read matches no identifier. For the same reason, a flawed event of hers that comes after the purge is listed like any other.
- **Cost:** each purge empties the list.
- **Test:** `PurgedToTest.refusalsGoWithThePurge`. No call shows a deleted tenant's list, so that part has no test.
