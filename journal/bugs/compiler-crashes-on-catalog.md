# The JDK's compiler crashes on `Catalog.apply`

- **Found by** CI, once.
- **It showed** as a segmentation fault in `PhiNode::Ideal`, while C2 of Temurin 25.0.3 compiled that method in `HarmedArchiveTest`.
- **Cause:** in the JDK, and not traced further.
- **Open:** the tests no longer compile the method. Nodes still do, and no crash of one has been seen. There is no test.
