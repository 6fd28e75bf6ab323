# An automatic block was logged after `auto_repair` was switched off

- **Found by** a model that checked a record of clients' requests under faults.
- **It showed** for spread tenants on busy nodes.
- **Cause:** the repair waited for the beat, and the policy went first.
- **Fix:** a change of policy withdraws the repairs that wait.
- **Test:** `RepairOrderTest`.
