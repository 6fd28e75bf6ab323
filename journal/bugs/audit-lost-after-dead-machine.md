# A disk that is replaced just after `decommission --dead` loses audit entries

- **Open.**
- **Found by** a model testing the audit's fix.
- **It showed** as 20 and 40 of 60 entries, with an exit code of 0. With a wait of 20 seconds, all were there. Once it also showed after a node had been away while another's disk was replaced.
- **Cause,** as read: only a node on a new disk waits for repair. The pass that follows a retirement begins up to 10 seconds later, that after a start 60 seconds later, and `status` shows neither.
- **Weighed:** a node could count as `recovering` while it owes a pass. But then every lost machine would make all the others `recovering`, which routing and the planner read too, and `status` would still be a heartbeat late.
  This is the third bug of the same repair, so the next step is to keep the audit in a replicated log.
- **Test:** `AuditTest.andADiskThatIsReplacedJustAfterADeadNodeHasLeft`, which is expected to fail.
