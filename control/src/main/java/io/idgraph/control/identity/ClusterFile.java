package io.idgraph.control.identity;

import io.idgraph.control.api.Levels;
import io.idgraph.platform.Disk;
import io.idgraph.platform.WholeFile;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file that says whose a data directory is.
 *
 * @param node empty until the first start
 * @param seal that of the last restore, if any
 * @param plan how that restore went on, or null while the node is sealed
 * @param level the highest that anything in the directory may have
 * @param earlier those since the last restore that went on here, oldest first
 */
record ClusterFile(
        String node,
        ClusterId cluster,
        @Nullable Seal seal,
        @Nullable RestorePlan plan,
        int level,
        List<EarlierSeal> earlier) {
    static final ClusterFile FORMATTED = new ClusterFile("", ClusterId.NONE, null, null, Levels.FIRST, List.of());

    private static final Logger LOG = LoggerFactory.getLogger(ClusterFile.class);
    private static final String NAME = "cluster";
    private static final int FORMAT = 2;

    /** No more fit in a handshake. */
    private static final int EARLIER_MAX = 2;

    /** Null if there is none, or if it is damaged. */
    static @Nullable ClusterFile load(Disk disk) throws IOException {
        ByteReader in;
        try {
            in = new WholeFile(disk, NAME).load();
        } catch (IOException | MalformedException e) {
            LOG.warn(
                    "The file {} is damaged, so this node will ask its seeds which cluster it is in: {}",
                    NAME,
                    e.toString());
            return null;
        }
        try {
            return in == null ? null : read(in);
        } catch (MalformedException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private static ClusterFile read(ByteReader in) {
        boolean isSecondVersion = in.requireVersion("the file " + NAME, FORMAT) > 1;
        return new ClusterFile(
                in.string(),
                ClusterId.read(in),
                isSecondVersion ? in.optional(Seal::read) : null,
                isSecondVersion ? in.optional(RestorePlan::read) : null,
                isSecondVersion ? in.smallVarint() : Levels.FIRST,
                isSecondVersion && in.hasMore() ? in.list(EarlierSeal::read) : List.of());
    }

    CompletableFuture<Void> save(Disk disk) {
        ByteWriter out = new ByteWriter()
                .u8(FORMAT)
                .string(node)
                .add(cluster::writeTo)
                .optional(seal, Seal::writeTo)
                .optional(plan, RestorePlan::writeTo)
                .varint(level);
        return new WholeFile(disk, NAME)
                .save((earlier.isEmpty() ? out : out.list(earlier, EarlierSeal::writeTo)).toBytes());
    }

    boolean isSealed() {
        return seal != null && plan == null;
    }

    ClusterFile with(ClusterId next) {
        return new ClusterFile(node, next, seal, plan, level, earlier);
    }

    ClusterFile at(int next) {
        return new ClusterFile(node, cluster, seal, plan, next, earlier);
    }

    ClusterFile sealedBy(@Nullable Seal next) {
        return new ClusterFile(node, cluster, next, null, level, earlier);
    }

    ClusterFile markedBy(Seal next) {
        if (seal == null || seal.number() == Seal.UNDRAWN) {
            return sealedBy(next);
        }
        List<EarlierSeal> all = Stream.concat(
                        isSealed() ? earlier.stream() : Stream.empty(),
                        Stream.of(new EarlierSeal(seal.withGone(List.of()), plan)))
                .toList();
        return new ClusterFile(
                node, cluster, next, null, level, all.subList(Math.max(0, all.size() - EARLIER_MAX), all.size()));
    }
}
