package io.idgraph.cluster.shard;

import io.idgraph.cluster.shard.Commands.DigestRange;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.SliceReplica;
import io.idgraph.graph.slice.RangeDigest;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * What one replica has made of the latest {@code DIGEST} commands. Each names a round and a range of one tenant's keys.
 * It has its place among that tenant's commands, so every replica digests the same moment.
 */
public final class Digests {
    private static final int ROUNDS_KEPT = 4;
    private static final int RECORDS_PER_RANGE = 512;
    private static final int BYTES_PER_WORK_UNIT = 128;

    private final SequencedMap<Long, Tally> byRound = new LinkedHashMap<>();

    /** How many of a round's commands have run, and the sum of their digests. */
    public record Tally(int commands, long sum) {
        public static final Tally NONE = new Tally(0, 0);

        public static Tally read(ByteReader in) {
            return new Tally(in.smallVarint(), in.i64());
        }

        public ByteWriter writeTo(ByteWriter out) {
            return out.varint(commands).i64(sum);
        }
    }

    /** Where a range from this key must end to take about one turn. A giant takes that by itself. */
    public static long endOfRange(TenantReplica tenant, long from) {
        long end = RangeDigest.endOfRange(tenant.slice().records(), from, RECORDS_PER_RANGE);
        HomeReplica home = tenant.ownership().active();
        return home == null
                ? end
                : Math.min(end, RangeDigest.endOfGiantsRange(home.rules().giants(), from, RECORDS_PER_RANGE));
    }

    public static Command command(TenantReplica tenant, long round, long from, long to) {
        return new DigestRange(round, from, to).commandFor(tenant.ref());
    }

    public Tally of(long round) {
        return byRound.getOrDefault(round, Tally.NONE);
    }

    /** Returns the work done. */
    long run(DigestRange range, int tenant, SliceReplica slice, @Nullable HomeReplica home) {
        long round = range.round();
        long from = range.from();
        long to = Math.min(range.to(), Keys.END);
        var digest = new RangeDigest();
        digest.add(slice.records(), from, to);
        digest.add(new ByteWriter().varint(tenant).varint(slice.epoch()).toBytes());
        if (home != null) {
            digest.add(home.rules().giants(), from, to);
            if (from == 0) {
                home.rules().forEachChunkBesideGiants(digest::add);
            }
        }
        Tally before = of(round);
        byRound.put(round, new Tally(before.commands + 1, before.sum + digest.value()));
        if (byRound.size() > ROUNDS_KEPT) {
            byRound.pollFirstEntry();
        }
        return digest.bytes() / BYTES_PER_WORK_UNIT;
    }
}
