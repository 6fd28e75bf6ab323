# Some shared values are noticed late or never

- **Found by** the developers, who listed it among the limits.
- **It shows** in two ways. The hash of `noemail@` at an unusual domain is linked, though the address is left out. An email that ten guests a day give, or fewer, is never blocked and joins them up to the size cap.
- **No fix for the hash:** telling it from any other hash means inverting SHA-256 over all domains. It is blocked like any hub, at 20 logins.
- **No fix for the slow hub:** one email with eight new cookies a day, and no login, is byte for byte one reader whose browser forgets its cookies. Rules see only events, so they block both or neither. Blocking both was the rule until 0.2.0, and [shattered real people](../hubs-by-rate.md). A lower rate moves the line, and leaves the same pair of stories below it.
- **Fixed:** after an upgrade from 0.2.0 or earlier a hub needed more than 20 emails, since the first edition did not count held hashes. It did list them, so the list is now counted too. That costs an upgraded tenant a read of up to 8 KiB for each new email of an identifier with 20 partners.
- **Test:** the first two of `UnnoticedHubsTest`, expected to fail, and `hashesThatWereHeldBeforeAnUpgradeCountTowardsAHub`.
- **Settled in 0.5.0.** That goes for the hash. Every listed filler is hashed, at the usual domains and under every calling code, and a test walks the lists. The hash of an unlisted one is 32 bytes like any other, so the manual states that limit.
- **Settled** by [the fourth edition](../fourth-edition-checks.md), whose scenarios replace the tests above. Twenty phones now make a hub too (`hubs.txt`). Cookies alone are a reader's twin, and the hash of an unlisted filler looks like any address's. [The manual](../../docs/concepts.md#what-the-rules-cannot-know) states it as a rule, and `UnnoticedHubsTest` holds the listed fillers' hashes.
