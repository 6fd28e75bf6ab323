package io.idgraph.platform.system;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What tells a restored cluster from its source, which has the same {@link ClusterId}. If a copied directory first
 * meets a peer on a copy too, it has nothing to do with the directory that the peer's was copied from. So a lone copy
 * joins the nodes that it finds, and copies that have found each other keep out their source.
 * A copy that this directory's source had already met is from no restore of both, so nothing changes towards it. Nor
 * does it towards any peer, once half of those that the source knew have taken this copy in on the same directories.
 *
 * @param sourcesOfPeers by peer, the directory that is kept out or 0, as settled when this one first met that peer
 * @param met by peer, the directory that this one or its sources last met it on, and the source then kept out
 * @param metBySource the same when this directory was copied, until it is known to have stayed in that cluster
 */
record Lineage(
        Origin origin,
        SortedMap<String, Long> sourcesOfPeers,
        SortedMap<String, Origin> met,
        SortedMap<String, Origin> metBySource) {
    static final Lineage NONE = new Lineage(Origin.NONE, new TreeMap<>(), new TreeMap<>(), new TreeMap<>());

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
        Origin origin = Origin.read(in);
        var sources = new TreeMap<String, Long>();
        in.list(item -> sources.put(item.string(), item.i64()));
        return new Lineage(origin, sources, readOrigins(in), readOrigins(in));
    }

    private static SortedMap<String, Origin> readOrigins(ByteReader in) {
        var origins = new TreeMap<String, Origin>();
        if (in.hasMore()) {
            in.list(item -> origins.put(item.string(), Origin.read(item)));
        }
        return origins;
    }

    void writeTo(ByteWriter out) {
        out.add(origin::writeTo)
                .list(
                        sourcesOfPeers.entrySet(),
                        (peer, item) -> item.string(peer.getKey()).i64(peer.getValue()));
        for (SortedMap<String, Origin> origins : List.of(met, metBySource)) {
            out.list(origins.entrySet(), (peer, item) -> peer.getValue().writeTo(item.string(peer.getKey())));
        }
    }

    Lineage foundIn(long directory) {
        return directory == origin.directory()
                ? this
                : new Lineage(new Origin(directory, origin.directory()), new TreeMap<>(), met, met);
    }

    Lineage havingMet(Hello peer) {
        Origin theirs = peer.origin();
        var sources = new TreeMap<>(sourcesOfPeers);
        if (origin.source() != 0) {
            Origin known = met.getOrDefault(peer.node(), theirs);
            sources.putIfAbsent(peer.node(), (known.directory() == theirs.directory() ? known : theirs).source());
        }
        var directories = new TreeMap<>(met);
        directories.put(peer.node(), new Origin(theirs.directory(), sources.getOrDefault(peer.node(), 0L)));
        var next = new Lineage(origin, sources, directories, metBySource);
        return next.hasStayed() ? next.keepingOutWhatItsSourceDid() : next;
    }

    private boolean hasStayed() {
        long unmoved = sourcesOfPeers.keySet().stream()
                .filter(peer ->
                        metBySource.containsKey(peer) && directoryOf(peer, met) == directoryOf(peer, metBySource))
                .count();
        return unmoved > 0 && 2 * unmoved >= metBySource.size();
    }

    private Lineage keepingOutWhatItsSourceDid() {
        var sources = new TreeMap<>(sourcesOfPeers);
        var directories = new TreeMap<>(met);
        metBySource.forEach((peer, known) -> {
            sources.put(peer, known.source());
            directories.put(peer, new Origin(directoryOf(peer, met), known.source()));
        });
        return new Lineage(origin, sources, directories, new TreeMap<>());
    }

    private static long directoryOf(String peer, SortedMap<String, Origin> origins) {
        return origins.getOrDefault(peer, Origin.NONE).directory();
    }

    boolean hasLeftBehind(Hello peer) {
        return Long.valueOf(peer.origin().directory()).equals(sourcesOfPeers.get(peer.node()));
    }
}
