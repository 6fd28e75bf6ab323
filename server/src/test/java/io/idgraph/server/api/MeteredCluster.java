package io.idgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.ShardWrite;
import io.idgraph.cluster.flow.Door;
import io.idgraph.cluster.shard.Siblings;
import io.idgraph.control.Control;
import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.node.Node;
import io.idgraph.node.NodeSettings;
import io.idgraph.platform.Loop;
import io.idgraph.platform.Network;
import io.idgraph.platform.Platform;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.server.http.HttpLimits;
import io.idgraph.server.http.RefusalPace;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Whole nodes behind their doors, on simulated time. Tasks, messages, parsing and refusing all take a node's one core. */
final class MeteredCluster {
    private static final long MEMORY_BYTES = 8L << 30;
    private static final int TASK_MICROS = 30;
    private static final int BODY_BYTES_PER_PACKED = 4;
    private static final long NANOS_PER_LOGGED_BYTE = 200;
    private static final long NANOS_PER_CALL_BYTE = 20;
    private static final long NANOS_PER_PARSED_BYTE = 30;
    private static final long NANOS_PER_RECEIVED_BYTE = 3;

    final World world;
    final List<Gateway> gateways = new ArrayList<>();

    /** One tenant's share of a request. */
    record Part(TenantEntry tenant, EventBatch events) {}

    MeteredCluster(long seed, int nodes) throws IOException {
        world = new World(seed);
        Map<String, String> seeds = new TreeMap<>();
        for (int i = 0; i < nodes; i++) {
            Machine machine = world.addMachine("n" + i);
            if (i < 3) {
                world.await(Control.format(machine.start().disk()), 1_000);
                machine.kill();
                seeds.put(machine.name(), machine.address());
            }
        }
        for (int i = 0; i < nodes; i++) {
            gateways.add(new Gateway(world.machine("n" + i), seeds));
        }
        assertThat(world.runUntil(() -> gateways.stream().allMatch(each -> each.node.isReady()), 60_000))
                .isTrue();
        world.runFor(30_000);
    }

    TenantEntry put(String name, int partitions) {
        IdentityService service = gateways.getFirst().node.service();
        world.await(service.putTenant(name, new PolicyChange(null, null, null, null, null, partitions)), 10_000);
        return world.await(service.tenant(name), 10_000);
    }

    void beginMetering() {
        gateways.forEach(each -> each.machine.afterEachTask(() -> {
            each.machine.spendNanos(TASK_MICROS * 1_000L);
            return true;
        }));
        world.network().watchDeliveries(message -> {
            long nanosPerByte =
                    message.lane() == Network.Lane.REPLICATION ? NANOS_PER_LOGGED_BYTE : NANOS_PER_CALL_BYTE;
            world.machine(message.to()).spendNanos(nanosPerByte * message.bytes().length);
            world.machine(message.from()).spendNanos(nanosPerByte * message.bytes().length / 2);
        });
    }

    /** Takes a request as {@link WriteAdmission} and {@link WriteRequest} do. */
    final class Gateway {
        final Machine machine;
        final Node node;
        final Loop loop;
        final RefusalPace refusals = new RefusalPace(world.nanos());
        final Door door = new Door(
                Door.Bounds.of(1, HttpLimits.forMemory(MEMORY_BYTES).inFlightBytes()),
                world::millis,
                task -> world.schedule(Door.CHECK_MILLIS, task));

        Gateway(Machine machine, Map<String, String> seeds) throws IOException {
            this.machine = machine;
            Platform platform = machine.start();
            loop = platform.loop();
            var self = new NodeInfo(machine.name(), machine.address(), "http://" + machine.name(), "", 1, MEMORY_BYTES);
            node = new Node(platform, self, seeds, NodeSettings.defaults(), new Siblings());
        }

        /** Gives the parts that were not saved, or fails with a 429. */
        CompletableFuture<List<Part>> post(List<Part> parts) {
            long bytes = BODY_BYTES_PER_PACKED * (long) bytesOf(parts);
            long deadline = world.millis() + Call.TIMEOUT_MILLIS_MAX;
            machine.spendNanos(NANOS_PER_RECEIVED_BYTE * bytes);
            return door.enter(new Door.Sender("collector", null), bytes, Call.TIMEOUT_MILLIS_MAX / 2)
                    .exceptionallyCompose(full -> Futures.sleep(
                                    loop, Math.max(0, refusals.delayNanos(bytes, world.nanos()) / 1_000_000))
                            .thenCompose(_ -> CompletableFuture.failedFuture(full)))
                    .thenComposeAsync(
                            ticket -> {
                                machine.spendNanos(NANOS_PER_PARSED_BYTE * bytes);
                                return save(parts, ticket, () -> deadline - world.millis());
                            },
                            loop);
        }

        private CompletableFuture<List<Part>> save(List<Part> parts, Door.Ticket ticket, TimeLimit limit) {
            ticket.sending(
                    parts.stream().mapToInt(part -> part.events().count()).sum());
            List<Part> unsaved = new ArrayList<>();
            List<CompletableFuture<?>> writes = new ArrayList<>();
            Part largest = parts.stream()
                    .max(Comparator.comparingInt(part -> part.events().count()))
                    .orElseThrow();
            if (!ticket.admitsLargestPart(
                    largest.tenant().name(), largest.events().count())) {
                unsaved.add(largest);
                ticket.dropped(largest.events().count());
            }
            parts.stream()
                    .filter(part -> !unsaved.contains(part))
                    .collect(Collectors.groupingBy(part -> part.tenant().home()))
                    .forEach((shard, own) -> {
                        var write = new ShardWrite(shard, own.size(), bytesOf(own));
                        own.forEach(part -> write.add(part.tenant(), "", part.events()));
                        write.reportTo(ticket);
                        write.onPartEnd(part -> {
                            if (write.failure(part) != null) {
                                unsaved.add(own.get(part));
                            }
                        });
                        node.service().within(limit).writeTogether(write, limit.millisLeft());
                        writes.add(
                                own.contains(largest) ? write.done().thenRun(ticket::largestPartEnded) : write.done());
                    });
            return Futures.all(writes).thenApply(_ -> {
                ticket.answered();
                return unsaved;
            });
        }
    }

    private static int bytesOf(List<Part> parts) {
        return parts.stream().mapToInt(part -> part.events().byteSize()).sum();
    }
}
