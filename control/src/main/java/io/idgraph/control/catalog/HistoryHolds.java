package io.idgraph.control.catalog;

import io.idgraph.control.api.Feature;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/** What a cluster that may have a second history waits for. Empty without {@link Feature#HISTORY_HOLDS}. */
public final class HistoryHolds {
    private static final int AWAITS_BACKUP_SETTING = 1;
    private static final int AWAITS_COMPARISON = 2;
    private static final int HAS_FORKED_NODES = 4;

    private volatile boolean awaitsBackupSetting;
    private volatile boolean awaitsComparison;
    private volatile List<String> forkedNodes = List.of();
    private long wentOnAloneIn;

    /** From a cold restore of copies that name no archive of their own, until the operator names one or says there is none. */
    public boolean awaitsBackupSetting() {
        return awaitsBackupSetting;
    }

    /** The era of the last cold restore that went on without the archive of its tenants, or 0. */
    public long wentOnAloneIn() {
        return wentOnAloneIn;
    }

    /** From a doubt until the archive has shown no later catalog, or the operator vouches. Keys wait meanwhile. Any thread. */
    public boolean awaitsComparison() {
        return awaitsComparison;
    }

    /** Those that have another history of this cluster. All tenants wait until the operator has chosen. Any thread. */
    public List<String> forkedNodes() {
        return forkedNodes;
    }

    void setAwaitsComparison(boolean awaits) {
        awaitsComparison = awaits;
    }

    void noteFork(String node) {
        forkedNodes = Stream.concat(forkedNodes.stream(), Stream.of(node))
                .distinct()
                .sorted()
                .toList();
    }

    void forgetForks(List<String> nodes) {
        forkedNodes = forkedNodes.stream().filter(node -> !nodes.contains(node)).toList();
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
        awaitsComparison = (flags & AWAITS_COMPARISON) != 0;
        wentOnAloneIn = in.varint();
        forkedNodes = (flags & HAS_FORKED_NODES) != 0 ? Lists.readNodes(in) : List.of();
    }

    void writeTo(ByteWriter out) {
        out.u8(flags()).varint(wentOnAloneIn);
        if (!forkedNodes.isEmpty()) {
            Lists.writeNodes(forkedNodes, out);
        }
    }

    private int flags() {
        return (awaitsBackupSetting ? AWAITS_BACKUP_SETTING : 0)
                | (awaitsComparison ? AWAITS_COMPARISON : 0)
                | (forkedNodes.isEmpty() ? 0 : HAS_FORKED_NODES);
    }
}
