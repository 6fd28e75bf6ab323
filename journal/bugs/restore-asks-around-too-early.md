# A restored node listed deleted tenants before its census

- **Found by** the simulated drills, in 7 of 80 seeds from 9410000. It was never released.
- **How it showed.** For a moment after the plan, a node resolved a name from the backup's directory.
- **Cause.** A group in doubt had the node ask its silent peers. Their answers counted as having asked around, though
  their copies were as old as its own.
- **Fix.** `PeerNews` asks nobody until the gathering is over.
- **Test.** The drills, such as 9410003.
