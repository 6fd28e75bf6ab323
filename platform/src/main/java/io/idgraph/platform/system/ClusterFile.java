package io.idgraph.platform.system;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.Checksum;
import io.idgraph.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file that says whose a data directory is: a CRC-32C, the format version, the node's ID, its cluster's, and since
 * release 0.4.0 the directory's lineage.
 *
 * @param node empty from formatting until the first start
 */
record ClusterFile(String node, ClusterId cluster, Lineage lineage) {
    static final String NAME = "cluster";
    static final ClusterFile FORMATTED = new ClusterFile("", ClusterId.NONE, Lineage.NONE);

    private static final Logger LOG = LoggerFactory.getLogger(ClusterFile.class);
    private static final int FORMAT = 1;

    /** Null if there is none, or if it is damaged. */
    static @Nullable ClusterFile load(Path directory) throws IOException {
        Path file = directory.resolve(NAME);
        if (!Files.exists(file)) {
            return null;
        }
        var in = new ByteReader(readOrEmpty(file));
        if (in.remaining() <= Integer.BYTES || in.i32() != Checksum.of(in.array(), in.position(), in.remaining())) {
            LOG.warn("{} is damaged, so this node will ask its seeds which cluster it is in", file);
            return null;
        }
        try {
            in.requireVersion(file.toString(), FORMAT);
            return new ClusterFile(in.string(), ClusterId.read(in), in.hasMore() ? Lineage.read(in) : Lineage.NONE);
        } catch (MalformedException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    void save(Path directory) throws IOException {
        byte[] body = new ByteWriter()
                .u8(FORMAT)
                .string(node)
                .add(cluster::writeTo)
                .add(lineage::writeTo)
                .toBytes();
        OwnerOnly.write(
                directory,
                NAME,
                new ByteWriter()
                        .i32(Checksum.of(body, 0, body.length))
                        .raw(body)
                        .toBytes());
    }

    private static byte[] readOrEmpty(Path file) {
        try {
            return Files.readAllBytes(file);
        } catch (IOException e) {
            LOG.warn("Cannot read {}: {}", file, e.toString());
            return new byte[0];
        }
    }
}
