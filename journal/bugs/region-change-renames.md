# A change of `phone_region` gave a block to another number

- **Found by** a model testing the rules.
- **It showed** when a tenant with a block but no identifiers changed its region, and the block was sent again.
- **Cause:** only identifiers fixed the region.
- **Fix:** blocks and retractions fix it too. The test runs when an entry is applied, so it is strict only for changes that this release has logged.
- **Test:** `PolicyChangeTest.thePhoneRegionIsFixedByABlockOrARetractionUnlessAnEarlierReleaseChangedIt`.
