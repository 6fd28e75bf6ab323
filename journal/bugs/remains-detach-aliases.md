# Importing a spread tenant's remains detached its aliases

- **Found by** a model testing operators' tools.
- **How it showed.** About 90 of 300 old IDs were alone after `export --remains` and `import`, although nothing had been unlinked.
- **Cause.** An alias's second pair in its profile is stored as a retraction, and exported as an `unlink`. In a later shard's file than the profile, that detached the alias.
- **Fix.** Each shard has one file of blocks and retractions and one of links, named so that all of the first kind are imported first. That also lets a link that is newer than another shard's retraction stand. Leaving those marks out would have let a redelivery attach the alias elsewhere, and exempting `remains:` IDs would have given the rules one more reserved ID.
- **Cost.** The files have other names.
- **Tests.** `RecoverCommandTest`, whose people now have aliases, and which imports the folder.
