package io.idgraph.experiments.crossshard;

import io.idgraph.simulated.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Each link is a transaction, run by the node that received it. It is given every advantage: a request's events run at
 * once in no order, a repeat takes no lock, and there are no unlinks, limits, versions, log or recovery.
 */
final class TwoPhaseCommit implements Protocol {
    private final List<LockingNode> nodes = new ArrayList<>();
    private long transactions;

    TwoPhaseCommit(World world) {
        world.machines().forEach(machine -> nodes.add(new LockingNode(world, machine)));
        world.runFor(10_000);
    }

    @Override
    public CompletableFuture<?> link(int client, List<List<String>> events, long ts) {
        LockingNode node = nodes.get(client % nodes.size());
        return all(events.stream().map(event -> link(node, event, ts)).toList());
    }

    @Override
    public long profiles() {
        return nodes.getFirst().countKeys("p");
    }

    /**
     * Keys: "i" and an identifier gives its profile's key; "p" and a number gives members; "m" and a pair, its mark.
     */
    private CompletableFuture<?> link(LockingNode node, List<String> identifiers, long ts) {
        List<String> indexKeys =
                identifiers.stream().map(identifier -> "i" + identifier).toList();
        List<CompletableFuture<String>> reads = indexKeys.stream()
                .map(key -> node.ask(LockingNode.Verb.READ, key, ""))
                .toList();
        return all(reads).thenCompose(_ -> {
            var lockKeys = new TreeSet<String>();
            for (int i = 0; i < indexKeys.size(); i++) {
                lockKeys.add(
                        reads.get(i).join().isEmpty()
                                ? indexKeys.get(i)
                                : reads.get(i).join());
            }
            Map<String, String> marks = marks(identifiers, ts);
            if (lockKeys.size() == 1 && lockKeys.first().startsWith("p")) {
                return write(node, LockingNode.Verb.WRITE, marks);
            }
            Map<String, String> locked = new HashMap<>();
            CompletableFuture<?> locking = CompletableFuture.completedFuture(null);
            for (String key : lockKeys) {
                locking = locking.thenCompose(
                        _ -> node.ask(LockingNode.Verb.LOCK, key, "").thenAccept(value -> locked.put(key, value)));
            }
            return locking.thenCompose(_ -> decide(node, identifiers, ts, locked, marks));
        });
    }

    private CompletableFuture<Void> decide(
            LockingNode node,
            List<String> identifiers,
            long ts,
            Map<String, String> locked,
            Map<String, String> marks) {
        // A profile that is gone, or a new identifier that has appeared, means that the locks are the wrong ones.
        if (locked.entrySet().stream()
                .anyMatch(entry ->
                        entry.getKey().startsWith("p") == entry.getValue().isEmpty())) {
            unlock(node, locked);
            return link(node, identifiers, ts).thenAccept(_ -> {});
        }
        Map<String, String> writes = merge(locked);
        writes.putAll(marks);
        String decisionKey = "t" + ++transactions;
        return write(node, LockingNode.Verb.PREPARE, writes)
                .thenCompose(_ -> node.ask(LockingNode.Verb.PREPARE, decisionKey, "commit"))
                .thenAccept(_ -> write(node, LockingNode.Verb.WRITE, writes).thenRun(() -> unlock(node, locked)));
    }

    /** The largest profile survives, so the smaller sides are relabelled. */
    private Map<String, String> merge(Map<String, String> locked) {
        String survivor = locked.keySet().stream()
                .filter(key -> key.startsWith("p"))
                .max(Comparator.comparingInt(key -> locked.getOrDefault(key, "").length()))
                .orElseGet(() -> "p" + ++transactions);
        Map<String, String> writes = new HashMap<>();
        var members = new LinkedHashSet<String>();
        locked.forEach((key, value) -> {
            List<String> own = key.startsWith("p") ? value.lines().toList() : List.of(key);
            members.addAll(own);
            if (!key.equals(survivor)) {
                writes.put(key, "");
                own.forEach(member -> writes.put(member, survivor));
            }
        });
        writes.put(survivor, String.join("\n", members));
        return writes;
    }

    private static Map<String, String> marks(List<String> identifiers, long ts) {
        Map<String, String> marks = new HashMap<>();
        for (String a : identifiers) {
            identifiers.stream()
                    .filter(b -> a.compareTo(b) < 0)
                    .forEach(b -> marks.put("m" + a + b, Long.toString(ts)));
        }
        return marks;
    }

    private static CompletableFuture<Void> write(LockingNode node, LockingNode.Verb verb, Map<String, String> writes) {
        return all(writes.entrySet().stream()
                .map(write -> node.ask(verb, write.getKey(), write.getValue()))
                .toList());
    }

    private static void unlock(LockingNode node, Map<String, String> locked) {
        locked.keySet().forEach(key -> node.ask(LockingNode.Verb.UNLOCK, key, ""));
    }

    private static CompletableFuture<Void> all(List<? extends CompletableFuture<?>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
    }
}
