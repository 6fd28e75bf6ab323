# The JDK's compiler crashes on `Catalog.apply`

- **Found by** CI, once.
- **It showed** as a segmentation fault in `PhiNode::Ideal`, while C2 of Temurin 25.0.3 compiled that method in `HarmedArchiveTest`.
- **Cause:** in the JDK, and not traced further.
- **Fix:** neither the tests nor the nodes compile that method. No crash of a node was seen, and no test can bring one about.
