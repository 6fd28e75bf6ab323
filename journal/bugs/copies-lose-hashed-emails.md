# Copies lost an email's hash

- **Found by** a model trying the product as a new user.
- **How it showed.** A hash was linked, and then its address. The change listed the hash under `removed`, so the warehouse recipe and the sink's map dropped it, while the API still resolved it. An address that came first never gave a copy its hash.
- **Cause.** An address and its hash are one identifier, and exports and changes give one spelling.
- **Fix.** A copy derives the hash of each address, and applies a change's `removed` before its `moved`. The sink does so if the tenant has `hashed_emails`. It reads that once, at the first address, since it is fixed from the first identifier, and again after a reset. Its saved positions say that the map has hashes, so an older map is reloaded once.

| Option that lost | Why |
|---|---|
| Leave the hash out of `removed` | Its row would miss later merges, and outlive an erasure |
| List both spellings in exports and changes | A copy that mixed an old export with new changes would be wrong in silence, and every reader would pay for it |
| Keep only hashes that were once sent | The API resolves the others too |

- **Cost.** A second key for each address in the map.
- **Limit.** The API also resolves an address of which it knows only the hash. No copy can list that address, so readers look emails up by their hash. A phone and its hash are separate identifiers, and need nothing.
- **Tests.** `KafkaSinkTest.theMapFindsAnEmailByItsHashWheneverTheApiDoes` and `aMapThatAnEarlierReleaseKeptGetsTheHashes`, and the recipe's own steps.
