package io.idgraph.testkit.traffic;

import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Identifiers;
import io.idgraph.testkit.model.Op;
import io.idgraph.testkit.model.Policy;
import io.idgraph.testkit.model.WeakJoins;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * One client's events over a few identifiers that all clients share, so that races, holds and splits
 * are constant. The identifiers drift, a few leaving and a few arriving, so that creation is raced too.
 */
public final class TinyWorld {
    /** Limits low enough that every reason but {@code edge_limit} comes up all the time. */
    public static final Policy POLICY = new Policy(
                    7, Map.of("login", 1, "email", 2), Set.of("phone", "device", "cookie"), false)
            .withWeakJoins(WeakJoins.FIRST);

    private static final List<String> TYPES = List.of(
            "login",
            "cookie",
            "email",
            "device",
            "cookie",
            "crm",
            "email",
            "phone",
            "cookie",
            "phone_sha256",
            "email",
            "ga_client_id");
    private static final int EVENTS_PER_DRIFT = 100;
    private static final int EVENTS_PER_TICK = 4;
    private static final long FIRST_TS = 200_000_000_000L;

    /** So that most identifiers see a midnight or two. */
    public static final long MILLIS_PER_TICK = 300_000;

    private static final int TS_DISORDER = 12;
    private static final int REMEMBERED_MAX = 256;

    private final SplittableRandom random;
    private final int client;
    private final int width;
    private final long millisPerTick;
    private final List<Event> sent = new ArrayList<>();
    private long clock;
    private boolean erases;

    /** A world of {@code width} identifiers at a time; two dozen is a good number. */
    public TinyWorld(long seed, int client, int width) {
        this(seed, client, width, MILLIS_PER_TICK);
    }

    /** Where identifiers expire, days must pass faster. */
    public TinyWorld(long seed, int client, int width, long millisPerTick) {
        this.millisPerTick = millisPerTick;
        this.random = new SplittableRandom(seed * 1_000_003 + client);
        this.client = client;
        this.width = width;
    }

    /** From now on a few events are erasures, or end suppressions. */
    public void erase() {
        erases = true;
    }

    /** Keeps clients of different speeds on the same identifiers: pass any position the tenant has reached. */
    public void catchUpTo(long position) {
        clock = Math.max(clock, position);
    }

    /** No new event is older. */
    public long earliestTs() {
        return FIRST_TS + millisPerTick * (clock / EVENTS_PER_TICK);
    }

    public List<Event> next(int count) {
        var events = new ArrayList<Event>();
        for (int i = 0; i < count; i++) {
            events.add(next());
        }
        return events;
    }

    public Event next() {
        clock++;
        if (!sent.isEmpty() && random.nextInt(10) == 0) {
            return sent.get(random.nextInt(sent.size()));
        }
        Event event = invent();
        if (sent.size() < REMEMBERED_MAX) {
            sent.add(event);
        } else {
            sent.set(random.nextInt(REMEMBERED_MAX), event);
        }
        return event;
    }

    /** One of the identifiers in play, in normal form. */
    public String identifier() {
        return spell(anyNumber());
    }

    private long anyNumber() {
        return clock / EVENTS_PER_DRIFT + random.nextInt(width);
    }

    /** Of the emails, a third always come as addresses, a third sometimes as hashes, and a third mostly so. */
    private String spell(long number) {
        String type = TYPES.get((int) (number % TYPES.size()));
        return switch (type) {
            case "email" -> {
                String address = "email:e" + number + "@example.com";
                int hashedInTen = List.of(0, 3, 9).get((int) (number / TYPES.size() % 3));
                yield random.nextInt(10) < hashedInTen ? Identifiers.hashed(address) : address;
            }
            case "phone_sha256" -> Identifiers.hashed("phone:+1415" + (5_000_000 + number));
            case "phone" -> "phone:+1415" + (5_000_000 + number);
            default -> type + ":v" + number;
        };
    }

    private Event invent() {
        String id = "c" + client + "-" + clock;
        long ts = earliestTs() + millisPerTick * random.nextInt(TS_DISORDER);
        if (erases && random.nextInt(16) == 0) {
            // The log may conceal such an event's ID, so its time tells it from others.
            long own = ts + 1 + (clock * 101 + client) % (millisPerTick - 1);
            return random.nextInt(3) == 0
                    ? new Event(Op.UNSUPPRESS, id, own, identifiers(4, 10))
                    : Event.erase(
                            id,
                            own - TS_DISORDER * millisPerTick,
                            identifiers(1, 2),
                            random.nextBoolean(),
                            random.nextInt(4) == 0);
        }
        int dice = random.nextInt(100);
        if (dice < 52) {
            return new Event(Op.LINK, id, ts, identifiers(1, 3), dice < 8);
        }
        if (dice < 54) {
            return new Event(Op.LINK, id, ts, identifiers(4, 8));
        }
        if (dice < 76) {
            return new Event(Op.UNLINK, id, ts, identifiers(2, 5));
        }
        if (dice < 77) {
            return new Event(Op.UNLINK, id, Event.NO_TS, identifiers(2, 2));
        }
        if (dice < 81) {
            return new Event(Op.RELEASE, id, dice == 77 ? Event.NO_TS : ts, identifiers(2, 3));
        }
        if (dice < 88) {
            return new Event(Op.RETRY, id, Event.NO_TS, identifiers(2, 4));
        }
        if (dice < 92) {
            return new Event(Op.BLOCK, id, Event.NO_TS, identifiers(1, 2));
        }
        return new Event(Op.UNBLOCK, id, Event.NO_TS, identifiers(2, 6));
    }

    private List<String> identifiers(int least, int most) {
        int count = Math.min(width, random.nextInt(least, most + 1));
        return LongStream.generate(this::anyNumber)
                .distinct()
                .limit(count)
                .mapToObj(this::spell)
                .toList();
    }
}
