package io.idgraph.control.message;

import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.api.ShardLoad;
import io.idgraph.control.api.ShardLoad.TenantLoad;
import io.idgraph.control.catalog.Lists;
import io.idgraph.platform.Problem;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.OptionalLong;

/**
 * A node's heartbeat.
 *
 * @param incarnation absent while the node cannot trust its disk
 * @param healthy whether it can write, and has every replica that it should
 * @param loads those of the shards it leads; sent only now and then
 */
public record Report(
        NodeInfo info,
        OptionalLong incarnation,
        boolean healthy,
        List<Lead> leads,
        List<Problem> problems,
        List<ShardLoad> loads) {
    /** A group that the node leads. */
    public record Lead(int group, List<String> voters, boolean settled) {}

    public static Report read(ByteReader in) {
        return new Report(
                NodeInfo.read(in),
                in.bool() ? OptionalLong.of(in.i64()) : OptionalLong.empty(),
                in.bool(),
                in.list(lead -> new Lead(lead.smallVarint(), Lists.readNodes(lead), lead.bool())),
                in.list(Problem::read),
                in.list(load -> new ShardLoad(load.smallVarint(), load.varint(), load.list(Report::readTenant))));
    }

    public void writeTo(ByteWriter out) {
        info.writeTo(out);
        out.bool(incarnation.isPresent());
        incarnation.ifPresent(out::i64);
        out.bool(healthy);
        out.list(leads, (lead, item) -> {
            Lists.writeNodes(lead.voters(), item.varint(lead.group()));
            item.bool(lead.settled());
        });
        out.list(problems, Problem::writeTo);
        out.list(
                loads,
                (load, item) ->
                        item.varint(load.shard()).varint(load.bytes()).list(load.tenants(), Report::writeTenant));
    }

    public Report withLoads(List<ShardLoad> measured) {
        return new Report(info, incarnation, healthy, leads, problems, measured);
    }

    private static TenantLoad readTenant(ByteReader in) {
        return new TenantLoad(in.smallVarint(), in.varint(), (int) in.zigzag(), in.varint(), Lists.readShards(in));
    }

    private static void writeTenant(TenantLoad load, ByteWriter out) {
        out.varint(load.tenant()).varint(load.bytes()).zigzag(load.homeMoves()).varint(load.events());
        Lists.writeShards(load.slices(), out);
    }
}
