# Unmarked snapshots are not compared with a later folder

- **Found by** a model testing the fixes to recoveries.
- **Showed** with snapshots from before a `backup off` and `backup set`. An erased person was served, an archived link was
  missing, and no problem was listed.
- **Cause,** from reading. `ForgottenLog` reads only the folder that the old catalog names.
- **Open.** No fix was tried, and there is no test yet.
