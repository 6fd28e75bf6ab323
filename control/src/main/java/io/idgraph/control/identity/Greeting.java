package io.idgraph.control.identity;

import io.idgraph.control.api.Levels;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node says of its identity in a handshake.
 *
 * @param seal that of its last restore, also once that is over, so that nodes which have yet to hear the plan let it in
 */
record Greeting(
        ClusterId cluster,
        @Nullable Seal seal,
        boolean isSealed,
        long directoryVersion,
        int level,
        Levels levels,
        List<Seal> earlier) {
    static Greeting of(ClusterFile file, long directoryVersion, Levels levels) {
        Seal seal = file.seal();
        return new Greeting(
                file.cluster(),
                seal == null ? null : seal.withGone(List.of()),
                file.isSealed(),
                directoryVersion,
                file.level(),
                levels,
                file.earlier().stream().map(EarlierSeal::seal).toList());
    }

    /** A later release may append to it, and must change nothing else. */
    static Greeting read(ByteReader in) {
        return new Greeting(
                ClusterId.read(in),
                in.optional(Seal::read),
                in.bool(),
                in.varint(),
                in.smallVarint(),
                Levels.read(in),
                in.hasMore() ? in.list(Seal::read) : List.of());
    }

    byte[] toBytes() {
        ByteWriter out = new ByteWriter()
                .add(cluster::writeTo)
                .optional(seal, Seal::writeTo)
                .bool(isSealed)
                .varint(directoryVersion)
                .varint(level)
                .add(levels::writeTo);
        return (earlier.isEmpty() ? out : out.list(earlier, Seal::writeTo)).toBytes();
    }

    /** A node that has no directory yet knows only the level that its release would begin at. */
    int provenLevel() {
        return directoryVersion > 0 ? level : Levels.FIRST;
    }

    /** As opposed to a release that only waits to raise it. */
    boolean runsAtFirstLevel() {
        return level == Levels.FIRST && levels.contains(level);
    }

    boolean isEmpty() {
        return !isSealed && !cluster.isKnown();
    }

    boolean sharesRestoreWith(Greeting other) {
        return seal != null && other.seal != null && seal.gathersWith(other.seal);
    }

    boolean isOnSideOf(Greeting other) {
        return isSealed == other.isSealed && (isSealed ? sharesRestoreWith(other) : cluster.agreesWith(other.cluster));
    }

    @Override
    public String toString() {
        return isSealed && seal != null
                ? cluster + ", marked with the token " + seal.mark().token()
                : cluster.toString();
    }
}
