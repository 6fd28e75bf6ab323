package io.idgraph.control.placement;

import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.Footprint;
import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.api.NodeMemory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.catalog.TenantRecord;
import io.idgraph.control.placement.Observations.Leadership;
import io.idgraph.control.placement.Observations.Usage;
import io.idgraph.platform.Problem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A cluster that is only numbers. Whatever the planner wishes for in one round has come true by the next. */
final class PaperCluster {
    static final long GIB = 1L << 30;

    final ControlSettings settings = ControlSettings.defaults();
    final Catalog catalog = new Catalog();
    final Map<String, Health> health = new TreeMap<>();
    final Map<Integer, String> leaders = new TreeMap<>();
    final Map<String, Double> tenantBytes = new HashMap<>();
    final Map<String, Double> tenantHeapShares = new HashMap<>();
    final Map<String, Double> tenantRates = new HashMap<>();
    final Map<String, Double> tenantLookups = new HashMap<>();
    final Map<String, Observations.Effort> efforts = new HashMap<>();

    /** How far each reported rate may stray from the true one, as a share of it. */
    double noise;

    /** How much larger a tenant is once it is spread. */
    double spreadGrowth = 1;

    /** Whether what tenants have on the heap is giant profiles. Only whole tenants are modelled so. */
    boolean heapIsAtHome;

    long bytesPerLoop = 4 * GIB;
    long heapBytesMax = Long.MAX_VALUE;
    Set<String> members = Set.of();

    int replicaMoves;
    int tenantMoves;
    int handovers;

    private final SplittableRandom random = new SplittableRandom(1);

    /** Adds nodes with 4 GiB a core, dealt out over the zones if any are given. */
    PaperCluster addNodes(int count, int cores, String... zones) {
        for (int i = 0; i < count; i++) {
            String id = "n" + health.size();
            String zone = zones.length == 0 ? "" : zones[i % zones.length];
            catalog.apply(new Change.NodeJoined(new NodeInfo(id, id, id, zone, cores, 4 * GIB * cores), 1));
            health.put(id, Health.UP);
        }
        return this;
    }

    /** Adds nodes with {@link #bytesPerLoop}. */
    PaperCluster addLargeNodes(int count, int loops, String... zones) {
        for (int i = 0; i < count; i++) {
            runLoops("n" + health.size(), loops, zones.length == 0 ? "" : zones[i % zones.length]);
        }
        return this;
    }

    void runLoops(String id, int loops, String zone) {
        for (int index = 0; index < loops; index++) {
            NodeInfo loop = new NodeInfo(id, id, id, zone, 2 * loops, bytesPerLoop * loops).loop(index, loops);
            catalog.apply(new Change.NodeJoined(loop, 1));
            health.put(loop.id(), Health.UP);
        }
    }

    void addTenants(int count) {
        var homes = new HomeChooser(catalog, observe(), settings);
        for (int i = 0; i < count; i++) {
            catalog.apply(new Change.TenantAsked("t" + catalog.tenants().size(), i, homes.next(), 1));
        }
    }

    /** Shares the totals among the tenants by Zipf's law. Of 2,400, the first gets 15%. */
    void setZipfTotals(double bytes, double eventsPerSecond) {
        int count = catalog.tenants().size();
        double sum = 0;
        for (int rank = 1; rank <= count; rank++) {
            sum += Math.pow(rank, -1.07);
        }
        for (int rank = 1; rank <= count; rank++) {
            double share = Math.pow(rank, -1.07) / sum;
            tenantBytes.put("t" + (rank - 1), bytes * share);
            tenantRates.put("t" + (rank - 1), eventsPerSecond * share);
        }
    }

    /** The nodes of each cell that are up. */
    Map<Integer, List<String>> cells() {
        return zeroForEachNodeUp().keySet().stream()
                .filter(node -> catalog.node(node).isActive())
                .collect(Collectors.groupingBy(catalog.cells()::ofNode, TreeMap::new, Collectors.toList()));
    }

    /** The cells of all the nodes that hold any part of the tenant. */
    Set<Integer> cellsOf(TenantEntry tenant) {
        return Stream.concat(Stream.of(tenant.home()), tenant.wantedShards().stream())
                .flatMap(shard -> catalog.group(shard).replicas().stream())
                .map(catalog.cells()::ofNode)
                .collect(Collectors.toSet());
    }

    /** What each node's replicas take, in events a second. A spread tenant's count once at its home and twice at its slices. */
    Map<String, Double> workByNode() {
        Map<Integer, Double> work = new HashMap<>();
        tenantRates.forEach((name, rate) -> {
            List<Integer> slices = tenant(name).wantedShards();
            work.merge(tenant(name).home(), rate, Double::sum);
            slices.forEach(shard -> work.merge(shard, slices.size() > 1 ? 2 * rate / slices.size() : 0, Double::sum));
        });
        return byNode(shard -> work.getOrDefault(shard.id(), 0.0));
    }

    TenantEntry tenant(String name) {
        return catalog.tenant(name).entry();
    }

    /** Runs rounds until one plans nothing, and says how many it took. */
    int settle() {
        for (int rounds = 0; rounds < 500; rounds++) {
            if (!round()) {
                return rounds;
            }
        }
        throw new AssertionError("the planner never came to rest");
    }

    boolean round() {
        List<Change> repairs = repair();
        carryOut(repairs);
        Plan plan = Planner.repairOrBalance(catalog, observe(), settings);
        plan.handovers().forEach(handover -> leaders.put(handover.shard(), handover.to()));
        handovers += plan.handovers().size();
        carryOut(plan.changes());
        return repairs.size() + plan.changes().size() + plan.handovers().size() > 0;
    }

    List<Change> repair() {
        return Planner.repair(catalog, observe(), settings);
    }

    List<Problem> problems() {
        return Planner.repairOrBalance(catalog, observe(), settings).problems();
    }

    /** Sums something over each node's replicas. */
    Map<String, Double> byNode(ToDoubleFunction<ShardEntry> amount) {
        Map<String, Double> totals = zeroForEachNodeUp();
        catalog.openShards()
                .forEach(shard ->
                        shard.replicas().forEach(node -> totals.merge(node, amount.applyAsDouble(shard), Double::sum)));
        return totals;
    }

    Map<String, Double> bytesByNode() {
        Observations seen = observe();
        return byNode(shard -> seen.bytesOf(shard.id()));
    }

    Map<String, Double> leadersByNode() {
        Map<String, Double> totals = zeroForEachNodeUp();
        leaders.values().forEach(node -> totals.merge(node, 1.0, Double::sum));
        return totals;
    }

    /** The events a second that each node orders. */
    Map<String, Double> orderingByNode() {
        Map<String, Double> totals = zeroForEachNodeUp();
        tenantRates.forEach(
                (name, rate) -> totals.merge(leaders.get(tenant(name).home()), rate, Double::sum));
        return totals;
    }

    Observations observe() {
        Map<Integer, Leadership> leading = new HashMap<>();
        for (ShardEntry shard : catalog.openShards()) {
            List<String> alive = new ArrayList<>(shard.replicas());
            alive.removeIf(node -> health.get(node) != Health.UP);
            if (alive.size() >= 2) {
                String leader = leaders.compute(
                        shard.id(), (_, old) -> alive.contains(old) ? old : alive.get(random.nextInt(alive.size())));
                leading.put(shard.id(), new Leadership(leader, true));
            }
        }
        Map<Integer, Footprint> sizes = new HashMap<>();
        catalog.openShards().forEach(shard -> sizes.put(shard.id(), Footprint.NONE));
        Map<Integer, Usage> usage = new HashMap<>();
        for (TenantRecord record : catalog.tenants()) {
            TenantEntry tenant = record.entry();
            int slices = tenant.wantedShards().size();
            double bytes = tenantBytes.getOrDefault(tenant.name(), 0.0) * (slices > 1 ? spreadGrowth : 1);
            double heap = bytes * tenantHeapShares.getOrDefault(tenant.name(), 0.0);
            double rate = tenantRates.getOrDefault(tenant.name(), 0.0) * (1 + noise * random.nextDouble(-1, 1));
            var slice = new Footprint((long) bytes / slices, (long) heap / slices);
            tenant.wantedShards().forEach(shard -> sizes.merge(shard, slice, Footprint::plus));
            usage.put(
                    tenant.id(),
                    new Usage(
                            new Footprint((long) bytes, (long) heap),
                            heapIsAtHome ? (long) heap : 0,
                            0,
                            rate,
                            tenantLookups.getOrDefault(tenant.name(), 0.0),
                            tenant.wantedShards()));
        }
        Map<String, Footprint> used = new HashMap<>();
        catalog.openShards()
                .forEach(shard ->
                        shard.replicas().forEach(node -> used.merge(node, sizes.get(shard.id()), Footprint::plus)));
        Map<String, NodeMemory> memories = new HashMap<>();
        health.keySet()
                .forEach(node ->
                        memories.put(node, new NodeMemory(used.getOrDefault(node, Footprint.NONE), heapBytesMax)));
        return new Observations(
                health, leading, sizes, usage, Map.of(), efforts, memories, members, MoveWatch.Delays.NONE);
    }

    private Map<String, Double> zeroForEachNodeUp() {
        Map<String, Double> totals = new TreeMap<>();
        health.keySet().stream().filter(node -> health.get(node) == Health.UP).forEach(node -> totals.put(node, 0.0));
        return totals;
    }

    void carryOut(List<Change> changes) {
        for (Change change : changes) {
            catalog.apply(change);
            switch (change) {
                case Change.ShardCreated(var shard) ->
                    catalog.apply(new Change.ReplicasSeen(shard.id(), shard.wanted()));
                case Change.ReplicasWanted(int shard, var nodes) -> {
                    replicaMoves++;
                    catalog.apply(new Change.ReplicasSeen(shard, nodes));
                }
                case Change.PlacementWanted wish -> {
                    tenantMoves++;
                    int tenant = wish.tenant();
                    catalog.apply(new Change.HomeSeen(
                            tenant, wish.home(), catalog.tenant(tenant).homeMoves() + 1));
                }
                default -> {}
            }
        }
    }
}
