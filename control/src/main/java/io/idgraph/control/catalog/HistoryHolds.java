package io.idgraph.control.catalog;

import io.idgraph.control.api.Feature;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** What a cluster that may have a second history waits for. Empty without {@link Feature#HISTORY_HOLDS}. */
public final class HistoryHolds {
    private static final int AWAITS_BACKUP_SETTING = 1;

    private boolean awaitsBackupSetting;
    private long wentOnAloneIn;

    /** From a cold restore of copies that name no archive of their own, until the operator names one or says there is none. */
    public boolean awaitsBackupSetting() {
        return awaitsBackupSetting;
    }

    /** The era of the last cold restore that went on without the archive of its tenants, or 0. */
    public long wentOnAloneIn() {
        return wentOnAloneIn;
    }

    void setAwaitsBackupSetting(boolean awaits) {
        awaitsBackupSetting = awaits;
    }

    void goOnAloneIn(long era) {
        awaitsBackupSetting = false;
        wentOnAloneIn = era;
    }

    boolean isEmpty() {
        return flags() == 0 && wentOnAloneIn == 0;
    }

    void restore(ByteReader in) {
        int flags = in.u8();
        awaitsBackupSetting = (flags & AWAITS_BACKUP_SETTING) != 0;
        wentOnAloneIn = in.varint();
    }

    void writeTo(ByteWriter out) {
        out.u8(flags()).varint(wentOnAloneIn);
    }

    private int flags() {
        return awaitsBackupSetting ? AWAITS_BACKUP_SETTING : 0;
    }
}
