# A repair search logged an internal error

**Found** by the simulator, in seeds 9012461 and 9016535 at commit 36eb613c, the only failures of 20,000.

**Cause.** The search for retries takes the tenant to be still, so both ends of a held pair must exist. In the first seed's trace the node had been paused and cut off, and another had taken over the tenant's home.
The slices then show different moments, and one end was not found. A deposed leader can commit nothing, so the only harm was the logged error.

**Fix.** Such a search is overtaken, like any other read whose slices move under it. Only runs that threw there are changed.

**Test.** Both seeds pass. There is no directed test, and a change to the code deals new runs.
