# Idle connections' read floors took a node past its memory

- **Found by** a model testing the fixes to the HTTP layer.
- **It showed** as a node of 1 GiB that grew to 1,096 MiB when 4,000 kept connections had each read 6,200 tenants.
- **Cause:** the fix for [versions that went back](versions-go-back.md) bounded each connection's floors, but not their sum.
- **Fix:** a node keeps 500,000 floors beyond each connection's first 16. Connections that find no room share one floor for each further tenant, which is never lower than their own.
- **Cost:** such a connection's `at_least` read may wait for a position that only another has seen.
- **Test:** `ReadFloorsTest`.
