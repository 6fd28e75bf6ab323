# `import` took a product's brand for a business

- **Found by** a model testing `import` on real nodes.
- **It showed** as a refusal of a shop's `Product Viewed` events, some of which had its own name as `properties.brand`.
- **Cause:** any brand that named the tenant among others counted.
- **Fix:** that field counts only if it gives one ID to two people.
- **Cost:** businesses that only that field marks pass if they have no ID in common.
- **Test:** `SameVerdictTest.aShopMaySellItsOwnLabelAmongOthers`.
