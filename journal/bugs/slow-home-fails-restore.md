# A slow home failed a restore at its last step

`restore --all` of 4,002 tenants on busy nodes failed one of them, a spread tenant with a profile of 200,000, with "the tenant's new shard has gone back". No shard had.

A stand-in's home answers each call of a replay within 2 seconds, however far it has got. The call that carries the last entry took that answer for success, and the next step
then found the entry missing. It is now repeated until the entry has run. `tenant recover` shares the code. `InterruptedRestoreTest` stalls the nodes at each millisecond of a restore.
