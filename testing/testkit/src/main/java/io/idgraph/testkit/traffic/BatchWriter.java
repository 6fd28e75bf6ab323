package io.idgraph.testkit.traffic;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Writes one tenant's events as JSON Lines. */
final class BatchWriter {
    static final int NO_PASSING_COOKIE = 0;

    private static final byte[] LINK = Text.bytes("{\"op\":\"link\",\"id\":\"");
    private static final byte[] UNLINK = Text.bytes("{\"op\":\"unlink\",\"id\":\"");
    private static final byte[] TS = Text.bytes("\",\"ts\":");
    private static final byte[] IDENTIFIERS = Text.bytes(",\"identifiers\":[\"");
    private static final byte[] BETWEEN = Text.bytes("\",\"");
    private static final byte[] END = Text.bytes("\"]}\n");
    private static final int TS_DIGITS = 13;
    private static final int TYPICAL_EVENT_BYTES = 180;
    private static final int LOOKUPS = 2;
    private static final int PER_EVENTS = 15;

    private final Tenant tenant;
    private final Text out;
    private int count;

    BatchWriter(Tenant tenant, int expectedEvents) {
        this.tenant = tenant;
        this.out = new Text(expectedEvents * TYPICAL_EVENT_BYTES);
    }

    void link(long id, long ts, Person person, int slots, int passingCookie) {
        write(LINK, id, ts, person, slots, passingCookie);
    }

    void unlink(long id, long ts, Person person, int slots) {
        write(UNLINK, id, ts, person, slots, NO_PASSING_COOKIE);
    }

    void link(long id, long ts, String... identifiers) {
        write(LINK, id, ts, identifiers);
    }

    void unlink(long id, long ts, String... identifiers) {
        write(UNLINK, id, ts, identifiers);
    }

    Batch finish() {
        return new Batch(tenant.name(), out.toBytes(), count, List.of());
    }

    /** Adds lookups at the usual ratio. The batch's number carries the remainder, so small batches get their share. */
    Batch finish(long number, Supplier<String> identifiers) {
        var lookups = new ArrayList<String>();
        long wanted = ((long) count * LOOKUPS + number % PER_EVENTS) / PER_EVENTS;
        while (lookups.size() < wanted) {
            lookups.add(identifiers.get());
        }
        return new Batch(tenant.name(), out.toBytes(), count, lookups);
    }

    private void write(byte[] op, long id, long ts, Person person, int slots, int passingCookie) {
        begin(op, id, ts);
        byte[] separator = IDENTIFIERS;
        for (int rest = slots; rest != 0; rest &= rest - 1) {
            tenant.spell(out.add(separator), person.number(), Integer.numberOfTrailingZeros(rest));
            separator = BETWEEN;
        }
        if (passingCookie != NO_PASSING_COOKIE) {
            tenant.spell(out.add(separator), person.number(), passingCookie);
        }
        out.add(END);
    }

    private void write(byte[] op, long id, long ts, String[] identifiers) {
        begin(op, id, ts);
        for (int i = 0; i < identifiers.length; i++) {
            out.add(i == 0 ? IDENTIFIERS : BETWEEN).add(Text.bytes(identifiers[i]));
        }
        out.add(END);
    }

    private void begin(byte[] op, long id, long ts) {
        count++;
        out.add(op).hex(id, 16).add(TS).decimal(ts, TS_DIGITS);
    }
}
