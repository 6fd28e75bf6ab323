# Two imported groups can connect profiles that an `unlink` has parted

- **Open.**
- **Found by** a model testing the import's fixes.
- **It showed** with a table from before the `unlink`, in which both people's groups had one device that the tenant lacked. The import exited with 0.
- **Cause:** each group is checked against the tenant's profiles as they were, where the device joins nothing.
- **Proposed:** check groups that share an identifier together. [import-invents-no-sighting](../import-invents-no-sighting.md) has the design.
- **Test:** `MoveInTest.twoGroupsWithOneNewDeviceDoNotGoAroundARetraction`, which is expected to fail.
