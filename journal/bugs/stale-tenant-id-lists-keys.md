# A deleted tenant's `tenant_id` lists its successor's keys

- **Found by** a model testing the fixes for reused names.
- **It showed** in 2 of 2 runs, through a node that had been paused. The list has no secrets. The answer should be 410.
- **Cause,** by reading: `LocalAdministration` refreshes its catalog after the check, and then goes by the name. Revoking a key does the same.
- **Open:** no fix was tried, and there is no test yet.
