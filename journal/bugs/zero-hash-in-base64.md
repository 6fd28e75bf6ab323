# A blank hash in base64 joined strangers

- **Found by** a model testing the rules.
- **It showed** with an `email_sha256` of 32 zero bytes, or all ones. The zeros were then shown in hex, which no call took.
- **Cause:** the screen looked for blank digests in the text, and only in hex.
- **Fix:** it looks at the digest's bytes. With `hashed_emails` the hex zeros are an identifier that links leave out, so a stored one can be found, unlinked and blocked.
- **Test:** `LinkScreenTest.leavesOutABlankDigestInBase64` and `aStoredHashOfZerosCanBeNamedAsItIsShown`.
