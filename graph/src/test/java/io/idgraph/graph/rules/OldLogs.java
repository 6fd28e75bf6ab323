package io.idgraph.graph.rules;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.testkit.model.Identifiers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/** Random logs of the ops that every release had, about a few people at a time, so that blocks and holds meet. */
public final class OldLogs {
    private static final List<String> TYPES =
            List.of("login:", "email:", "phone:+14155550", "crm:", "device:", "cookie:", "ga_client_id:");
    private static final List<Op> CUTS_AND_RETRIES =
            List.of(Op.BLOCK, Op.BLOCK, Op.UNBLOCK, Op.UNBLOCK, Op.RETRY, Op.RETRY, Op.RETRY, Op.UNLINK, Op.RELEASE);
    private static final long START = 1_700_000_000_000L;
    private static final long TICK = TimeUnit.HOURS.toMillis(2);

    private final Random random;
    private final boolean hashed;
    private final List<List<Identifier>> links = new ArrayList<>();
    private int step;

    /** @param hashed whether an address and its hash are one identifier */
    public OldLogs(long seed, boolean hashed) {
        random = new Random(seed);
        this.hashed = hashed;
    }

    public Event next() {
        long ts = random.nextInt(50) == 0 ? ++step : START + (++step - random.nextInt(8)) * TICK;
        if (!links.isEmpty() && random.nextInt(5) < 2) {
            Op op = CUTS_AND_RETRIES.get(random.nextInt(CUTS_AND_RETRIES.size()));
            List<Identifier> named = recentLink();
            boolean namesOne = op.fewestIdentifiers() == 1 && random.nextInt(4) > 0;
            return new Event(op, "e" + step, ts, namesOne ? List.of(Collections.min(named)) : named);
        }
        links.add(
                !links.isEmpty() && random.nextInt(3) == 0
                        ? recentLink()
                        : random.ints(0, 3 * TYPES.size())
                                .distinct()
                                .limit(2 + random.nextInt(4) / 2)
                                .mapToObj(this::identifier)
                                .toList());
        int dice = random.nextInt(24);
        return new Event(
                Op.LINK, null, ts, links.getLast(), dice < 4 ? Flags.CONFIRMED : dice == 4 ? Flags.UNSURE : Flags.NONE);
    }

    private List<Identifier> recentLink() {
        return links.get(Math.max(0, links.size() - 1 - random.nextInt(12)));
    }

    private Identifier identifier(int number) {
        String text = TYPES.get(number % TYPES.size()) + (100 + step / 30 + number / TYPES.size());
        if (text.startsWith("email:")) {
            text = random.nextInt(4) == 0 ? Identifiers.hashed(text + "@example.com") : text + "@example.com";
        }
        return hashed ? LocalTenant.identifier(text) : Identifier.of(text);
    }
}
