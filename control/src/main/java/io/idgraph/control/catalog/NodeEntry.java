package io.idgraph.control.catalog;

import io.idgraph.control.api.NodeInfo;
import io.idgraph.platform.LoopIds;
import io.idgraph.replication.Member;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Collection;

/** One loop of a node that has joined, and the incarnation of the disk it last had. */
public record NodeEntry(NodeInfo info, long incarnation, Standing standing) {
    /** Stands for the incarnation until a node has one. */
    public static final long NO_DISK = 0;

    /** A node that a group names but that has never joined. */
    public static NodeEntry absent(String id) {
        return new NodeEntry(new NodeInfo(id, "", "", "", 0, 0), NO_DISK, Standing.ACTIVE);
    }

    static NodeEntry read(ByteReader in) {
        return new NodeEntry(NodeInfo.read(in), in.i64(), in.constant(Standing.values()));
    }

    void writeTo(ByteWriter out) {
        info.writeTo(out);
        out.i64(incarnation).constant(standing);
    }

    public String id() {
        return info.id();
    }

    public Member member() {
        return new Member(id(), incarnation);
    }

    public boolean is(NodeInfo reported, long reportedIncarnation) {
        return info.equals(reported) && incarnation == reportedIncarnation;
    }

    public boolean isActive() {
        return standing == Standing.ACTIVE;
    }

    public boolean isRetired() {
        return standing == Standing.RETIRED;
    }

    public boolean namedNoDisk() {
        return incarnation == NO_DISK;
    }

    /** A node that named no disk before may simply not have finished reading this one. */
    boolean hadOtherDisk(long presentIncarnation) {
        return incarnation != NO_DISK && incarnation != presentIncarnation;
    }

    NodeEntry drainingWith(String node) {
        return isActive() && LoopIds.shareNode(id(), node) ? with(Standing.DRAINING) : this;
    }

    static long countActiveNodes(Collection<NodeEntry> loops) {
        return loops.stream()
                .filter(loop -> loop.isActive() && LoopIds.isFirst(loop.id()))
                .count();
    }

    NodeEntry retiredIfDraining() {
        return standing == Standing.DRAINING ? with(Standing.RETIRED) : this;
    }

    private NodeEntry with(Standing next) {
        return new NodeEntry(info, incarnation, next);
    }

    /** The ordinal is stored. */
    public enum Standing {
        ACTIVE,
        DRAINING,
        /** Remembered so that the process, if it is still running, does not join again. */
        RETIRED
    }
}
