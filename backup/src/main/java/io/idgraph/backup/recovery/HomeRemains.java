package io.idgraph.backup.recovery;

import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.state.FormerHome;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A tenant's home as a recovery finds it, in office or stopped on its way to another shard.
 *
 * @param unearned what a leap has added to its position, while its only entries since are from before the loss
 * @param certainPosition the one before those entries, or else its position
 * @param repairedBefore see {@code LogSource#repairedBefore}
 * @param logParts the shards that have its log, oldest first, each with the position at which its part ends
 * @param epochs for each shard whose records it needs, see {@link HomeReplica#epochsAccepted}
 */
record HomeRemains(
        int shard,
        long position,
        long digest,
        long unearned,
        long certainPosition,
        int moves,
        long repairedBefore,
        long lastId,
        boolean hasGiantLine,
        List<FormerHome> logParts,
        Map<Integer, List<Long>> epochs) {
    static HomeRemains of(Shard shard, int tenant, HomeReplica home) {
        List<FormerHome> logParts = new ArrayList<>(home.formerHomes());
        logParts.add(new FormerHome(shard.id(), shard.histories().log().lastPosition(tenant)));
        long position = home.rules().position();
        return new HomeRemains(
                shard.id(),
                position,
                home.chain().digest(),
                position - home.rank(),
                home.certainPosition(),
                home.moves(),
                home.rules().repairs().earliestSplit(),
                home.rules().lastId(),
                home.rules().giantLine().isSet(),
                logParts,
                home.epochsAccepted());
    }

    static HomeRemains read(ByteReader in) {
        var home = new HomeRemains(
                in.smallVarint(),
                in.varint(),
                in.i64(),
                in.varint(),
                in.varint(),
                in.smallVarint(),
                in.varint(),
                in.varint(),
                in.bool(),
                in.list(FormerHome::read),
                new TreeMap<>());
        in.list(item -> home.epochs.put(item.smallVarint(), item.list(ByteReader::zigzag)) == null);
        return home;
    }

    void writeTo(ByteWriter out) {
        out.varint(shard)
                .varint(position)
                .i64(digest)
                .varint(unearned)
                .varint(certainPosition)
                .varint(moves)
                .varint(repairedBefore)
                .varint(lastId)
                .bool(hasGiantLine);
        out.list(logParts, FormerHome::writeTo);
        out.list(
                epochs.entrySet(),
                (slice, item) -> item.varint(slice.getKey()).list(slice.getValue(), (epoch, to) -> to.zigzag(epoch)));
    }

    /** The position as it was given out, if it is the home's own. */
    long asGivenOut(long seen) {
        return seen == position ? position - unearned : seen;
    }

    /** It lies before the position only if an entry failed halfway. */
    long logEnd() {
        return logParts.stream().mapToLong(FormerHome::throughPosition).max().orElseThrow();
    }
}
