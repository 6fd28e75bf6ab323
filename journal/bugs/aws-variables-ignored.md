# `AWS_CA_BUNDLE` and `AWS_DEFAULT_REGION` were ignored

- **Found by** a model trying other systems' public reports.
- **It showed** as a `backup set` that failed against a private authority.
- **Cause:** AWS's Java SDK reads neither.
- **Fix:** `S3Clients` does. The bundle adds to Java's authorities.
- **Cost:** none.
- **Test:** `S3StoreTest`.
