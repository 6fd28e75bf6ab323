package io.idgraph.cluster.state;

import io.idgraph.cluster.history.ChainLink;
import io.idgraph.graph.policy.Edition;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The digest of a tenant's log. Each batch or policy adds its first position, the gap in the profile IDs before it and its
 * bytes, so two histories that part never have the same digest again. It begins with the entry that starts the fourth
 * edition, since only that is a point at which all replicas of an upgraded tenant agree to begin.
 */
public final class LogChain {
    /** That of the newest record that has begun to run. */
    private ChainLink current = ChainLink.NONE;

    private boolean isMidRecord;
    private long changesDigest;
    private long skipped;
    /** A replay keeps the digests that its records had, also where it cuts a batch in two. */
    private final Deque<ChainLink> replayed = new ArrayDeque<>(0);

    /** Through the last record that is in the log. */
    public long digest() {
        return isMidRecord ? current.previous() : current.digest();
    }

    /** Through the last batch that changed a profile, which is all that a reader of the changes can know. */
    public long changesDigest() {
        return changesDigest;
    }

    /** The next records take these links in place of new ones. */
    void expect(List<ChainLink> links) {
        replayed.clear();
        links.stream().filter(link -> !link.isNone()).forEach(replayed::add);
    }

    void leapt(long positions) {
        skipped = positions;
    }

    /** To be called once for each record, before any of its changes are kept. */
    public void begin(Edition edition, long firstPosition, long endOfIdGap, int checksum) {
        if (!replayed.isEmpty()) {
            current = replayed.remove();
        } else if (edition.compareTo(Edition.FOURTH) >= 0) {
            long digest = mix(mix(mix(current.digest(), firstPosition), endOfIdGap), checksum);
            current = new ChainLink(skipped, current.digest(), digest == 0 ? 1 : digest);
        }
        skipped = 0;
        isMidRecord = true;
    }

    public ChainLink linkOfChanges() {
        var link = new ChainLink(0, changesDigest, current.digest());
        changesDigest = current.digest();
        return link;
    }

    /** Gives the link with which the record enters the log. */
    public ChainLink end() {
        isMidRecord = false;
        return current;
    }

    public void writeTo(ByteWriter out) {
        out.add(current::writeTo).bool(isMidRecord).i64(changesDigest).varint(skipped);
        out.list(replayed, ChainLink::writeTo);
    }

    public void restore(ByteReader in) {
        current = ChainLink.read(in);
        isMidRecord = in.bool();
        changesDigest = in.i64();
        skipped = in.varint();
        expect(in.list(ChainLink::read));
    }

    /** SplitMix64's finaliser. It is spelt out, since digests are stored and a library's may change. */
    private static long mix(long digest, long value) {
        long bits = (digest ^ value) + 0x9E3779B97F4A7C15L;
        bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
        return bits ^ (bits >>> 31);
    }
}
