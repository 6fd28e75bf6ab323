package io.idgraph.control.identity;

import io.idgraph.control.api.Levels;
import io.idgraph.platform.Disk;
import io.idgraph.platform.WholeFile;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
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
 */
record ClusterFile(
        String node,
        ClusterId cluster,
        @Nullable Seal seal,
        @Nullable RestorePlan plan,
        int level) {
    static final ClusterFile FORMATTED = new ClusterFile("", ClusterId.NONE, null, null, Levels.FIRST);

    private static final Logger LOG = LoggerFactory.getLogger(ClusterFile.class);
    private static final String NAME = "cluster";
    private static final int FORMAT = 2;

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
                isSecondVersion ? in.smallVarint() : Levels.FIRST);
    }

    CompletableFuture<Void> save(Disk disk) {
        return new WholeFile(disk, NAME)
                .save(new ByteWriter()
                        .u8(FORMAT)
                        .string(node)
                        .add(cluster::writeTo)
                        .optional(seal, Seal::writeTo)
                        .optional(plan, RestorePlan::writeTo)
                        .varint(level)
                        .toBytes());
    }

    boolean isSealed() {
        return seal != null && plan == null;
    }

    ClusterFile with(ClusterId next) {
        return new ClusterFile(node, next, seal, plan, level);
    }

    ClusterFile at(int next) {
        return new ClusterFile(node, cluster, seal, plan, next);
    }

    ClusterFile sealedBy(@Nullable Seal next) {
        return new ClusterFile(node, cluster, next, null, level);
    }
}
