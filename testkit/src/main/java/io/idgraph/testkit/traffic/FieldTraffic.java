package io.idgraph.testkit.traffic;

import java.io.IOException;
import java.io.OutputStream;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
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

    private static final int VISITS_AT_ONCE = 20_000;
    private static final int EVENTS_PER_VISIT = 10;
    private static final int NEWCOMER_PERCENT = 40;
    private static final int ANONYMOUS_PERCENT = 15;
    private static final int LATE_SIGN_IN_PERCENT = 5;
    private static final int EVENTS_BEFORE_LATE_SIGN_IN = 2;
    private static final int UNKNOWN_PERCENT = 20;
    private static final long MILLIS_PER_ROUND = 1_000_000_000;

    /** An event of a visit, as a line of JSON. */
    public record Event(Visit visit, boolean signedIn, byte[] line) {
        public String tenant() {
            return visit.visitor().tenant().name();
        }
    }

    private final Population population;
    private final AtomicReferenceArray<@Nullable Visit> visits = new AtomicReferenceArray<>(VISITS_AT_ONCE);
    private final SplittableRandom eventDice;
    private final SplittableRandom lookupDice;
    private long ts;

    /** Each round and each driver has visits of its own, and a later round has later times. */
    public FieldTraffic(Population population, int round, int driver) {
        if (round < 0 || round >= ROUNDS) {
            throw new IllegalArgumentException("the round must be below " + ROUNDS);
        }
        this.population = population;
        this.eventDice = new SplittableRandom(Scramble.mix(Scramble.mix(population.seed(), round), driver));
        this.lookupDice = eventDice.split();
        this.ts = Backfill.FIRST_TS + round * MILLIS_PER_ROUND;
    }

    public Event nextEvent() {
        int slot = eventDice.nextInt(VISITS_AT_ONCE);
        Visit visit = visits.get(slot);
        if (visit == null || eventDice.nextInt(EVENTS_PER_VISIT) == 0) {
            visit = newVisit();
            visits.set(slot, visit);
        }
        boolean signedIn = visit.nextIsSignedIn();
        return new Event(visit, signedIn, visit.visitor().event(++ts, signedIn));
    }

    /** Whose cookie to look up: a current visitor's, or one of the backfill where no events flow, or nobody's. */
    public Visit nextLookup() {
        if (lookupDice.nextInt(100) < UNKNOWN_PERCENT) {
            Tenant tenant = population.pick(lookupDice.nextLong());
            return new Visit(new Visitor(tenant, lookupDice.nextLong(), lookupDice.nextLong()), Visit.Kind.UNKNOWN, 0);
        }
        Visit current = visits.get(lookupDice.nextInt(VISITS_AT_ONCE));
        if (current != null) {
            return current;
        }
        var earlier = new Visit(KnownVisitors.any(population, lookupDice), Visit.Kind.SIGNS_IN, 0);
        earlier.acknowledged(0, true);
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

    private Visit newVisit() {
        Visitor known = KnownVisitors.any(population, eventDice);
        long person = eventDice.nextInt(100) < NEWCOMER_PERCENT ? eventDice.nextLong() : known.person();
        var visitor = new Visitor(known.tenant(), person, eventDice.nextLong());
        int dice = eventDice.nextInt(100);
        if (dice < ANONYMOUS_PERCENT) {
            return new Visit(visitor, Visit.Kind.ANONYMOUS, 0);
        }
        boolean late = dice < ANONYMOUS_PERCENT + LATE_SIGN_IN_PERCENT;
        return new Visit(visitor, Visit.Kind.SIGNS_IN, late ? EVENTS_BEFORE_LATE_SIGN_IN : 0);
    }
}
