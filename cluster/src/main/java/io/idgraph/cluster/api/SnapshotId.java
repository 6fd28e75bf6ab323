package io.idgraph.cluster.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HexFormat;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One attempt at a tenant's snapshot. Its name has all that the schedule needs, so a listing replaces many reads.
 *
 * @param release the {@link #RELEASE} of the code that took it
 * @param nonce keeps two attempts apart, whatever the clocks say
 */
public record SnapshotId(long cluster, long lineage, long begunMillis, int release, int nonce) {
    /** Raise it with the rules or the stored formats. Every tenant then gets a new snapshot after the upgrade. */
    public static final int RELEASE = 5;

    private static final Pattern NAME = Pattern.compile("([0-9a-f]{16})-r(\\d{1,9})-([0-9a-f]{8})");

    public static SnapshotId begin(long cluster, long lineage, long nowMillis, RandomGenerator random) {
        return new SnapshotId(cluster, lineage, nowMillis, RELEASE, random.nextInt());
    }

    public static SnapshotId read(ByteReader in) {
        return new SnapshotId(in.i64(), in.i64(), in.i64(), in.smallVarint(), in.i32());
    }

    public void writeTo(ByteWriter out) {
        out.i64(cluster).i64(lineage).i64(begunMillis).varint(release).i32(nonce);
    }

    public static Optional<SnapshotId> parse(long cluster, long lineage, String name) {
        Matcher parts = NAME.matcher(name);
        return parts.matches()
                ? Optional.of(new SnapshotId(
                        cluster,
                        lineage,
                        HexFormat.fromHexDigitsToLong(parts.group(1)),
                        Integer.parseInt(parts.group(2)),
                        HexFormat.fromHexDigits(parts.group(3))))
                : Optional.empty();
    }

    public String name() {
        return HexFormat.of().toHexDigits(begunMillis) + "-r" + release + "-"
                + HexFormat.of().toHexDigits(nonce);
    }
}
