package io.idgraph.platform.system;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What tells a restored cluster from its source, which has the same {@link ClusterId}. If a copied directory first
 * meets a peer on a copy too, it has nothing to do with the directory that the peer's was copied from. So a lone copy
 * joins the nodes that it finds, and copies that have found each other keep out their source.
 * A copy that this directory's source had already met is from no restore of both, so nothing changes towards it.
 *
 * @param sourcesOfPeers by peer, the directory that is kept out or 0, as settled when this one first met that peer
 * @param copiesMet by peer, the copy that this directory or its sources last met it on, and the source then kept out
 */
record Lineage(Origin origin, SortedMap<String, Long> sourcesOfPeers, SortedMap<String, Origin> copiesMet) {
    static final Lineage NONE = new Lineage(Origin.NONE, new TreeMap<>(), new TreeMap<>());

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
        var lineage = new Lineage(Origin.read(in), new TreeMap<>(), new TreeMap<>());
        in.list(item -> lineage.sourcesOfPeers.put(item.string(), item.i64()));
        if (in.hasMore()) {
            in.list(item -> lineage.copiesMet.put(item.string(), Origin.read(item)));
        }
        return lineage;
    }

    void writeTo(ByteWriter out) {
        out.add(origin::writeTo)
                .list(
                        sourcesOfPeers.entrySet(),
                        (peer, item) -> item.string(peer.getKey()).i64(peer.getValue()))
                .list(copiesMet.entrySet(), (peer, item) -> peer.getValue().writeTo(item.string(peer.getKey())));
    }

    Lineage foundIn(long directory) {
        return directory == origin.directory()
                ? this
                : new Lineage(new Origin(directory, origin.directory()), new TreeMap<>(), copiesMet);
    }

    Lineage havingMet(Hello peer) {
        Origin theirs = peer.origin();
        var sources = new TreeMap<>(sourcesOfPeers);
        var copies = new TreeMap<>(copiesMet);
        if (origin.source() != 0) {
            Origin known = copiesMet.getOrDefault(peer.node(), theirs);
            sources.putIfAbsent(peer.node(), (known.directory() == theirs.directory() ? known : theirs).source());
        }
        if (theirs.source() != 0) {
            copies.put(peer.node(), new Origin(theirs.directory(), sources.getOrDefault(peer.node(), 0L)));
        }
        return new Lineage(origin, sources, copies);
    }

    boolean hasLeftBehind(Hello peer) {
        return Long.valueOf(peer.origin().directory()).equals(sourcesOfPeers.get(peer.node()));
    }
}
