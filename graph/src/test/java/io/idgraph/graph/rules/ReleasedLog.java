package io.idgraph.graph.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Decided;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32;

/** A random log with every op of a release from 0.5.0 on, redeliveries and repairs. It uses only what they had. */
final class ReleasedLog {
    private static final int STEPS = 12_000;
    private static final int UPGRADE_STEP = 400;
    private static final int[] ERASURE_FLAGS = {Flags.NONE, Flags.IF_ONE_PERSON, Flags.ONLY_NAMED, Flags.SUPPRESS};
    private static final List<String> WORDS =
            List.of("", "-doubted", "-deferred", "-introduced", "-first", "-unconfirmed");

    private ReleasedLog() {}

    static long checksum(int seed, Edition atFirst, Edition later) {
        Random random = new Random(seed);
        LocalTenant tenant = new LocalTenant();
        tenant.home.replacePolicy(Policy.defaultOf(atFirst));
        OldLogs log = new OldLogs(seed, atFirst != Edition.FIRST);
        List<Event> sent = new ArrayList<>();
        CRC32 sum = new CRC32();
        for (int step = 0; step < STEPS; step++) {
            Event event = log.next();
            if (step == UPGRADE_STEP) {
                tenant.home.changePolicy(new PolicyChange(
                        null,
                        null,
                        null,
                        null,
                        null,
                        null,
                        null,
                        null,
                        later,
                        event.ts(),
                        null,
                        null,
                        null,
                        null,
                        null));
            }
            event = later.isAtLeast(Edition.FIFTH) && step > UPGRADE_STEP
                    ? withFifthsForms(event, step, random)
                    : event;
            sent.add(step < UPGRADE_STEP ? event : varied(event, sent, random));
            Decided decided = tenant.apply(sent.getLast());
            sum.update(decided.changes());
            sum.update(decided.effects());
            sum.update((decided.outcomes().status(0) + " " + decided.outcomes().held(0)).getBytes(UTF_8));
            if (step > UPGRADE_STEP && step % 7 == 0) {
                sum.update(tenant.repair().size());
            }
        }
        tenant.conceal();
        sum.update(tenant.state().toString().getBytes(UTF_8));
        tenant.close();
        return sum.getValue();
    }

    private static Event withFifthsForms(Event event, int step, Random random) {
        String word = WORDS.get(random.nextInt(WORDS.size()));
        return switch (event.op()) {
            case UNLINK ->
                new Event(
                        Op.UNLINK,
                        "revert-" + (step % 2 == 0 ? "new-" : "") + step + word,
                        event.ts(),
                        event.identifiers());
            case RETRY ->
                new Event(
                        step % 3 == 0 ? Op.HOLD : Op.RETRY,
                        "revert-weld-" + step + word,
                        event.ts(),
                        event.identifiers());
            default -> event;
        };
    }

    private static Event varied(Event event, List<Event> sent, Random random) {
        List<Identifier> named = event.identifiers();
        Identifier one = named.getLast();
        String id = "v" + sent.size();
        return switch (random.nextInt(40)) {
            case 0 -> new Event(Op.ERASE, id, event.ts(), List.of(one), ERASURE_FLAGS[random.nextInt(4)]);
            case 1 -> new Event(Op.UNSUPPRESS, id, event.ts(), List.of(one));
            case 2 -> one.type().equals("cookie") ? new Event(Op.EXPIRE, "cookie", event.ts(), List.of(one)) : event;
            case 3, 4, 5, 6 -> sent.get(sent.size() - 1 - random.nextInt(60));
            default -> event;
        };
    }
}
