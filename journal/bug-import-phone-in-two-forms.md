# `import` misses a phone of two logins that is written in two forms (open)

- **Found by** a model testing [the fix for such phones](bug-import-believes-its-columns.md).
- **How it showed.** Two logins and a guest had one number, and the guest joined the first login, with exit code 0. Under a write key it took the spellings `+14155552671` and `(415) 555-2671`. It also showed if one login had the number and the other its `phone_sha256`.
- **Cause.** `SharedPhones.keyOf` gives the forms different keys. A write key cannot read the tenant's region, and a number is not hashed for the comparison.
- **No fix was tried,** for lack of time. `SharedValues` compares the last seven digits, which here would also drop phones that are not shared.
- **Test.** `SharedPhonesTest.matchesTwoSpellingsWithoutTheRegion` and `matchesANumberWithItsHash` are expected to fail.
