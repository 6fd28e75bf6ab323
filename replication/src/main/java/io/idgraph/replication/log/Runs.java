package io.idgraph.replication.log;

import io.idgraph.platform.Loop;
import io.idgraph.replication.model.Run;
import io.idgraph.replication.model.Trust;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** This node's {@linkplain Run runs} since its disk was last known to have gone back, and the newest run of each peer. */
final class Runs {
    private static final int OWN_KEPT = 256;
    private static final int RANDOM_BITS = 16;

    /** Stands for the runs of a release that numbered none. */
    private static final long UNNUMBERED = 1;

    private final List<Long> own = new ArrayList<>(List.of(UNNUMBERED));
    private final Map<String, Run.Point> peers = new TreeMap<>();
    private long progress;

    /**
     * @param trust whether the new run holds all that the last one did. If that is unknown, peers may yet tell
     * @param after a number that the new run's must pass
     */
    Run begin(Loop loop, Trust trust, long after) {
        boolean isProven = trust == Trust.PROVEN;
        long last = own.getLast();
        long least = Math.max(Math.max(last, after), loop.wallMillis() << RANDOM_BITS);
        Run run = new Run(least + 1 + loop.random().nextInt(1 << RANDOM_BITS), isProven ? last : Run.NONE, progress);
        own.subList(0, trust.isForgetful() ? own.size() : Math.max(0, own.size() - OWN_KEPT))
                .clear();
        own.add(run.number());
        return run;
    }

    /** A start as a forgetful disk makes up for every run before it, whichever disk that had. */
    boolean accountsFor(Run.Point run) {
        return run.number() < own.getFirst() || (own.contains(run.number()) && run.progress() <= progress);
    }

    long advance(long steps) {
        progress += steps;
        return progress;
    }

    Run.Point ofPeer(String node) {
        return peers.getOrDefault(node, Run.Point.UNKNOWN);
    }

    void recordPeer(String node, Run.Point run, ByteWriter out) {
        peers.put(node, run);
        writePeer(node, run, out);
    }

    void forgetPeers(ByteWriter out) {
        List.copyOf(peers.keySet()).forEach(node -> recordPeer(node, Run.Point.UNKNOWN, out));
    }

    void writeOwn(ByteWriter out) {
        out.constant(RecordKind.OWN_RUNS)
                .list(own, (run, item) -> item.i64(run))
                .varint(progress);
    }

    void writeAll(ByteWriter out) {
        writeOwn(out);
        peers.forEach((node, run) -> writePeer(node, run, out));
    }

    void readOwn(ByteReader in) {
        List<Long> read = in.list(ByteReader::i64);
        progress = in.varint();
        if (!read.isEmpty()) {
            own.clear();
            own.addAll(read);
        }
    }

    void readPeer(ByteReader in) {
        peers.put(in.string(), Run.Point.read(in));
    }

    private static void writePeer(String node, Run.Point run, ByteWriter out) {
        run.write(out.constant(RecordKind.PEER_RUN).string(node));
    }
}
