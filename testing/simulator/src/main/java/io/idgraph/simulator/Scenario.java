package io.idgraph.simulator;

import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.node.NodeSettings;
import io.idgraph.platform.GroupCommit;
import io.idgraph.replication.DiskShares;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.simulated.NetworkConditions;
import io.idgraph.simulated.World;
import io.idgraph.simulator.faults.Fault;
import io.idgraph.simulator.traffic.TenantPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** What a seed has chosen before the run begins. */
record Scenario(
        Aim aim,
        int nodes,
        NodeSettings settings,
        NetworkConditions network,
        int lossNoticeMillisMax,
        List<TenantPlan> tenants,
        boolean hasArchive,
        int clientsPerTenant,
        int clientPauseMillisMax,
        Fault firstFault,
        List<Fault> faults,
        int faultGapMillis,
        int stormMillis) {

    static final NetworkConditions SLIGHTLY_FLAKY = new NetworkConditions(200, 3_000, 0.002, 0.01, 0.01, 100);

    /** Checkpoints at nearly every heartbeat, so that restarts and catching up go through them. */
    private static final ReplicationSettings RESTLESS = new ReplicationSettings(
            250, 2 << 10, 1 << 10, 8 << 10, 50, 1 << 10, 4 << 20, 4 << 10, 0, false, DiskShares.ALONE);

    /** What several draws must allow at once. Seeds in a row have each in turn, so that meeting it takes no luck. */
    enum Aim {
        /** A tenant is spread, and each step of its epochs is ambushed. */
        AMBUSHED_EPOCHS,
        /** The homes of three whole tenants move to one shard, where a collector's calls carry them together. */
        SHARED_HOME,
        /** Strangers share browsers, so that repair blocks and parts. */
        REPAIRS,
        NONE;

        /** It has no factor in common with the other periods. */
        private static final int PERIOD = 11;

        static Aim of(long seed) {
            return values()[Math.min(Math.floorMod(seed, PERIOD), NONE.ordinal())];
        }

        TenantPlan suit(TenantPlan plan) {
            return switch (this) {
                case AMBUSHED_EPOCHS -> plan.spreadOver(4);
                case SHARED_HOME -> plan.spreadOver(1);
                case REPAIRS -> plan.withRepairs();
                case NONE -> plan;
            };
        }
    }

    /** Every seventh seed purges, and every other of those has an archive for sure. */
    static boolean purges(long seed) {
        return Math.floorMod(seed, 7) == 3;
    }

    /** Seeds in a row begin with each fault in turn, so that meeting them all takes no luck. */
    static Scenario draw(World world, long seed) {
        Fault first = Fault.values()[Math.floorMod(seed, Fault.values().length)];
        boolean losesNode = first == Fault.DECOMMISSION || first == Fault.DESTRUCTION;
        Aim aim = Aim.of(seed);
        List<Integer> tenantCounts = switch (aim) {
            case SHARED_HOME -> List.of(3);
            case REPAIRS -> List.of(1);
            default -> List.of(1, 1, 2, 3);
        };
        List<TenantPlan> tenants = IntStream.range(0, world.pick(tenantCounts))
                .mapToObj(i -> aim.suit(TenantPlan.draw(world, "tenant-" + i)))
                .toList();
        int stormMillis = world.pick(List.of(6_000, 12_000, 24_000));
        return new Scenario(
                aim,
                world.pick(losesNode ? List.of(4, 5) : List.of(3, 3, 4, 5)),
                drawSettings(world),
                world.chance(0.7) ? NetworkConditions.HEALTHY : SLIGHTLY_FLAKY,
                world.pick(List.of(0, 100, 100, 1_000, 4_000)),
                tenants,
                first == Fault.FAILING_ARCHIVE || (purges(seed) && seed % 2 != 0) || world.chance(0.4),
                aim == Aim.REPAIRS ? 5 : world.pick(List.of(2, 3, 5)),
                stormMillis * tenants.size() / world.pick(List.of(50, 100, 200)),
                first,
                drawFaults(world),
                world.pick(List.of(300, 800, 2_000)),
                stormMillis);
    }

    private static List<Fault> drawFaults(World world) {
        List<Fault> all = List.of(Fault.values());
        double share = world.pick(List.of(0.1, 0.3, 1.0));
        List<Fault> faults = new ArrayList<>(List.of(world.pick(all)));
        all.stream().filter(_ -> world.chance(share)).forEach(faults::add);
        if (world.chance(0.3)) {
            faults.addAll(List.of(Fault.AMBUSH, Fault.AMBUSH));
        }
        if (world.chance(0.2)) {
            faults.add(Fault.OLD_SNAPSHOT);
        }
        return faults;
    }

    /** A core that counts as busy at a few events a second makes the control group move homes and spread tenants. */
    private static NodeSettings drawSettings(World world) {
        ControlSettings usual = ControlSettings.defaults();
        return new NodeSettings(
                world.pick(List.of(ReplicationSettings.defaults(), ReplicationSettings.tiny(), RESTLESS, RESTLESS)),
                new ControlSettings(
                        usual.heartbeatMillis(),
                        world.pick(List.of(2_500, 8_000)),
                        world.pick(List.of(500, 2_000)),
                        usual.movesPerNode(),
                        world.chance(0.5) ? usual.eventsPerCore() : world.pick(List.of(5, 20, 60))),
                world.chance(0.7) ? ShardSettings.tiny() : ShardSettings.defaults(),
                world.pick(List.of(GroupCommit.Settings.DEFAULT, new GroupCommit.Settings(10, 5))));
    }
}
