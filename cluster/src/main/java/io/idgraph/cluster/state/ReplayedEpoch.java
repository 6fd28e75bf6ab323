package io.idgraph.cluster.state;

import io.idgraph.cluster.history.ChainLink;
import io.idgraph.graph.epoch.EpochPlan;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/**
 * What an epoch of replayed records has that one of new events lacks.
 *
 * @param before the position just before its first event, which is past the home's if a leap comes between
 * @param endOfIdGap that of its first record. No later one has a gap
 * @param links one for each batch
 */
public record ReplayedEpoch(long before, long endOfIdGap, List<ChainLink> links) {
    public static ReplayedEpoch read(ByteReader in) {
        return new ReplayedEpoch(in.varint(), in.varint(), in.list(ChainLink::read));
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.varint(before).varint(endOfIdGap).list(links, ChainLink::writeTo);
    }

    /** See {@link HomeReplica#beginEpoch}. */
    public EpochPlan begin(HomeReplica home, EpochHeader header, ByteReader entry, long freshAt) {
        home.requireAt(header);
        home.prepareReplay(header.afterPosition(), before, links);
        EpochPlan plan = home.beginEpoch(header, entry, freshAt);
        home.idGap().leaveThrough(endOfIdGap, home.rules());
        return plan;
    }
}
