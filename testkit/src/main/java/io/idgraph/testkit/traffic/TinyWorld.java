package io.idgraph.testkit.traffic;

import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Expiry;
import io.idgraph.testkit.model.Flag;
import io.idgraph.testkit.model.Identifiers;
import io.idgraph.testkit.model.Op;
import io.idgraph.testkit.model.Policy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * One client's events over a few identifiers that all clients share, so that races, holds and splits
 * are constant. The identifiers drift, a few leaving and a few arriving, so that creation is raced too.
 */
public final class TinyWorld {
    /** Limits low enough that every reason but {@code edge_limit} comes up all the time. */
    public static final Policy POLICY =
            new Policy(7, Map.of("login", 1, "email", 2), Set.of("phone", "device", "cookie"), false);

    /** How long before the present a forgetful world begins. */
    public static final int FORGETFUL_DAYS = 3_000;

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
    private static final long MILLIS_PER_TICK = 300_000;

    /** Expiry goes by whole days, so a world that forgets lives through one in a hundred events. */
    private static final long FORGETFUL_MILLIS_PER_TICK = TimeUnit.HOURS.toMillis(1);

    private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);

    private static final List<String> EXPIRING_TYPES = List.of("cookie", "device", "phone", "crm");
    private static final int TS_DISORDER = 12;
    private static final int REMEMBERED_MAX = 256;

    private final SplittableRandom random;
    private final int client;
    private final int width;
    private final List<Event> sent = new ArrayList<>();
    private final boolean forgets;
    private final long firstTs;
    private long clock;

    /** A world of {@code width} identifiers at a time; two dozen is a good number. */
    public TinyWorld(long seed, int client, int width) {
        this(seed, client, width, false, FIRST_TS);
    }

    /** One that also erases and suppresses. It begins years before {@code nowMillis}, and never gets beyond that. */
    public static TinyWorld forgetful(long seed, int client, int width, long nowMillis) {
        return new TinyWorld(seed, client, width, true, nowMillis - FORGETFUL_DAYS * DAY_MILLIS);
    }

    private TinyWorld(long seed, int client, int width, boolean forgets, long firstTs) {
        this.forgets = forgets;
        this.firstTs = firstTs;
        this.random = new SplittableRandom(seed * 1_000_003 + client);
        this.client = client;
        this.width = width;
    }

    /** Keeps clients of different speeds on the same identifiers: pass about how many events all have sent. */
    public void catchUpTo(long position) {
        clock = Math.max(clock, position);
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
        Event event = forgets && random.nextInt(100) < 10 ? inventForgetting() : invent();
        if (sent.size() < REMEMBERED_MAX) {
            sent.add(event);
        } else {
            sent.set(random.nextInt(REMEMBERED_MAX), event);
        }
        return event;
    }

    /** For the policy of a forgetful world: days that put a few types' horizons among the times now being sent. */
    public Map<String, Integer> expireAfterDays() {
        var days = new TreeMap<String, Integer>();
        for (int i = random.nextInt(3); i >= 0; i--) {
            int ago = Math.max(1, FORGETFUL_DAYS - (int) ((anyTs() - firstTs) / DAY_MILLIS));
            days.put(expiringType(), random.nextInt(5) == 0 ? Policy.NEVER : ago);
        }
        return days;
    }

    /** What a sweep might append, where there is no system to make one. It may be late, and name what is not due. */
    public Expiry expiry() {
        String type = expiringType();
        List<String> named = LongStream.range(
                        Math.max(0, clock / EVENTS_PER_DRIFT - width), clock / EVENTS_PER_DRIFT + width)
                .mapToObj(this::spell)
                .filter(identifier -> identifier.startsWith(type) && random.nextInt(4) > 0)
                .toList();
        return new Expiry(type, anyTs() - random.nextInt(3 * TS_DISORDER) * FORGETFUL_MILLIS_PER_TICK, named);
    }

    private String expiringType() {
        return EXPIRING_TYPES.get(random.nextInt(EXPIRING_TYPES.size()));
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

    private long anyTs() {
        long tick = clock / EVENTS_PER_TICK + random.nextInt(TS_DISORDER);
        return firstTs
                + (forgets
                        ? Math.min(tick * FORGETFUL_MILLIS_PER_TICK, FORGETFUL_DAYS * DAY_MILLIS)
                        : tick * MILLIS_PER_TICK);
    }

    private Event inventForgetting() {
        String id = "c" + client + "-" + clock;
        int dice = random.nextInt(100);
        if (dice < 30) {
            return erasure(id);
        }
        if (dice < 55) {
            return Event.of(Op.UNSUPPRESS, id).naming(identifiers(2, 8));
        }
        if (dice < 70 || sent.isEmpty()) {
            return new Event(Op.RETRY, id, anyTs() - random.nextInt(2) * DAY_MILLIS, identifiers(2, 3));
        }
        // An earlier event's ID with a later time, which must be remembered for longer.
        Event earlier = sent.get(sent.size() - 1 - random.nextInt(Math.min(sent.size(), 30)));
        return new Event(
                earlier.op(),
                earlier.id(),
                hasTime(earlier) ? anyTs() : Event.NO_TS,
                earlier.identifiers(),
                earlier.flags());
    }

    private static boolean hasTime(Event event) {
        return event.ts() != Event.NO_TS;
    }

    /** One without a time of its own is rare, since it keeps its targets away for the rest of the run. */
    private Event erasure(String id) {
        long ts = random.nextInt(50) == 0 ? Event.NO_TS : anyTs() - random.nextInt(4) / 3 * DAY_MILLIS;
        Event event = new Event(Op.ERASE, id, ts, identifiers(1, 2));
        event = random.nextBoolean() ? event.with(Flag.NAMED_ONLY) : event;
        return random.nextInt(4) == 0 ? event.with(Flag.SUPPRESS) : event;
    }

    private Event invent() {
        String id = "c" + client + "-" + clock;
        long ts = anyTs();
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
