# A request that had run out of time ran protocol code on an HTTP thread

- **Found by** a model running the promise check, once.
- **It showed** as a node that stopped with a `NegativeArraySizeException`, since its table of calls had a size of -1. Only a second thread can do that.
- **Cause:** a request's later steps go on after its 503, on the thread where it began. If the connection had moved to the loop by then, they used the loop's bridge, which calls the node directly.
- **Fix:** a bridge that is called from another thread first goes to its own.
- **Cost:** none.
- **Test:** `LoopBridgeTest`. A build that logged such calls showed them in the promise check, from mixed lookups.
