# An old profile was centred on a shared or expired identifier

- **Found by** two models, testing known issues and the rules.
- **How it showed.** Bob's browsers joined Ann through an address that the policy calls weak. With expiry, a visitor of yesterday lost her old ID because her stale cookie sorted first.
- **Cause.** `OldProfile` ranked by a type's role and then by spelling, and knew neither `weak_types` nor the horizons.
- **Fix.** It uses the rules' own `Ranking`. Expired members come last, and among browsers the one that expires last comes first.
- **Cost.** None measured.
- **Tests.** `GroupedRowsTest.linksEachGroupThroughItsStrongest` and `theAnchorIsWhatExpiresLast`.
