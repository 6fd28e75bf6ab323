# Two of 1,000 drills fail

Both are open, and have no test of their own. At be81149f, replay them with `./idgraph simulate --drills replay SEED`.

| Seed | Failure | What is known |
|---|---|---|
| 8100722 | A deleted tenant is back | Not diagnosed. Unless the drill is wrong, it breaks a promise |
| 8100256 | An index is out of bounds in `StandInSweeps.append` | Probably two calls overlap |
