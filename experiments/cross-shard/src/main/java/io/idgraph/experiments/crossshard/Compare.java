package io.idgraph.experiments.crossshard;

import io.idgraph.simulated.Machine;
import io.idgraph.simulated.NetworkConditions;
import io.idgraph.simulated.World;
import io.idgraph.testkit.http.Answers;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Op;
import io.idgraph.testkit.traffic.Backfill;
import io.idgraph.testkit.traffic.LiveTraffic;
import io.idgraph.testkit.traffic.Population;
import io.idgraph.testkit.traffic.Traffic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/** Sends the same generated links through either protocol, and checks the number of profiles against union-find. */
final class Compare {
    private static final int BATCH = 500;
    private static final int LIVE_BATCHES = 400;
    private static final int LINKS_PER_HOT_PROFILE = 500;

    private final World world;
    private final Protocol protocol;
    private final int clients;
    private final Map<String, String> parents = new HashMap<>();
    private long hotLinks;
    private long ts;

    private Compare(String name, int clients, long seed) throws Exception {
        this.clients = clients;
        world = new World(seed);
        world.network().setConditions(new NetworkConditions(650, 1_000, 0, 0, 0, 0));
        for (int i = 0; i < 3; i++) {
            world.addMachine("n" + i).drive().setSyncMicros(1_000, 2_000);
        }
        protocol = name.equals("epochs") ? new Epochs(world) : new TwoPhaseCommit(world);
    }

    public static void main(String[] args) throws Exception {
        long seed = args.length > 3 ? Long.parseLong(args[3]) : 1;
        var compare = new Compare(args[0], Integer.parseInt(args[2]), seed);
        var population = new Population(seed, "t", 1, 30_000);
        var backfill = new Backfill(population, BATCH);
        compare.run("backfill", backfill, backfill.size(), 0);
        compare.run("steady", new LiveTraffic(population, BATCH, 1, 0), LIVE_BATCHES, Double.parseDouble(args[1]));
        compare.check();
    }

    private void run(String phase, Traffic traffic, long batchCount, double hotShare) {
        List<List<List<String>>> batches = LongStream.range(0, batchCount)
                .mapToObj(number -> links(traffic, number, hotShare))
                .filter(batch -> !batch.isEmpty())
                .toList();
        double events = batches.stream().mapToInt(List::size).sum();
        var ackMicros = new Histogram(3);
        long began = world.nanos();
        long messages = world.network().messagesSent();
        long bytes = world.network().bytesSent();
        long syncs = syncs();
        Iterator<List<List<String>>> unsent = batches.iterator();
        var done = new CompletableFuture<?>[clients];
        for (int client = 0; client < clients; client++) {
            done[client] = send(client, unsent, ackMicros);
        }
        world.await(CompletableFuture.allOf(done), 3_600_000);
        System.out.printf(
                "%s: %,.0f events/s, ack p50 %.1f ms, p99 %.1f ms; per 1,000 events %.0f messages, %.0f syncs, %.0f KB%n",
                phase,
                events * 1e9 / (world.nanos() - began),
                ackMicros.getValueAtPercentile(50) / 1e3,
                ackMicros.getValueAtPercentile(99) / 1e3,
                (world.network().messagesSent() - messages) * 1e3 / events,
                (syncs() - syncs) * 1e3 / events,
                (world.network().bytesSent() - bytes) / events);
    }

    private CompletableFuture<Void> send(int client, Iterator<List<List<String>>> unsent, Histogram ackMicros) {
        if (!unsent.hasNext()) {
            return CompletableFuture.completedFuture(null);
        }
        long sent = world.nanos();
        return protocol.link(client, unsent.next(), ++ts).thenCompose(_ -> {
            ackMicros.recordValue((world.nanos() - sent) / 1_000);
            return send(client, unsent, ackMicros);
        });
    }

    /** A hot event adds a new cookie to the hot profile, which is replaced before it reaches the cap. */
    private List<List<String>> links(Traffic traffic, long number, double hotShare) {
        List<List<String>> links = new ArrayList<>();
        for (Event event : Answers.events(traffic.batch(number).events())) {
            if (world.chance(hotShare)) {
                links.add(List.of("login:hot" + hotLinks / LINKS_PER_HOT_PROFILE, "cookie:hot" + hotLinks++));
            } else if (event.op() == Op.LINK) {
                links.add(event.identifiers());
            }
        }
        links.forEach(link -> link.forEach(identifier -> parents.put(root(identifier), root(link.getFirst()))));
        return links;
    }

    private String root(String identifier) {
        String parent = parents.getOrDefault(identifier, identifier);
        return parent.equals(identifier) ? identifier : root(parent);
    }

    private long syncs() {
        return world.machines().stream()
                .map(Machine::drive)
                .mapToLong(drive -> drive.syncs())
                .sum();
    }

    private void check() {
        world.runFor(1_000);
        long expected = parents.entrySet().stream()
                .filter(entry -> entry.getKey().equals(entry.getValue()))
                .count();
        if (protocol.profiles() != expected) {
            throw new IllegalStateException(protocol.profiles() + " profiles, not " + expected);
        }
        System.out.printf("%,d profiles, as expected%n", expected);
    }
}
