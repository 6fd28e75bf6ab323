package io.idgraph.backup.schedule;

/** What {@code Method.BACKUP} asks of the control leader. The ordinal travels between nodes. */
enum BackupAsk {
    STATUS,
    AWAIT_REGISTER,
    SNAPSHOT,
    VERIFY,
    AWAIT_ERASURES
}
