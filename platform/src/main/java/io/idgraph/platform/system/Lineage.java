package io.idgraph.platform.system;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What tells a restored cluster from its source, which has the same {@link ClusterId}. If a copied directory first
 * meets a peer on a copy too, it has nothing to do with the directory that the peer's was copied from. So a lone copy
 * joins the nodes that it finds, and copies that have found each other keep out their source.
 *
 * @param sourcesOfPeers by peer, the source of the first directory that this one met it on
 */
record Lineage(Origin origin, SortedMap<String, Long> sourcesOfPeers) {
    static final Lineage NONE = new Lineage(Origin.NONE, new TreeMap<>());

    /** The identities of a directory, and of the one that it was copied from or 0. */
    record Origin(long directory, long source) {
        static final Origin NONE = new Origin(0, 0);

        static Origin read(ByteReader in) {
            return new Origin(in.i64(), in.i64());
        }

        void writeTo(ByteWriter out) {
            out.i64(directory).i64(source);
        }
    }

    static Lineage read(ByteReader in) {
        var lineage = new Lineage(Origin.read(in), new TreeMap<>());
        in.list(item -> lineage.sourcesOfPeers.put(item.string(), item.i64()));
        return lineage;
    }

    void writeTo(ByteWriter out) {
        out.add(origin::writeTo)
                .list(
                        sourcesOfPeers.entrySet(),
                        (peer, item) -> item.string(peer.getKey()).i64(peer.getValue()));
    }

    Lineage foundIn(long directory) {
        return directory == origin.directory()
                ? this
                : new Lineage(new Origin(directory, origin.directory()), new TreeMap<>());
    }

    Lineage havingMet(Hello peer) {
        if (origin.source() == 0 || sourcesOfPeers.containsKey(peer.node())) {
            return this;
        }
        var sources = new TreeMap<>(sourcesOfPeers);
        sources.put(peer.node(), peer.origin().source());
        return new Lineage(origin, sources);
    }

    boolean hasLeftBehind(Hello peer) {
        return Long.valueOf(peer.origin().directory()).equals(sourcesOfPeers.get(peer.node()));
    }
}
