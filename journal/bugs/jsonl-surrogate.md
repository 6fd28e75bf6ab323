# Repairing one value of a JSON line changed others

- **Found by** a model testing the ways in, and as `import-reads-rounded-id` by a model testing the clients and connectors.
- **How it showed.** Two logins that ended in half an emoji became one. So did two that had been rounded to `1.2345678901234568e+16`, which a node would have left out.
- **Cause.** The whole line was written anew from a tree.
- **Fix.** Only the repaired value's own text is replaced.
- **Test.** `JsonLinesTest.repairsIdentifiersAndLeavesAllOtherTextAlone`.
