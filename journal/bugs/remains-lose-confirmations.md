# `export --remains` dropped confirmations

- **Found by** a model testing recovery, from the code.
- **How it showed.** After an import of the remains, a confirmed second email was held.
- **Cause.** The links were written without `confirmed`.
- **Fix.** A confirmed pair is written with it, unless it is doubted or provisional.
- **Cost.** None.
- **Test.** `RemainingConfirmationsTest`.
