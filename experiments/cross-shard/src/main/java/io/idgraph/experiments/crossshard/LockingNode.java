package io.idgraph.experiments.crossshard;

import static java.util.Objects.requireNonNull;

import io.idgraph.platform.Network;
import io.idgraph.platform.Platform;
import io.idgraph.replication.Group;
import io.idgraph.replication.Member;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.replication.StateMachine;
import io.idgraph.replication.replica.ReplicaHost;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A replicated key-value store with locks at the leaders. All that one turn of the loop has for a node travels as one
 * message, and all it has for a shard is one log entry.
 */
final class LockingNode {
    private final Platform platform;
    private final ReplicaHost host;
    private final Map<String, String> values = new HashMap<>();
    private final Map<String, Deque<Runnable>> lockQueues = new HashMap<>();
    private final Map<Long, CompletableFuture<String>> asked = new HashMap<>();
    private Map<String, ByteWriter> messages = new TreeMap<>();
    private Map<Integer, Entry> entries = new TreeMap<>();
    private boolean flushScheduled;
    private long nextId;

    enum Verb {
        READ,
        LOCK,
        UNLOCK,
        PREPARE,
        WRITE,
        REPLY
    }

    LockingNode(World world, Machine machine) {
        world.await(ReplicaHost.format(machine.start().disk()), 1_000);
        machine.kill();
        platform = machine.start();
        host = new ReplicaHost(platform, ReplicationSettings.defaults(), _ -> new Writes());
        host.start();
        platform.network().listen(Network.Lane.CALLS, this::receive);
        platform.loop().schedule(1_000, () -> {
            List<Member> founders = new ArrayList<>();
            world.machines().forEach(founder -> founders.add(new Member(founder.name(), Member.FOUNDER)));
            for (int shard = 1; shard <= Protocol.SHARDS; shard++) {
                host.found(shard, List.copyOf(founders));
                Collections.rotate(founders, 1);
            }
        });
    }

    /** An absent value is empty. */
    CompletableFuture<String> ask(Verb verb, String key, String value) {
        var reply = new CompletableFuture<String>();
        asked.put(++nextId, reply);
        send(requireNonNull(group(shardOf(key)).leader()), verb, nextId, key, value);
        return reply;
    }

    long countKeys(String prefix) {
        return values.entrySet().stream()
                .filter(entry ->
                        entry.getKey().startsWith(prefix) && !entry.getValue().isEmpty())
                .count();
    }

    private void receive(String from, byte[] message) {
        for (var in = new ByteReader(message); in.hasMore(); ) {
            Verb verb = in.constant(Verb.values());
            long id = in.varint();
            String key = in.string();
            String value = in.string();
            Runnable replyWithValue = () -> send(from, Verb.REPLY, id, "", values.getOrDefault(key, ""));
            switch (verb) {
                case REPLY -> requireNonNull(asked.remove(id)).complete(value);
                case READ -> replyWithValue.run();
                case LOCK -> lock(key, replyWithValue);
                case UNLOCK -> unlock(key);
                case PREPARE, WRITE -> {
                    Entry entry =
                            entries.computeIfAbsent(shardOf(key), _ -> new Entry(new ByteWriter(), new ArrayList<>()));
                    entry.bytes().constant(verb).string(key).string(value);
                    entry.replies().add(() -> send(from, Verb.REPLY, id, "", ""));
                    flushSoon();
                }
            }
        }
    }

    private void lock(String key, Runnable granted) {
        Deque<Runnable> queue = lockQueues.computeIfAbsent(key, _ -> new ArrayDeque<>());
        queue.add(granted);
        if (queue.size() == 1) {
            granted.run();
        }
    }

    private void unlock(String key) {
        Deque<Runnable> queue = requireNonNull(lockQueues.get(key));
        queue.removeFirst();
        if (queue.isEmpty()) {
            lockQueues.remove(key);
        } else {
            queue.getFirst().run();
        }
    }

    private void send(String node, Verb verb, long id, String key, String value) {
        messages.computeIfAbsent(node, _ -> new ByteWriter())
                .constant(verb)
                .varint(id)
                .string(key)
                .string(value);
        flushSoon();
    }

    private void flushSoon() {
        if (!flushScheduled) {
            flushScheduled = true;
            platform.loop().execute(this::flush);
        }
    }

    private void flush() {
        flushScheduled = false;
        messages.forEach((node, message) -> platform.network().send(node, Network.Lane.CALLS, message.toBytes()));
        messages = new TreeMap<>();
        entries.forEach((shard, entry) -> group(shard)
                .propose(entry.bytes().toBytes())
                .thenRun(() -> entry.replies().forEach(Runnable::run)));
        entries = new TreeMap<>();
    }

    private Group group(int shard) {
        return requireNonNull(host.group(shard));
    }

    private static int shardOf(String key) {
        return 1 + Math.floorMod((key.hashCode() * 0x9E3779B9) >> 8, Protocol.SHARDS);
    }

    private record Entry(ByteWriter bytes, List<Runnable> replies) {}

    /** A prepared write only has to be durable. Runs are too short to need a real checkpoint. */
    private final class Writes implements StateMachine {
        @Override
        public @Nullable Object apply(byte[] entry) {
            for (var in = new ByteReader(entry); in.hasMore(); ) {
                Verb verb = in.constant(Verb.values());
                String key = in.string();
                String value = in.string();
                if (verb == Verb.WRITE) {
                    values.put(key, value);
                }
            }
            return null;
        }

        @Override
        public Snapshot snapshot() {
            return new Snapshot() {
                @Override
                public byte @Nullable [] next() {
                    return null;
                }

                @Override
                public void close() {}
            };
        }

        @Override
        public void restore(byte[] chunk) {
            throw new UnsupportedOperationException("no replica falls behind in this experiment");
        }

        @Override
        public void start(Group group) {}

        @Override
        public void leadershipChanged(boolean leading) {}

        @Override
        public void close() {}
    }
}
