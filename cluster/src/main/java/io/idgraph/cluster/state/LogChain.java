package io.idgraph.cluster.state;

import io.idgraph.cluster.history.ChainLink;
import io.idgraph.graph.event.EventBatch;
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
 *
 * <p>The totals of usage begin there too, and go wherever the digest goes.
 */
public final class LogChain {
    // The link of the newest record that has begun to run. As an object it would cost each batch a cache miss.
    private long currentSkipped;
    private long previous;
    private long current;

    private boolean isMidRecord;
    private long changesDigest;
    private long skipped;
    private long unloggedRepairs;
    private long events;
    private long lookups;
    /** A replay keeps the digests that its records had, also where it cuts a batch in two. */
    private final Deque<ChainLink> replayed = new ArrayDeque<>(0);

    private boolean hasReplayed;

    /** Through the last record that is in the log. */
    public long digest() {
        return isMidRecord ? previous : current;
    }

    /** Through the last batch that changed a profile, which is all that a reader of the changes can know. */
    public long changesDigest() {
        return changesDigest;
    }

    /** How many of the log's events clients have sent. */
    public long events() {
        return events;
    }

    public long lookups() {
        return lookups;
    }

    /** To be called once for each batch, before it {@linkplain #end ends}. */
    public void countEvents(EventBatch batch) {
        if (current != 0) {
            events += batch.countFromClients();
        }
    }

    public void countLookups(long more) {
        lookups += more;
    }

    long prefetch() {
        return skipped + (hasReplayed ? 1 : 0);
    }

    /** The next records take these links in place of new ones. */
    void expect(List<ChainLink> links) {
        replayed.clear();
        links.stream().filter(link -> !link.isNone()).forEach(replayed::add);
        hasReplayed = !replayed.isEmpty();
    }

    void leapt(long positions) {
        skipped = positions;
    }

    /** A repair that finds nothing to do makes no entry, so the next record of events says how far repairs have come. */
    void repairedBefore(long position, Edition edition) {
        unloggedRepairs = edition.compareTo(Edition.FOURTH) >= 0 ? position : 0;
    }

    /** 0 if the log knows of all. */
    public long takeUnloggedRepairs() {
        long position = unloggedRepairs;
        unloggedRepairs = 0;
        return position;
    }

    /** To be called once for each record, before any of its changes are kept. */
    public void begin(Edition edition, long firstPosition, long endOfIdGap, int checksum) {
        if (hasReplayed) {
            setCurrent(replayed.remove());
            hasReplayed = !replayed.isEmpty();
        } else if (edition.compareTo(Edition.FOURTH) >= 0) {
            long digest = mix(mix(mix(current, firstPosition), endOfIdGap), checksum);
            setCurrent(new ChainLink(skipped, current, digest == 0 ? 1 : digest));
        }
        skipped = 0;
        isMidRecord = true;
    }

    public ChainLink linkOfChanges() {
        var link = new ChainLink(0, changesDigest, current);
        changesDigest = current;
        return link;
    }

    /** Gives the link with which the record enters the log. */
    public ChainLink end() {
        isMidRecord = false;
        return currentLink();
    }

    private ChainLink currentLink() {
        return new ChainLink(currentSkipped, previous, current);
    }

    private void setCurrent(ChainLink link) {
        currentSkipped = link.skipped();
        previous = link.previous();
        current = link.digest();
    }

    public void writeTo(ByteWriter out) {
        out.add(currentLink()::writeTo)
                .bool(isMidRecord)
                .i64(changesDigest)
                .varint(skipped)
                .varint(unloggedRepairs)
                .varint(events)
                .varint(lookups);
        out.list(replayed, ChainLink::writeTo);
    }

    public void restore(ByteReader in) {
        setCurrent(ChainLink.read(in));
        isMidRecord = in.bool();
        changesDigest = in.i64();
        skipped = in.varint();
        unloggedRepairs = in.varint();
        events = in.varint();
        lookups = in.varint();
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
