package io.idgraph.backup.census;

import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.EpochHeader;
import io.idgraph.cluster.state.FormerHome;
import io.idgraph.cluster.state.HomeOwnership;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.OwnershipClaim;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.graph.policy.Policy;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one shard has of one tenant.
 *
 * @param position the tenant's when the slice here last changed
 * @param policy that of a home which is here or has been, in case the last one is lost
 */
record Part(
        TenantRef tenant,
        OwnershipClaim standing,
        long epoch,
        long position,
        @Nullable String whySetAside,
        boolean isFreed,
        @Nullable HomeState home,
        @Nullable Policy policy) {

    private static final long POSITION_BEFORE_ANY_LEAP = (1L << 32) - 1;

    /**
     * @param certainPosition the last that clients can have seen with the meaning that it has here
     * @param epochsAccepted see {@link HomeReplica#epochsAccepted}
     * @param sliceEpochs see {@link View#sliceEpochs}
     */
    record HomeState(
            long position,
            long certainPosition,
            boolean isUnfinished,
            boolean mayBeOldReplay,
            SortedMap<Integer, List<Long>> epochsAccepted,
            SortedMap<Integer, Long> sliceEpochs) {

        static HomeState read(ByteReader in) {
            var home = new HomeState(in.varint(), in.varint(), in.bool(), in.bool(), new TreeMap<>(), new TreeMap<>());
            in.list(item -> home.epochsAccepted.put(item.smallVarint(), item.list(ByteReader::zigzag)));
            in.list(item -> home.sliceEpochs.put(item.smallVarint(), item.varint()));
            return home;
        }

        void writeTo(ByteWriter out) {
            out.varint(position).varint(certainPosition).bool(isUnfinished).bool(mayBeOldReplay);
            out.list(
                    epochsAccepted.entrySet(),
                    (slice, item) ->
                            item.varint(slice.getKey()).list(slice.getValue(), (epoch, to) -> to.zigzag(epoch)));
            out.list(
                    sliceEpochs.entrySet(),
                    (slice, item) -> item.varint(slice.getKey()).varint(slice.getValue()));
        }
    }

    /** To be called between changes. */
    static Part of(int shard, TenantReplica tenant) {
        HomeOwnership ownership = tenant.ownership();
        HomeReplica home = ownership.active() != null ? ownership.active() : ownership.leaving();
        return new Part(
                tenant.ref(),
                ownership.standing(shard),
                tenant.slice().epoch(),
                tenant.slice().position(),
                tenant.whySetAside(),
                tenant.isDropped(),
                home == null
                        ? null
                        : new HomeState(
                                home.rules().position(),
                                home.certainPosition(),
                                tenant.isUnfinished(),
                                tenant.mayBeOldReplay(),
                                home.epochsAccepted(),
                                home.view().sliceEpochs()),
                ownership.policy());
    }

    static Part none(int shard, TenantRef tenant) {
        return new Part(tenant, OwnershipClaim.without(shard, 0, EpochHeader.NO_SHARD), 0, 0, null, false, null, null);
    }

    static Part read(ByteReader in) {
        return new Part(
                TenantRef.read(in),
                OwnershipClaim.read(in),
                in.varint(),
                in.varint(),
                in.optional(ByteReader::string),
                in.bool(),
                in.optional(HomeState::read),
                in.optional(Policy::read));
    }

    void writeTo(ByteWriter out) {
        standing.writeTo(tenant.writeTo(out)).varint(epoch).varint(position);
        out.optional(whySetAside, (text, to) -> to.string(text)).bool(isFreed);
        out.optional(home, HomeState::writeTo).optional(policy, Policy::writeTo);
    }

    int shard() {
        return standing.shard();
    }

    long certainPosition() {
        return home == null ? position : home.certainPosition();
    }

    /** Up to 0.3.0 a replay's last entry leapt past the tenant that it was read from, and nothing else marked its end. */
    boolean showsUnfinished(Part replay) {
        return whySetAside != null
                && tenant.seed() == replay.tenant.seed()
                && tenant.id() < replay.tenant.id()
                && replay.home != null
                && replay.home.mayBeOldReplay()
                && replay.standing.position() <= (isFreed ? POSITION_BEFORE_ANY_LEAP : standing.position());
    }

    boolean hasRecords() {
        return home != null || epoch > 0;
    }

    /** Itself, and all that it names. */
    Stream<Integer> shards() {
        return Stream.of(
                        Stream.of(shard(), standing.successor()),
                        standing.formerHomes().stream().map(FormerHome::shard),
                        home == null ? Stream.<Integer>empty() : home.epochsAccepted().keySet().stream())
                .flatMap(ids -> ids)
                .filter(id -> id != EpochHeader.NO_SHARD);
    }
}
