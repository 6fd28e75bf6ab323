# Ordinary Parquet columns were refused

**Found by** a model that tested `import` with real writers' files.

| How it showed | Cause | Fix |
|---|---|---|
| One part's empty column stopped a folder, with a message about lost digits | pandas types it as floating-point, and only the type was judged | A column of a type that cannot be read is searched for a value first |
| Each row with a digest as bytes was refused, with advice to name an encoding | Unmarked bytes were taken for UTF-8 | 32 bytes under a hash's type are the digest. Other bytes that are no text stop the import, which names the column |
| Brotli gave advice to add a dependency | It was missing | It is included |

Other bytes are not spelt as hex or as a UUID, since live events may spell them otherwise. The search reads an empty column once
in each pass.

**Tests.** `ParquetRowsTest`, with `arrow-empty-columns` and `arrow-brotli`, `aColumnIsEmptyOnlyIfAllItsRowGroupsAre` and
`bareBytesAreReadOnlyAsADigest`.
