# Credentials were fetched without `AWS_CA_BUNDLE` and `AWS_DEFAULT_REGION`

- **Found by** a model comparing the code with the SDK's source.
- **It showed** as "Unable to load credentials" for a web identity whose token service has a private authority. With only `AWS_DEFAULT_REGION`, the source
  shows that the token went to `sts.amazonaws.com` instead of the region's service. That was read, and not run.
- **Cause:** [the earlier fix](aws-variables-ignored.md) configured the S3 client. The SDK makes further clients for web identities and assumed roles, and has no builder for those.
- **Fix:** `S3Clients` sets the SDK's system properties for the region and for the HTTP service, which is `AwsConnections`. Every client reads them.
- **Rejected:** a credentials chain of our own with its own STS client would repeat the SDK's order, and miss roles in profile files. Java's trust store property would change TLS for the whole process.
- **Tests:** `S3StoreTest.aWebIdentityIsExchangedUnderTheBundleOfAuthorities`, against a token service on loopback, and `theDefaultRegionIsThatOfCredentialsToo`. The second asks only the
  SDK's chain of regions, since a failing test must not call AWS.
