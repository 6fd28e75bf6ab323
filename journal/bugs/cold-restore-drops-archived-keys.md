# A cold restore dropped archived keys and quotas

- **Found by** a model testing recovery.
- **How it showed.** A key and a quota were made after the backup, and archived. After the restore the key got 401, and
  the quota was gone.
- **Cause.** The census took only revocations from the register.
- **Fix.** It takes keys and quotas from the latest register with the tenant. Keys for every tenant come only from the
  same cluster. The register can also be older than the backup, so the catalog keeps the version from which it leapt,
  and an older register sets no quota.
- **Cost.** A field in the catalog from level 2. At level 1, quotas come back only from a later folder.
- **Test.** `ColdRestoreAccessTest`.
