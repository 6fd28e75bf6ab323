package io.idgraph.control.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * The cluster's archive.
 *
 * @param url empty if there is none. It never holds credentials
 * @param keepMillis how far back a restore must be able to go
 * @param cluster the ID under which the cluster writes there, or 0 if it may only read, as after a restore. Each
 *     {@code backup set} that starts the writing draws a new one, so no two histories share one
 */
public record BackupSetting(String url, long keepMillis, long cluster) {
    public static final BackupSetting NONE = new BackupSetting("", 0, 0);

    /** Backups are off, but the archive was not abandoned, and so still has what is erased later. Since level 2. */
    public static final BackupSetting LEFT = new BackupSetting("", 1, 0);

    public static BackupSetting read(ByteReader in) {
        return new BackupSetting(in.string(), in.varint(), in.i64());
    }

    public void writeTo(ByteWriter out) {
        out.string(url).varint(keepMillis).i64(cluster);
    }

    public boolean hasArchive() {
        return !url.isEmpty();
    }

    public boolean writes() {
        return cluster != 0;
    }

    /** Whether the cluster wrote there until its disks went back. One that a restore has only read keeps nothing. */
    public boolean wasWritten() {
        return hasArchive() && !writes() && keepMillis > 0;
    }

    public BackupSetting asShown() {
        return hasArchive() ? this : NONE;
    }

    /** For a cluster that has gone back. */
    public BackupSetting readOnly() {
        return new BackupSetting(url, keepMillis, 0);
    }
}
