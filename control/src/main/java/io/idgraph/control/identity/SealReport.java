package io.idgraph.control.identity;

import io.idgraph.replication.Holding;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a sealed node tells the others.
 *
 * @param directoryVersion that of its copy of the directory
 * @param holdings its logs, once it has read them and has saved all else that is said here. Null before
 */
public record SealReport(
        Seal seal,
        String address,
        long directoryVersion,
        long wallMillis,
        @Nullable List<Holding> holdings) {
    public static SealReport read(ByteReader in) {
        return new SealReport(
                Seal.read(in), in.string(), in.varint(), in.zigzag(), in.optional(item -> item.list(Holding::read)));
    }

    public void writeTo(ByteWriter out) {
        out.add(seal::writeTo)
                .string(address)
                .varint(directoryVersion)
                .zigzag(wallMillis)
                .optional(holdings, (all, to) -> to.list(all, Holding::write));
    }

    /** Whether it is ready, and waits for the same nodes as the other. */
    public boolean concursWith(SealReport other) {
        return holdings != null
                && directoryVersion == other.directoryVersion
                && seal.gone().equals(other.seal.gone());
    }

    Stream<Holding> logs() {
        return holdings == null ? Stream.empty() : holdings.stream();
    }
}
