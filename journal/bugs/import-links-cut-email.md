# A file that was cut inside its last email joined a stranger

- **Found by** a model reviewing the release.
- **How it showed.** `ada@shop.com` was cut to `ada@shop.co`, and Ada's login joined that address's owner.
- **Cause.** Only an ID's length was judged. A cut email can be byte for byte a whole one.
- **Fix.** `LastRows` asks what the row would do. It is held back if its last value is somebody else's in the file or the tenant, or if the key cannot tell. So is one whose group or tenant may be the start of another's name. A value is whole if a closing quote or a separator follows it, or if it is a hash, or a phone that can have no further digit. The first version lacked the last three, and refused rows of `RealFilesTest`. Refusing every such row was rejected, since many writers leave the last line break out.
- **Cost.** Such a file is read once more. A whole one whose last row does join two profiles needs a line break.
- **Left.** A cut value that is nobody's is linked as it stands.
- **Tests.** `LastRowsTest`, which replaces the expected failure `CsvRowsTest.refusesACutEmail`. That demanded a refusal even where the cut address is nobody's.
