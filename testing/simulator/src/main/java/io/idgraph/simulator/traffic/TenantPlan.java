package io.idgraph.simulator.traffic;

import io.idgraph.graph.identifier.Normalisation;
import io.idgraph.simulated.World;
import io.idgraph.testkit.model.Policy;
import io.idgraph.testkit.model.WeakJoins;
import io.idgraph.testkit.traffic.TinyWorld;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What kind of tenant a run has.
 *
 * @param spreads whether clients raise {@code partitions} as they go
 * @param width how many identifiers the clients fight over
 * @param ballast the size of one further profile, since large ones and giants are stored in other ways
 * @param hasStrangers whether many people share browsers, so that repair has blocks and parts to make
 * @param policies those that clients switch between, beginning with the first
 */
public record TenantPlan(
        String name,
        int partitions,
        boolean spreads,
        int width,
        int ballast,
        boolean hasStrangers,
        List<Policy> policies) {
    /** By any of the policies, or by a new tenant's. */
    static final List<String> LIMITED_TYPES = List.of("login", "email", "phone", "crm", "cookie");

    private static final int LARGE = 90;
    private static final int GIANT = 1_100;
    private static final int POLICIES = 4;
    private static final List<WeakJoins> JOINS =
            List.of(WeakJoins.NONE, WeakJoins.FIRST, WeakJoins.FIRST, WeakJoins.ANY);
    private static final List<Policy> SHAPES = List.of(
            TinyWorld.POLICY,
            TinyWorld.POLICY,
            TinyWorld.POLICY,
            Policy.DEFAULT,
            Policy.cappedAt(10),
            new Policy(12, Map.of("crm", 1, "cookie", 3, "login", 2, "phone", 1), Set.of("crm", "email"), true));

    public static TenantPlan draw(World world, String name) {
        int ballast = world.chance(0.02) ? GIANT : world.chance(0.1) ? LARGE : 0;
        boolean repairs = world.chance(0.6);
        boolean hashesEmails = world.chance(0.75);
        Set<String> aliasTypes = world.chance(0.3) ? Set.of("crm") : Set.of();
        List<Policy> policies = Stream.generate(() -> {
                    Policy shape = world.pick(SHAPES);
                    return new Policy(
                                    shape.maxProfileSize()
                                            + ballast
                                            + world.random().nextInt(4),
                                    shape.limits(),
                                    shape.weakTypes(),
                                    repairs && world.chance(0.9),
                                    world.chance(0.75),
                                    hashesEmails,
                                    world.pick(JOINS))
                            .withAliasTypes(aliasTypes);
                })
                .limit(POLICIES)
                .toList();
        return new TenantPlan(
                name,
                world.pick(List.of(1, 1, 2, 3, 4)),
                world.chance(0.5),
                world.pick(List.of(8, 16, 24, 48)),
                ballast,
                world.chance(0.3),
                policies);
    }

    /** For the whole run. */
    public TenantPlan spreadOver(int shards) {
        return new TenantPlan(name, shards, false, width, ballast, hasStrangers, policies);
    }

    public TenantPlan withRepairs() {
        List<Policy> repairing = policies.stream()
                .map(drawn -> new Policy(
                        drawn.maxProfileSize(),
                        TinyWorld.POLICY.limits(),
                        TinyWorld.POLICY.weakTypes(),
                        true,
                        drawn.confirmEmails(),
                        drawn.hashedEmails(),
                        WeakJoins.FIRST,
                        drawn.aliasTypes()))
                .toList();
        return new TenantPlan(name, partitions, spreads, width, ballast, true, repairing);
    }

    Normalisation spelling() {
        return new Normalisation(null, policies.getFirst().hashedEmails());
    }

    TenantPlan named(String other) {
        return new TenantPlan(other, partitions, spreads, width, ballast, hasStrangers, policies);
    }
}
