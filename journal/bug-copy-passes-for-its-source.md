# A restored backup passes for its source

- **Found by** the developers, who listed it among the limits.
- **It showed** as cluster IDs that agree, so that nodes with the same credentials would take each other in. So does the ID of a cluster that was upgraded without tenants, with that of any other upgraded one.
- **Cause:** the ID is part of the data, and an upgraded cluster derives it from its first tenant.
- **Open, with no fix tried:** a copy would need a new ID once all its nodes are known to be copies, while one restored node must keep the old.
- **Test:** the two of `CopiedClusterTest`, which compare IDs and start no nodes, expected to fail.
