# Some shared values are noticed late or never

- **Found by** the developers, who listed it among the limits.
- **It showed** in three ways. The hash of `noemail@` at an unusual domain is linked, though the address is left out. An email that ten guests a day give, or fewer, is never blocked and joins them up to the size cap. After an upgrade from 0.2.0 or earlier, a hub needs more than 20 emails.
- **Cause:** a hash can be compared only with a finite list. A slow hub has the events of one person who gathers cookies. The first edition did not count held hashes as emails.
- **Open, with no fix tried:** the first two lack the information, and blocking slow hubs shattered real people. The third needs a recount of the pair table at the upgrade.
- **Test:** the first three of `UnnoticedHubsTest`, expected to fail.
