package io.idgraph.graph.query;

import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Gathers questions into one message for each shard and round, and hands each reply to whoever asked. A question asked
 * while replies are being taken goes out in the next round.
 */
public final class Rounds {
    /** Takes the reply to one question. */
    public interface Reply {
        /**
         * The reply shows its slice exactly as it was at {@code exactAt}, which is never before the read's position.
         */
        void take(ByteReader in, long exactAt);
    }

    private record Message(ByteWriter questions, List<Reply> replies) {}

    public final Keys keys;
    final Placement placement;
    public final long position;

    private final List<Runnable> afterRound = new ArrayList<>();
    private SortedMap<Integer, Message> next = new TreeMap<>();
    private SortedMap<Integer, Message> sent = new TreeMap<>();
    private long oldestShown = Long.MAX_VALUE;
    private long newestShown;

    Rounds(Keys keys, Placement placement, long position) {
        this.keys = keys;
        this.placement = placement;
        this.position = position;
    }

    /** Returns the writer for the question's arguments. */
    public ByteWriter ask(int shard, ReadOp question, Reply reply) {
        Message message = next.computeIfAbsent(shard, _ -> new Message(new ByteWriter(), new ArrayList<>()));
        message.replies.add(reply);
        return message.questions.constant(question);
    }

    public ByteWriter askOwnerOf(long key, ReadOp question, Reply reply) {
        return ask(placement.shardOfKey(key), question, reply);
    }

    /** One past the last key of the range that has this one, all of which one slice holds. */
    long endOfRange(long key) {
        return Keys.firstKeyOf(placement.rangeEnd(Keys.point(key)));
    }

    /** Runs a step once every question asked so far has its reply, and so has any that those replies led to. */
    public void whenAnswered(Runnable step) {
        afterRound.add(step);
    }

    /** The position of all the replies, for a read of records that have no versions to prove any other. */
    long commonPosition() {
        if (oldestShown != newestShown) {
            throw new OvertakenException();
        }
        return newestShown;
    }

    public <R> ScatterGather<R> gather(Supplier<R> result) {
        return new ScatterGather<>() {
            @Override
            public SortedMap<Integer, byte[]> nextRound() {
                return send();
            }

            @Override
            public void answer(int shard, long slicePosition, byte[] reply) {
                ByteReader in = new ByteReader(reply);
                // A slice that is behind the position has had no write since, so it is exact there too.
                long exactAt = Math.max(position, slicePosition);
                oldestShown = Math.min(oldestShown, exactAt);
                newestShown = Math.max(newestShown, exactAt);
                Objects.requireNonNull(sent.get(shard)).replies.forEach(taker -> taker.take(in, exactAt));
            }

            @Override
            public R result() {
                return result.get();
            }
        };
    }

    private SortedMap<Integer, byte[]> send() {
        // The newest step first, so that a step's own follow-ups are done before an outer step runs.
        while (next.isEmpty() && !afterRound.isEmpty()) {
            afterRound.removeLast().run();
        }
        sent = next;
        next = new TreeMap<>();
        SortedMap<Integer, byte[]> round = new TreeMap<>();
        sent.forEach((shard, message) -> round.put(shard, message.questions.toBytes()));
        return round;
    }
}
