package io.idgraph.testkit.clients;

import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Policy;
import io.idgraph.testkit.traffic.TinyWorld;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Small requests of every op over two dozen identifiers, under changing policies. */
public final class TinyScript implements Script {
    private static final int IDENTIFIERS = 24;
    private static final int REQUEST_EVENTS_MAX = 12;
    private static final int WRITES_PER_POLICY_CHANGE = 200;
    private static final int WRITES_PER_CHANGE_OF_EXPIRY = 25;

    /** Lowering the cap under a dense profile is what brings up {@code edge_limit}. */
    private static final List<Policy> POLICIES = List.of(
            TinyWorld.POLICY,
            new Policy(12, Map.of("login", 2), Set.of("device"), true),
            Policy.cappedAt(IDENTIFIERS),
            Policy.cappedAt(2));

    private final long seed;
    private final boolean forgets;
    private final long startMillis = System.currentTimeMillis();
    private final AtomicLong eventsMade = new AtomicLong();

    /** One that {@code forgets} also erases, suppresses and expires. */
    public TinyScript(long seed, boolean forgets) {
        this.seed = seed;
        this.forgets = forgets;
    }

    @Override
    public Policy firstPolicy() {
        return POLICIES.getFirst();
    }

    @Override
    public Part partOf(int client) {
        var world = forgets
                ? TinyWorld.forgetful(seed, client, IDENTIFIERS, startMillis)
                : new TinyWorld(seed, client, IDENTIFIERS);
        var random = new SplittableRandom(seed + client);
        return new Part() {
            @Override
            public List<Event> events() {
                int count = 1 + random.nextInt(REQUEST_EVENTS_MAX);
                world.catchUpTo(eventsMade.getAndAdd(count));
                return world.next(count);
            }

            @Override
            public Optional<Policy> policyChange() {
                if (random.nextInt(forgets ? WRITES_PER_CHANGE_OF_EXPIRY : WRITES_PER_POLICY_CHANGE) > 0) {
                    return Optional.empty();
                }
                Policy policy = POLICIES.get(random.nextInt(POLICIES.size()));
                return Optional.of(forgets ? policy.expiringAfter(world.expireAfterDays()) : policy);
            }

            @Override
            public String identifier() {
                world.catchUpTo(eventsMade.get());
                return world.identifier();
            }
        };
    }
}
