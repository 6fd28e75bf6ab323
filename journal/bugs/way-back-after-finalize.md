# The way back after `upgrade finalize` served no tenant

- **Found by** a model testing upgrades.
- **It showed** when 0.5.0 started on copies from before the finalize. Its census waited for ever for an archive that it cannot read. `backup off` ended that, and brought an erased person back.
- **Cause:** level 2 writes the archive in new formats, and the manual's step left that out.
- **Fix:** the step now restores with the new release, which applies the archived erasures, and only then changes the archive and the release.
- **Rejected:** keeping the old register beside the new. 0.5.0 would then skip the chained removals in silence.
- **Cost:** a second archive URL.
