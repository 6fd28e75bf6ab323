# A recovered tenant waited up to a minute for its snapshot

Snapshots of a tenant that is set aside fail, and are tried less and less often. The wait outlasted the recovery. On real nodes, a restore 7 seconds after a `--discard`
and an import still gave the discarded history. A recovery now ends the wait, and `ArchiveRecoveryTest` restores the tenant 15 seconds after one.
