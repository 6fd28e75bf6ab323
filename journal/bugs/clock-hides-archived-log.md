# Clocks that were set back hid the archived log

A restore read the log's objects from an hour before its snapshot's date. Three real nodes took a snapshot with clocks a day fast, had them mended, and saved 2,000 more events.
`backup status` showed those as archived, but their objects were dated before the snapshot, so a reader ended at the snapshot and saw no flaw. `backup verify` noticed,
and made a new snapshot. Without it, a restore would have lacked up to a day without a word.

Dates now only say where to begin in each shard's objects, which are taken in the order of their numbers, and a shard's last hour is always read. A tenant whose snapshot is
dated in the future gets a new one as soon as it changes. `ArchiveRestoreTest` covers both.

Reading every kept object needs no clock, but costs a week of log for a day's. A clock in the catalog that never goes back would stop all pruning after one wrong year.
Pruning still goes by dates: a snapshot dated in the future keeps itself, and those around it, until that date has passed.

The rule for a shard's objects still missed some, and was [replaced](misdated-archive.md) by numbers in the manifest.
