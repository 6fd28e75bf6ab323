package io.idgraph.simulator.traffic;

import io.idgraph.simulated.World;
import io.idgraph.testkit.model.Policy;
import io.idgraph.testkit.model.WeakJoins;
import io.idgraph.testkit.traffic.TinyWorld;
import java.util.List;

/**
 * What kind of tenant a run has.
 *
 * @param spreads whether clients raise {@code partitions} as they go
 * @param width how many identifiers the clients fight over
 * @param ballast the size of one further profile, since large ones and giants are stored in other ways
 */
public record TenantPlan(String name, int partitions, boolean spreads, int width, int ballast, boolean autoRepair) {
    private static final int LARGE = 90;
    private static final int GIANT = 1_100;
    private static final List<WeakJoins> JOINS =
            List.of(WeakJoins.NONE, WeakJoins.FIRST, WeakJoins.FIRST, WeakJoins.ANY);

    public static TenantPlan draw(World world, String name) {
        return new TenantPlan(
                name,
                world.pick(List.of(1, 1, 2, 3, 4)),
                world.chance(0.5),
                world.pick(List.of(8, 16, 24, 48)),
                world.chance(0.02) ? GIANT : world.chance(0.1) ? LARGE : 0,
                world.chance(0.5));
    }

    Policy policy(int extraRoom) {
        Policy tiny = TinyWorld.POLICY;
        return new Policy(tiny.maxProfileSize() + ballast + extraRoom, tiny.limits(), tiny.weakTypes(), autoRepair)
                .withWeakJoins(JOINS.get((partitions + extraRoom) % JOINS.size()));
    }
}
