package io.idgraph.control.message;

import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.catalog.Lists;
import io.idgraph.platform.Problem;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A node's heartbeat.
 *
 * @param incarnation absent while the node cannot trust its disk
 * @param activeAtStart the version of the catalog that the node started with: 0 if that had it leaving or gone, and the
 *     highest there is if it lacked the node, or the disk had yet to join
 * @param startedAfterRetirement whether this process has only ever found its ID retired
 * @param healthy whether it can write, has every replica that it should, and is neither starting nor stopping
 * @param holdsAudit whether it has audit entries that it has not handed on. Since level 3
 * @param coldCopies the shards whose cold history is arriving at it. Since level 3
 * @param controlGeneration the control group's, as the node's copy of the catalog has it
 *
 * @param load sent only now and then
 */
public record Report(
        NodeInfo info,
        OptionalLong incarnation,
        long activeAtStart,
        boolean startedAfterRetirement,
        boolean holdsAudit,
        List<Integer> coldCopies,
        boolean healthy,
        List<Lead> leads,
        List<Problem> problems,
        long controlGeneration,

        @Nullable NodeLoad load) {
    /** The kind of problem for which the control leader rebuilds a node's replicas, as if it were silent. */
    public static final String DISK_FAILED = "disk_failed";

    /** Comes before a boolean, which cannot have this value. */
    private static final int HOLDS_AUDIT = 2;

    /** Likewise, and a list follows. */
    private static final int HAS_COLD_COPIES = 3;

    /** The kind for which the control leader moves no tenant to a shard that has two such nodes. */
    public static final String DISK_LOW = "disk_low";

    /**
     * A group that the node leads.
     *
     * @param voters only as far as that is committed
     * @param members every node that the group may still need
     * @param laggards the voters that cannot keep up with its writes
     */
    public record Lead(
            int group,
            long generation,
            List<String> voters,
            List<String> members,
            boolean settled,
            List<String> laggards) {}

    public boolean hasFailedDisk() {
        return has(DISK_FAILED);
    }

    public boolean hasLowDisk() {
        return has(DISK_LOW);
    }

    private boolean has(String kind) {
        return problems.stream().anyMatch(problem -> problem.kind().equals(kind));
    }

    public static Report read(ByteReader in) {
        return new Report(
                NodeInfo.read(in),
                in.bool() ? OptionalLong.of(in.i64()) : OptionalLong.empty(),
                in.varint(),
                in.bool(),
                in.skipIf(HOLDS_AUDIT),
                in.skipIf(HAS_COLD_COPIES) ? in.list(ByteReader::smallVarint) : List.of(),
                in.bool(),
                in.list(lead -> new Lead(
                        lead.smallVarint(),
                        lead.varint(),
                        Lists.readNodes(lead),
                        Lists.readNodes(lead),
                        lead.bool(),
                        Lists.readNodes(lead))),
                in.list(Problem::read),
                in.varint(),
                in.optional(NodeLoad::read));
    }

    public void writeTo(ByteWriter out) {
        info.writeTo(out);
        out.bool(incarnation.isPresent());
        incarnation.ifPresent(out::i64);
        out.varint(activeAtStart).bool(startedAfterRetirement);
        if (holdsAudit) {
            out.u8(HOLDS_AUDIT);
        }
        if (!coldCopies.isEmpty()) {
            out.u8(HAS_COLD_COPIES).list(coldCopies, (shard, item) -> item.varint(shard));
        }
        out.bool(healthy);
        out.list(
                leads,
                (lead, item) -> item.varint(lead.group())
                        .varint(lead.generation())
                        .strings(lead.voters())
                        .strings(lead.members())
                        .bool(lead.settled())
                        .strings(lead.laggards()));
        out.list(problems, Problem::writeTo).varint(controlGeneration).optional(load, NodeLoad::writeTo);
    }

    public Report withLoad(@Nullable NodeLoad measured) {
        return new Report(
                info,
                incarnation,
                activeAtStart,
                startedAfterRetirement,
                holdsAudit,
                coldCopies,
                healthy,
                leads,
                problems,
                controlGeneration,
                measured);
    }
}
