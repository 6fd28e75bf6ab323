# A restored copy gave one person another's ID

**Found** by the simulator, in 1 of about 3,500 restored copies. A block had cut a profile into six. In the copy, four of the new pieces had each other's IDs.

**Cause.** Pieces got their IDs in the order in which they were found, and that depends on how the profile is stored. Replicas store it alike, but a replay has its giant line elsewhere than a busy spread tenant had.
It was known that the order of a profile's members could differ for that reason, and not that IDs followed from it. `tenant recover` from the log or the archive had the same fault.

**Fix.** A split into three or more reserves an ID for each piece, in the order of the ages of their oldest loose ends. Every piece has a loose end, so that takes no pass over the piece that stays. `PieceIdsTest` runs one log with two giant lines.

Entries of the first three editions keep their order, since their results may not change. A recovery that replays such a split of a spread tenant can still swap IDs. An archive has no such entries.
