package io.idgraph.replication.log;

import io.idgraph.replication.model.DiskMark;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What a disk knows of its own past and of its peers' disks. It is kept in the log, so it goes back when that does. */
public final class DiskHistory {
    private static final int RUNS_MAX = 32;
    private static final int PEERS_MAX = 256;

    private long incarnation;
    private long generation;

    /** The last mark of each recent run of this generation, oldest first. */
    private final List<DiskMark> runs = new ArrayList<>();

    private final Map<String, DiskMark> peers = new TreeMap<>();

    /** The disk has gone back, perhaps to before the founding of some of its groups. */
    boolean mayLackGroups;

    /** Segments before this one were deleted on purpose. */
    long firstSegment;

    /** The latest wall time at which a mark was made, or 0 if none has been. */
    long markedMillis;

    LastWitnesses witnesses = LastWitnesses.NONE;

    DiskHistory(long incarnation, long generation) {
        this.incarnation = incarnation;
        this.generation = generation;
    }

    public long incarnation() {
        return incarnation;
    }

    public boolean mayLackGroups() {
        return mayLackGroups;
    }

    public LastWitnesses witnesses() {
        return witnesses;
    }

    public DiskMark mark() {
        return runs.getLast();
    }

    public void advance(long wallMillis) {
        markedMillis = Math.max(markedMillis, wallMillis);
        DiskMark last = runs.removeLast();
        runs.add(new DiskMark(generation, last.run(), last.runId(), last.count() + 1));
    }

    /** Whether this disk has been through the mark. One too old to check is given the benefit of the doubt. */
    public boolean accountsFor(DiskMark mark) {
        if (mark.generation() != generation) {
            return mark.generation() < generation;
        }
        return mark.run() < runs.getFirst().run()
                || runs.stream().anyMatch(run -> run.isSameRun(mark) && mark.count() <= run.count());
    }

    public DiskMark markOf(String peer) {
        return peers.getOrDefault(peer, DiskMark.NONE);
    }

    /** When there are too many, the marks of nodes that no longer share a group make room. */
    public void remember(String peer, DiskMark mark, Collection<String> groupMates) {
        if (peers.size() >= PEERS_MAX) {
            peers.keySet().retainAll(groupMates);
        }
        peers.put(peer, mark);
    }

    void startRun(long runId) {
        runs.add(new DiskMark(generation, runs.isEmpty() ? 0 : mark().run() + 1, runId, 0));
        if (runs.size() > RUNS_MAX) {
            runs.removeFirst();
        }
    }

    void startGeneration(long atLeast, long runId) {
        generation = Math.max(generation + 1, atLeast);
        mayLackGroups = true;
        runs.clear();
        startRun(runId);
    }

    void write(ByteWriter out) {
        out.constant(RecordKind.DISK)
                .i64(incarnation)
                .zigzag(generation)
                .bool(mayLackGroups)
                .varint(firstSegment)
                .zigzag(markedMillis);
        out.list(runs, DiskMark::write);
        out.list(peers.entrySet(), (peer, to) -> peer.getValue().write(to.string(peer.getKey())));
    }

    void read(ByteReader in) {
        incarnation = in.i64();
        generation = in.zigzag();
        mayLackGroups = in.bool();
        firstSegment = in.varint();
        markedMillis = in.zigzag();
        runs.clear();
        runs.addAll(in.list(DiskMark::read));
        peers.clear();
        for (int left = in.count(); left > 0; left--) {
            peers.put(in.string(), DiskMark.read(in));
        }
    }
}
