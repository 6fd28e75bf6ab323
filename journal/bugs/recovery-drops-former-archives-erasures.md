# A recovery dropped the erasures in a former archive

- **Found by** a model testing the fixes to recoveries.
- **Showed** when a tenant was set aside behind its archive, the cluster got a new URL, and `tenant recover --yes` ran. A
  person whose erasure was in the former archive was served.
- **Cause.** A recovery read only the present archive. [An earlier fix](new-folder-hides-earlier-one.md) only named the others.
- **Fix.** `FormerRemovals` reads their removals too, if the home may lack some. A folder that began there after the cluster
  left is taken for a drill's.
- **Cost.** Such a recovery fails while a former archive is out of reach, until that is abandoned.
- **Test.** `FormerRemovalsTest`.
