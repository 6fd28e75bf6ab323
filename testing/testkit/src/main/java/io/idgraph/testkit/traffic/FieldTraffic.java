package io.idgraph.testkit.traffic;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a collector in front of many shops sees: the events of thousands of visits, interleaved. A visit brings a new
 * cookie and lasts ten events on average, so nine events in ten repeat a recent one. Of 100 visits 40 are a new person's,
 * 15 stay anonymous, and 5 sign in midway, which merges two profiles.
 *
 * <p>One thread may draw events while another draws lookups.
 */
public final class FieldTraffic {
    public static final int ROUNDS = 250;
    public static final double LOOKUPS_PER_EVENT = 2 / 15.0;

    private static final int EVENTS_PER_VISIT = 10;
    private static final int NEWCOMER_PERCENT = 40;
    private static final int ANONYMOUS_PERCENT = 15;
    private static final int LATE_SIGN_IN_PERCENT = 5;
    private static final int EVENTS_BEFORE_LATE_SIGN_IN = 2;
    private static final int EMAIL_PERCENT = 20;
    private static final int PHONE_PERCENT = 10;
    private static final int ROBOT_PERCENT = 10;
    private static final int UNKNOWN_PERCENT = 20;
    private static final long MILLIS_PER_ROUND = 1_000_000_000;

    /** Which kinds of visit there are. */
    public enum Mix {
        /** Only links of cookies and logins. */
        PLAIN(20_000),
        /**
         * Visits last 15 times as long. Of 100 that sign in, 20 also name an email, 10 a national phone number, one has a
         * guest sign in later, and one is retracted. One robot sends a tenth of all events.
         */
        VARIED(300_000),
        /**
         * Visits of very uneven length, which last five times as long. Three in ten stay anonymous, and a fifth of the others'
         * events name only the cookie. Of 100 that sign in, 25 do so midway, 35 name an email and 10 of those a phone, spelt
         * as people type them. The backfill has those too, and each person's events lie apart in it.
         */
        REAL(100_000);

        private final int visitsAtOnce;

        Mix(int visitsAtOnce) {
            this.visitsAtOnce = visitsAtOnce;
        }
    }

    /** An event of a visit. It is spelt only when it is sent, straight into the request. */
    public record Event(Visit visit, Visit.Step step, long ts) {
        public Tenant tenant() {
            return visit.visitor().tenant();
        }

        /** As JSON. */
        public byte[] line() {
            return spell(new Text(Visitor.EVENT_BYTES)).toBytes();
        }

        private Text spell(Text out) {
            return visit.visitor().spellEvent(out, ts, step);
        }
    }

    private final Population population;
    private final AtomicReferenceArray<@Nullable Visit> visits;
    private final Mix mix;
    private final Visit robot;
    private final SplittableRandom eventDice;
    private final SplittableRandom lookupDice;
    private final Text lines = new Text(Visitor.EVENT_BYTES);
    private long ts;

    /** Each round and each driver has visits of its own, and a later round has later times. */
    public FieldTraffic(Population population, Mix mix, int round, int driver) {
        if (round < 0 || round >= ROUNDS) {
            throw new IllegalArgumentException("the round must be below " + ROUNDS);
        }
        this.population = population;
        this.mix = mix;
        this.visits = new AtomicReferenceArray<>(mix.visitsAtOnce);
        long seed = population.seed();
        this.robot = new Visit(
                new Visitor(population.tenants().getFirst(), Scramble.mix(seed, -1), Scramble.mix(seed, -2)),
                Visit.Kind.SIGNS_IN,
                0);
        this.eventDice = new SplittableRandom(Scramble.mix(Scramble.mix(population.seed(), round), driver));
        this.lookupDice = eventDice.split();
        this.ts = Backfill.FIRST_TS + round * MILLIS_PER_ROUND;
    }

    public Event nextEvent() {
        Visit visit = isRobots(eventDice) ? robot : nextVisit();
        Visit.Step next = visit.nextStep();
        Visit.Step step = mix == Mix.REAL && RealVisits.namesCookieAlone(eventDice) ? Visit.Step.ANONYMOUS : next;
        visit.sent(step, ++ts);
        return new Event(visit, step, ts);
    }

    /** The time of the last event. For when they have ended, like {@link #visitsUnderWay}. */
    public long lastTs() {
        return ts;
    }

    public Stream<Visit> visitsUnderWay() {
        return IntStream.range(0, visits.length()).mapToObj(visits::get).filter(Objects::nonNull);
    }

    /** As JSON Lines. Only for the thread that draws events. */
    public byte[] linesOf(List<Event> events) {
        lines.clear();
        events.forEach(event -> event.spell(lines));
        return lines.toBytes();
    }

    public Mix mix() {
        return mix;
    }

    private boolean isRobots(SplittableRandom dice) {
        return mix == Mix.VARIED && dice.nextInt(100) < ROBOT_PERCENT;
    }

    private Visit nextVisit() {
        int slot = eventDice.nextInt(visits.length());
        Visit visit = visits.get(slot);
        if (visit == null || (mix != Mix.REAL && eventDice.nextInt(EVENTS_PER_VISIT) == 0) || visit.isOver()) {
            visit = newVisit(visit == null);
            visits.setRelease(slot, visit);
        }
        return visit;
    }

    /** Whose cookie to look up: a current visitor's, or one of the backfill where no events flow, or nobody's. */
    public Visit nextLookup() {
        if (lookupDice.nextInt(100) < UNKNOWN_PERCENT) {
            Tenant tenant = population.pick(lookupDice.nextLong());
            return new Visit(new Visitor(tenant, lookupDice.nextLong(), lookupDice.nextLong()), Visit.Kind.UNKNOWN, 0);
        }
        Visit current = isRobots(lookupDice) ? robot : visits.get(lookupDice.nextInt(visits.length()));
        if (current != null) {
            return current;
        }
        var earlier = new Visit(KnownVisitors.any(population, lookupDice), Visit.Kind.SIGNS_IN, 0);
        earlier.applied(0, Visit.Step.LOGIN, 0);
        return earlier;
    }

    /** Writes the next events with their lookups between them, for another system to replay. */
    public void writeTo(OutputStream out, long events) throws IOException {
        long lookups = 0;
        for (long written = 1; written <= events; written++) {
            out.write(nextEvent().line());
            for (; lookups < (long) (written * LOOKUPS_PER_EVENT); lookups++) {
                Visitor visitor = nextLookup().visitor();
                out.write(Text.bytes("{\"tenant\":\"" + visitor.tenant().name()
                        + "\",\"op\":\"lookup\",\"identifier\":\"" + visitor.cookie() + "\"}\n"));
            }
        }
    }

    private Visit newVisit(boolean isFirst) {
        Visitor known = KnownVisitors.any(population, eventDice);
        boolean isNew = eventDice.nextInt(100) < NEWCOMER_PERCENT;
        long person = isNew ? eventDice.nextLong() : known.person();
        return visitOf(new Visitor(known.tenant(), person, eventDice.nextLong()), isFirst)
                .ofNewcomer(isNew);
    }

    private Visit visitOf(Visitor visitor, boolean isFirst) {
        if (mix == Mix.REAL) {
            return RealVisits.draw(visitor, isFirst, eventDice);
        }
        int dice = eventDice.nextInt(100);
        if (dice < ANONYMOUS_PERCENT) {
            return new Visit(visitor, Visit.Kind.ANONYMOUS, 0);
        }
        boolean late = dice < ANONYMOUS_PERCENT + LATE_SIGN_IN_PERCENT;
        return new Visit(
                visitor, mix == Mix.PLAIN ? Visit.Kind.SIGNS_IN : variedKind(), late ? EVENTS_BEFORE_LATE_SIGN_IN : 0);
    }

    private Visit.Kind variedKind() {
        int dice = eventDice.nextInt(100);
        if (dice < EMAIL_PERCENT + PHONE_PERCENT) {
            return dice < EMAIL_PERCENT ? Visit.Kind.GIVES_EMAIL : Visit.Kind.GIVES_PHONE;
        }
        return switch (dice - EMAIL_PERCENT - PHONE_PERCENT) {
            case 0 -> Visit.Kind.HAS_GUEST;
            case 1 -> Visit.Kind.RETRACTED;
            default -> Visit.Kind.SIGNS_IN;
        };
    }
}
