# A store that refuses deletes gets no snapshots, and nobody is told

- **Found by** a model trying other systems' public bug reports on backups.
- **It showed** with a bucket that took uploads and refused deletes. After a new key and a change of control leader, no snapshot was taken and no problem was listed. A tenant made a minute before the loss of all nodes was not restored. A deleted tenant's snapshot also stayed, in silence.
- **Cause:** saving a register included deleting the older ones, and snapshots wait for a saved register. Only failed writes reached `Faults`, and only a snapshot that had been tried and had failed counted as late.
- **Fix:** the deletes are a step of their own, which each check repeats from a listing. Deletes that keep failing while writes work are the problem `archive_unpruned`. A snapshot that a restore has needed for 30 seconds is `backup_behind`, whatever holds it up.
- **Failed attempt:** the first fix ignored the deletes' failure, but still waited for them. A store that was slow to refuse then kept a revocation from counting as archived.
- **Cost:** one more listing every 10 seconds.
- **Test:** `RefusedDeletesTest`.
