package io.idgraph.testkit.traffic;

import java.util.HexFormat;

/**
 * One browser of one person in field traffic. A login is a SHA-256 in hex, and a cookie a UUID. Both look random, but
 * each carries its person's code, so any profile shows whether it mixes people.
 */
public record Visitor(Tenant tenant, long person, long browser) {
    private static final byte[] TENANT = Text.bytes("{\"tenant\":\"");
    private static final byte[] ID = Text.bytes("\",\"op\":\"link\",\"id\":\"");
    private static final byte[] TS = Text.bytes("\",\"ts\":");
    private static final byte[] IDENTIFIERS = Text.bytes(",\"identifiers\":[\"");
    private static final byte[] BETWEEN = Text.bytes("\",\"");
    private static final byte[] END = Text.bytes("\"]}\n");
    private static final byte[] COOKIE = Text.bytes("cookie:");
    private static final byte[] LOGIN = Text.bytes("login:");
    private static final int TS_DIGITS = 13;
    private static final int LONG_DIGITS = 16;
    private static final int LOGIN_LONGS = 4;
    private static final int EVENT_BYTES = 256;

    /** One of the browsers that the backfill brings for each person of a tenant. */
    static Visitor known(Tenant tenant, int number, int browser) {
        long person = Scramble.mix(tenant.key(), number);
        return new Visitor(tenant, person, Scramble.mix(person, browser));
    }

    /** The code of the person behind a login or cookie. */
    public static long personOf(String identifier) {
        String digits = identifier.substring(identifier.indexOf(':') + 1).replace("-", "");
        long first = HexFormat.fromHexDigitsToLong(digits, 0, LONG_DIGITS);
        return identifier.startsWith("login:")
                ? first
                : HexFormat.fromHexDigitsToLong(digits, LONG_DIGITS, 2 * LONG_DIGITS) ^ Scramble.mix(first);
    }

    public String cookie() {
        return spellCookie(new Text(EVENT_BYTES / 4)).toString();
    }

    public String login() {
        return spellLogin(new Text(EVENT_BYTES / 2)).toString();
    }

    /** One line of JSON, which names its tenant. */
    byte[] event(long ts, boolean signedIn) {
        var out = new Text(EVENT_BYTES);
        long id = Scramble.mix(browser, ts);
        spellUuid(out.add(TENANT).add(Text.bytes(tenant.name())).add(ID), id, Scramble.mix(id));
        spellCookie(out.add(TS).decimal(ts, TS_DIGITS).add(IDENTIFIERS));
        if (signedIn) {
            spellLogin(out.add(BETWEEN));
        }
        return out.add(END).toBytes();
    }

    private Text spellCookie(Text out) {
        return spellUuid(out.add(COOKIE), browser, person ^ Scramble.mix(browser));
    }

    private Text spellLogin(Text out) {
        out.add(LOGIN).hex(person, LONG_DIGITS);
        for (int i = 1; i < LOGIN_LONGS; i++) {
            out.hex(Scramble.mix(person, -i), LONG_DIGITS);
        }
        return out;
    }

    private static Text spellUuid(Text out, long high, long low) {
        out.hex(high >>> 32, 8)
                .add('-')
                .hex(high >>> 16, 4)
                .add('-')
                .hex(high, 4)
                .add('-');
        return out.hex(low >>> 48, 4).add('-').hex(low, 12);
    }
}
