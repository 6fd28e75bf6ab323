package io.idgraph.testkit.traffic;

import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Identifiers;
import io.idgraph.testkit.model.Op;
import io.idgraph.testkit.model.Policy;
import io.idgraph.testkit.model.WeakJoins;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A log of every op, {@code part} too, about three people who share their browsers. Introductions need identifiers
 * without a past, so play many short logs: about 50 events each.
 */
public final class Households {
    private static final int PEOPLE = 3;
    private static final int CROWD = 20;
    private static final long FIRST_TS = 1_735_689_600_000L;
    private static final long TICK_MILLIS = 8_640_000;
    private static final int TS_DISORDER = 8;
    private static final List<String> TYPES = List.of("login", "email", "phone", "crm", "device", "cookie");

    private final SplittableRandom random;
    private final boolean sendsHashes;

    /** How many of the first events are ordinary visits. */
    private final int calm;

    /** Of ten visits, how many name only a login or only an email. */
    private final int apartInTen;

    private final List<Event> sent = new ArrayList<>();
    private final List<Event> links = new ArrayList<>();
    private final List<String> blocked = new ArrayList<>();
    private final Queue<Event> burst = new ArrayDeque<>();

    public Households(long seed, boolean sendsHashes) {
        this.sendsHashes = sendsHashes;
        random = new SplittableRandom(seed);
        calm = random.nextInt(2, 16);
        apartInTen = pick(List.of(0, 7, 10, 10));
    }

    /** The default more often than not, and always with automatic repair. */
    public Policy anyPolicy() {
        Policy usual = Policy.DEFAULT;
        Policy policy = switch (random.nextInt(10)) {
            case 0 -> new Policy(5, usual.limits(), usual.weakTypes(), true);
            case 1 -> new Policy(1000, Map.of("login", 2, "email", 2), usual.weakTypes(), true);
            case 2 -> new Policy(1000, usual.limits(), Set.of("cookie", "crm"), true);
            case 3 -> new Policy(1000, usual.limits(), Set.of("email", "phone", "device", "cookie"), true);
            default -> usual;
        };
        return policy.withEmails(random.nextInt(6) > 0, true)
                .withWeakJoins(random.nextInt(2) == 0 ? WeakJoins.FIRST : pick(List.of(WeakJoins.values())));
    }

    public Event next() {
        Event event = burst.isEmpty() ? invent() : burst.remove();
        sent.add(event);
        return event;
    }

    /** A sweep's entry, with a horizon among the recent events' times. It names all of one type, or only some. */
    public Event nextExpiry() {
        String type = pick(List.of("phone", "crm", "device", "cookie", "cookie"));
        boolean all = random.nextBoolean();
        List<String> named = IntStream.range(0, PEOPLE)
                .filter(_ -> all || random.nextBoolean())
                .mapToObj(person -> spell(random.nextInt(20) == 0 ? pick(TYPES) : type, person))
                .toList();
        return Event.expire(type, anyTs() - TICK_MILLIS * random.nextInt(3 * TS_DISORDER), named);
    }

    /** An erasure, or now and then the end of some suppressions. */
    public Event nextErasure() {
        Event event = random.nextInt(4) == 0
                ? event(Op.UNSUPPRESS, anyOf(12))
                : Event.erase(
                        "e" + sent.size(),
                        anyTs() - TICK_MILLIS * random.nextInt(2 * TS_DISORDER),
                        anyOf(random.nextInt(1, 3)),
                        random.nextBoolean(),
                        random.nextInt(4) == 0);
        sent.add(event);
        return event;
    }

    public String identifier() {
        return spell(pick(TYPES), random.nextInt(PEOPLE));
    }

    private Event invent() {
        int dice = sent.size() < calm ? 0 : random.nextInt(200);
        if (dice < 56) {
            return link(visit());
        }
        if (dice < 92) {
            return link(anyOf(2 + random.nextInt(5) / 2));
        }
        if (dice < 104) {
            return link(pick(links).identifiers());
        }
        if (dice < 112) {
            return pick(sent);
        }
        if (dice < 134) {
            List<String> named = anyOf(random.nextInt(1, 4));
            blocked.addAll(named);
            return event(Op.BLOCK, named);
        }
        if (dice < 156) {
            return event(Op.UNBLOCK, someBlocked());
        }
        if (dice < 195) {
            Op op = pick(List.of(Op.UNLINK, Op.UNLINK, Op.RETRY, Op.RETRY, Op.RELEASE));
            List<String> named = pick(links).identifiers();
            boolean isOne = named.size() < 2 || named.contains(Identifiers.hashed(named.getFirst()));
            Event decision = event(op, random.nextInt(4) == 0 || isOne ? anyOf(2) : named);
            if (op == Op.RETRY && sent.size() % 3 == 0) {
                String id = "revert-" + sent.size() + (sent.size() % 2 == 0 ? "-doubted" : "") + "-unconfirmed";
                return decision.with(id, decision.identifiers());
            }
            if (op == Op.RETRY && sent.size() % 3 == 1) {
                return decision.with("revert-" + sent.size() + "-freed", decision.identifiers());
            }
            return op == Op.UNLINK ? sometimesOfARevert(decision) : decision;
        }
        return dice < 199 ? event(Op.PART, anyOf(random.nextInt(1, 3))) : crowd();
    }

    private List<String> visit() {
        int person = random.nextInt(PEOPLE);
        Stream<String> own = random.nextInt(10) < apartInTen
                ? Stream.of(pick(TYPES.subList(0, 2)))
                : TYPES.subList(0, 3).stream().filter(_ -> random.nextBoolean());
        Stream<String> weak = IntStream.rangeClosed(0, random.nextInt(2))
                .mapToObj(_ -> spell(
                        pick(List.of("phone", "device", "cookie", "cookie")),
                        random.nextInt(5) == 0 ? random.nextInt(PEOPLE) : person));
        return Stream.concat(own.map(type -> spell(type, person)), weak).toList();
    }

    /** Pairs one identifier with about as many strangers as make a hub. */
    private Event crowd() {
        String hub = identifier();
        String type = pick(TYPES.subList(0, 3));
        for (int stranger = CROWD - random.nextInt(3); stranger > 0; stranger--) {
            burst.add(new Event(Op.LINK, null, anyTs(), List.of(hub, spell(type, PEOPLE + stranger))));
        }
        return link(List.of(hub, spell(type, random.nextInt(PEOPLE))));
    }

    private List<String> someBlocked() {
        boolean all = random.nextBoolean();
        List<String> lifted = blocked.stream()
                .filter(_ -> all || random.nextBoolean())
                .distinct()
                .toList();
        blocked.removeAll(lifted);
        return lifted.isEmpty() ? anyOf(1) : lifted;
    }

    private List<String> anyOf(int count) {
        return random.ints(0, TYPES.size() * PEOPLE)
                .distinct()
                .limit(count)
                .mapToObj(number -> spell(TYPES.get(number / PEOPLE), number % PEOPLE))
                .toList();
    }

    private Event link(List<String> identifiers) {
        links.add(new Event(Op.LINK, null, anyTs(), identifiers, random.nextInt(7) == 0));
        return links.getLast();
    }

    private Event event(Op op, List<String> identifiers) {
        return new Event(op, "e" + sent.size(), anyTs(), identifiers);
    }

    private Event sometimesOfARevert(Event unlink) {
        String id = sent.size()
                + List.of("", "-doubted", "-deferred", "-introduced").get(sent.size() / 6 % 4);
        return switch (sent.size() % 6) {
            case 0 -> new Event(Op.HOLD, "revert-weld-" + id, unlink.ts(), unlink.identifiers());
            case 1 -> unlink.with("revert-new-" + id, unlink.identifiers());
            case 2 -> unlink.with("revert-" + id + (sent.size() % 2 == 0 ? "-idgraph" : ""), unlink.identifiers());
            default -> unlink;
        };
    }

    private long anyTs() {
        return FIRST_TS + TICK_MILLIS * (sent.size() + random.nextInt(TS_DISORDER));
    }

    private String spell(String type, int number) {
        return switch (type) {
            case "email" -> {
                String address = "email:p" + number + "@example.com";
                yield sendsHashes && random.nextInt(4) == 0 ? Identifiers.hashed(address) : address;
            }
            case "phone" -> "phone:+1415" + (5_550_100 + number);
            default -> type + ":p" + number;
        };
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
