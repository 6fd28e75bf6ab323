# A restore brought back somebody who had just been erased

Erase a person, run `backup now`, and at once `restore --to EARLIER --as X`. The person was in X. A restore took floors and horizons only from the archive,
which gets them about 5 seconds later, and neither command waited. After `backup off`, or from a lone snapshot, the gap had no end.

Making the restore wait for the archive would have closed only the first case. So a restore now also asks the source's home, if this cluster has one, as `tenant recover` already did.
It asks only for what follows the archive's last complete position, so that a home which has gone back cannot lift a later suppression. If the home does not answer, the restore fails unless it has `--yes`.

`backup now` also saves the removals up to its snapshot before it returns, since the next step may be to destroy the cluster.

`ErasureTest` has both cases.
