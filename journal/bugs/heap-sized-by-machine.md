# On a large machine, a node's heap ignored `--memory`

- **Found by** a model reading the code behind [greed's peak](greed-on-starved-machine.md).
- **It showed** in the JVM's settings: `idgraph node --memory 1g` on a machine of 8 GiB or more began with a heap of 1 GiB, and a young generation of 256 MiB. The storms' nodes get a small heap, so they never met it.
- **Cause:** the first size is an eighth of the machine's memory. The collector never shrinks the heap below it, and `HeapWatch` acts only when the heap has grown.
- **Fix:** the launcher sizes the heap as for a machine with that much memory.
- **Cost:** such a node below 4 GiB collects more often. A program that starts the JVM by itself must still size the heap.
- **Test:** `LauncherTest`.
