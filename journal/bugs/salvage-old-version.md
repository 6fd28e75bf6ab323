# After a salvage, a piece that a block cut has a `version` from the old log (open)

- **Found by** a model testing the operator's tools on real nodes. It came with [the fix that states holds and blocks](salvage-remakes-block.md).
- **It shows** as a profile with a new ID and a `version` far before the new log, for which `changes` answers 410. No grouping is wrong.
- **Cause:** a rejoin knows that a piece is as the block left it because its version is the block's position. A salvage keeps that position, since the held pairs name it.
- **Failed attempt:** the piece kept its new version. A rejoin then left all such pieces apart (`SalvagedBlocksTest.aRejoinStillBringsBackAPieceThatIsAsTheBlockLeftIt`), which is worse.
- **What it would take:** a field of its own in each profile or held pair. That was not built.
- **Test,** expected to fail: `SalvagedBlocksTest.aPieceThatABlockCutHasAVersionFromTheNewLog`.

**Settled in 0.5.0.** Salvage and its tests are gone: a tenant comes back as [an exact prefix of its log](../exact-prefix.md), or not at all.
