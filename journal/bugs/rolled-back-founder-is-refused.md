# A founder whose disk went back to before its first start was refused

- **Found by** the simulator.
- **It showed** as `other_cluster`, until an operator emptied the directory.
- **Cause:** the founder drew a second mark for the cluster's ID, as after a second `init`.
- **Fix:** half of a founder's mark comes from its directory's identity. A founder that has met nobody yet, and finds that half in a seed's mark for it, takes that seed's cluster ID. It is then an ordinary disk that went back.
- **Rejected:** drawing the whole mark at `init`. Two clusters from one set of disk images would share an ID, and so a folder of the archive.
- **Cost:** none.
- **Left:** copied files, and clusters founded by earlier releases. A copy is also how one prepared directory founds a second cluster, which must not join the first.
- **Test:** `FounderRollbackTest.itCatchesUpAlone`.
