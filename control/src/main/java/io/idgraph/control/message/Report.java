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
 * @param healthy whether it can write, has every replica that it should, and is neither starting nor stopping
 * @param load sent only now and then
 */
public record Report(
        NodeInfo info,
        OptionalLong incarnation,
        boolean healthy,
        List<Lead> leads,
        List<Problem> problems,
        @Nullable NodeLoad load) {

    /** A group that the node leads. */
    public record Lead(int group, List<String> voters, boolean settled) {}

    public static Report read(ByteReader in) {
        return new Report(
                NodeInfo.read(in),
                in.bool() ? OptionalLong.of(in.i64()) : OptionalLong.empty(),
                in.bool(),
                in.list(lead -> new Lead(lead.smallVarint(), Lists.readNodes(lead), lead.bool())),
                in.list(Problem::read),
                in.optional(NodeLoad::read));
    }

    public void writeTo(ByteWriter out) {
        info.writeTo(out);
        out.bool(incarnation.isPresent());
        incarnation.ifPresent(out::i64);
        out.bool(healthy);
        out.list(
                leads,
                (lead, item) -> item.varint(lead.group()).strings(lead.voters()).bool(lead.settled()));
        out.list(problems, Problem::writeTo).optional(load, NodeLoad::writeTo);
    }

    public Report withLoad(@Nullable NodeLoad measured) {
        return new Report(info, incarnation, healthy, leads, problems, measured);
    }
}
