package io.idgraph.testkit.traffic;

import java.util.HexFormat;

/**
 * One browser of one person in field traffic. A login is a SHA-256 in hex, and a cookie a UUID. Both look random, but
 * each carries its person's code, so any profile shows whether it mixes people.
 */
public record Visitor(Tenant tenant, long person, long browser) {
    public static final String PHONE_REGION = "GB";

    static final int EVENT_BYTES = 256;

    private static final byte[] TENANT = Text.bytes("{\"tenant\":\"");
    private static final byte[] LINK = Text.bytes("\",\"op\":\"link\",\"id\":\"");
    private static final byte[] UNLINK = Text.bytes("\",\"op\":\"unlink\",\"id\":\"");
    private static final byte[] TS = Text.bytes("\",\"ts\":");
    private static final byte[] IDENTIFIERS = Text.bytes(",\"identifiers\":[\"");
    private static final byte[] BETWEEN = Text.bytes("\",\"");
    private static final byte[] END = Text.bytes("\"]}\n");
    private static final byte[] COOKIE = Text.bytes("cookie:");
    private static final byte[] LOGIN = Text.bytes("login:");
    private static final byte[] EMAIL = Text.bytes("email:");
    private static final byte[] DOMAIN = Text.bytes("@example.com");
    private static final byte[] MOBILE = Text.bytes("phone:07");
    private static final byte[] FROM_ABROAD = Text.bytes("phone:+44");
    private static final int TS_DIGITS = 13;
    private static final int LONG_DIGITS = 16;
    private static final int LOGIN_LONGS = 4;

    /** One of the browsers that the backfill brings for each person of a tenant. */
    public static Visitor known(Tenant tenant, int number, int browser) {
        long person = Scramble.mix(tenant.key(), number);
        return new Visitor(tenant, person, Scramble.mix(person, browser));
    }

    /** Whether the identifier, as the cluster lists it, is this visitor's person's. */
    public boolean owns(String identifier) {
        return switch (identifier.substring(0, identifier.indexOf(':'))) {
            case "email" ->
                identifier.equals(spellEmail(new Text(EVENT_BYTES / 4)).toString());
            case "phone" -> identifier.equals("phone:+447" + mobileDigits());
            default -> personOf(identifier) == person;
        };
    }

    /** The code of the person behind a login or cookie. */
    private static long personOf(String identifier) {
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
    Text spellEvent(Text out, long ts, Visit.Step step) {
        long id = Scramble.mix(browser, ts);
        spellUuid(
                out.add(TENANT).add(tenant.name()).add(step == Visit.Step.UNLINK ? UNLINK : LINK),
                id,
                Scramble.mix(id));
        spellCookie(out.add(TS).decimal(ts, TS_DIGITS).add(IDENTIFIERS));
        switch (step) {
            case ANONYMOUS -> {}
            case LOGIN, UNLINK -> spellLogin(out.add(BETWEEN));
            case LOGIN_AND_EMAIL -> spellEmail(spellLogin(out.add(BETWEEN)).add(BETWEEN));
            case LOGIN_AND_PHONE -> spellPhone(spellLogin(out.add(BETWEEN)).add(BETWEEN));
            case TYPED_EMAIL -> typeEmail(spellLogin(out.add(BETWEEN)).add(BETWEEN));
            case TYPED_EMAIL_AND_PHONE ->
                typePhone(typeEmail(spellLogin(out.add(BETWEEN)).add(BETWEEN)).add(BETWEEN));
            case GUEST -> new Visitor(tenant, Scramble.mix(person, browser), browser).spellLogin(out.add(BETWEEN));
        }
        return out.add(END);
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

    private Text spellEmail(Text out) {
        return out.add(EMAIL)
                .base32(person >>> 30, 7)
                .add('.')
                .base32(person, 6)
                .add(DOMAIN);
    }

    private void spellPhone(Text out) {
        long digits = mobileDigits();
        out.add(MOBILE).decimal(digits / 1_000_000, 3).add(' ').decimal(digits, 6);
    }

    /** One person in four begins with a capital, and one ends with a space. */
    private Text typeEmail(Text out) {
        int mailbox = out.length() + EMAIL.length;
        spellEmail(out);
        return switch (habit(0)) {
            case 0 -> out.capitalise(mailbox);
            case 1 -> out.add(' ');
            default -> out;
        };
    }

    private void typePhone(Text out) {
        long digits = mobileDigits();
        switch (habit(1)) {
            case 0 -> spellPhone(out);
            case 1 -> out.add(MOBILE).decimal(digits, 9);
            case 2 ->
                out.add(FROM_ABROAD)
                        .add(' ')
                        .add('7')
                        .decimal(digits / 1_000_000, 3)
                        .add(' ')
                        .decimal(digits, 6);
            default -> out.add(FROM_ABROAD).add('7').decimal(digits, 9);
        }
    }

    /** A number from 0 to 3 that is fixed for this person and this question. */
    private int habit(int question) {
        return Math.floorMod(Scramble.mix(person, LOGIN_LONGS + question), 4);
    }

    /** The nine that follow 07. */
    private long mobileDigits() {
        return 700_000_000L + Math.floorMod(Scramble.mix(person), 300_000_000);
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
