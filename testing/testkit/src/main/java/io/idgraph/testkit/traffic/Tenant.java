package io.idgraph.testkit.traffic;

import java.math.BigInteger;
import java.util.HexFormat;
import java.util.List;

/**
 * One tenant's people and the spelling of their identifiers. The values look random, but each is a
 * reversible code of its person's number, so any identifier tells who truly owns it.
 */
public record Tenant(String name, int rank, int people, long key) {
    /** What {@link #personOf} gives for a household's tablet, which is nobody's own. */
    public static final int SHARED = -1;

    private static final int PEOPLE_IN_HOUSEHOLDS_ONE_IN = 10;
    private static final long FIRST_PHONE = 2_000_000_000L;
    private static final long PHONES = 8_000_000_000L;
    private static final long PHONE_STRIDE = 3_141_592_653L;
    private static final BigInteger PHONE_STRIDE_INVERSE =
            BigInteger.valueOf(PHONE_STRIDE).modInverse(BigInteger.valueOf(PHONES));
    private static final int MAILBOX_DIGITS = 13;

    private static final byte[] LOGIN = Text.bytes("login:");
    private static final byte[] EMAIL = Text.bytes("email:");
    private static final byte[] PHONE = Text.bytes("phone:+1");
    private static final byte[] DEVICE = Text.bytes("device:");
    private static final byte[] COOKIE = Text.bytes("cookie:");
    private static final byte[][] DOMAINS = {
        Text.bytes("@example.com"), Text.bytes("@example.org"), Text.bytes("@example.net")
    };

    /** The number of the person behind an identifier that this tenant's traffic carried, or {@link #SHARED}. */
    public int personOf(String identifier) {
        if (identifier.startsWith("phone:")) {
            return BigInteger.valueOf(Long.parseLong(identifier.substring(PHONE.length)) - FIRST_PHONE - phoneOffset())
                    .multiply(PHONE_STRIDE_INVERSE)
                    .mod(BigInteger.valueOf(PHONES))
                    .intValue();
        }
        long plain = decode(identifier);
        return (int) plain == Person.TABLET ? SHARED : (int) (plain >>> Integer.SIZE);
    }

    /** Whether this is a cookie that came with one event, often with nothing to tie it to its person. */
    boolean isPassing(String identifier) {
        return identifier.startsWith("cookie:") && (int) decode(identifier) >= Person.SLOTS;
    }

    /** The person's number in the upper half and the slot in the lower. Not for phones. */
    private long decode(String identifier) {
        String value = identifier.substring(identifier.indexOf(':') + 1);
        long code;
        if (identifier.startsWith("login:")) {
            code = HexFormat.fromHexDigitsToLong(value);
        } else if (identifier.startsWith("email:")) {
            code = Long.parseUnsignedLong(value, 0, MAILBOX_DIGITS, 32);
        } else {
            code = HexFormat.fromHexDigitsToLong(value.substring(0, 8) + value.substring(28));
        }
        return Scramble.unmix(code) ^ key;
    }

    /** Whether the traffic ever retracts a link to this identifier. */
    public boolean isEverRetracted(String identifier) {
        int person = personOf(identifier);
        return person != SHARED && identifier.equals(identifier(person, Person.FIRST_COOKIE));
    }

    /** How many households these identifiers come from. No event links two. */
    public long householdsAmong(List<String> identifiers) {
        return identifiers.stream()
                .mapToInt(this::personOf)
                .filter(person -> person != SHARED)
                .map(person -> person / 2)
                .distinct()
                .count();
    }

    Person person(int number) {
        boolean sharesTablet = Math.floorMod(Scramble.mix(~key, number / 2), PEOPLE_IN_HOUSEHOLDS_ONE_IN) == 0;
        return new Person(number, Scramble.mix(key, number), sharesTablet);
    }

    String identifier(int person, int slot) {
        var text = new Text(64);
        spell(text, person, slot);
        return text.toString();
    }

    /** Any slot beyond the lasting ones is a passing cookie. */
    void spell(Text out, int person, int slot) {
        long owner = slot == Person.TABLET ? person & ~1 : person;
        long code = Scramble.mix((owner << Integer.SIZE | slot) ^ key);
        switch (slot) {
            case Person.LOGIN -> out.add(LOGIN).hex(code, 16);
            case Person.EMAIL, Person.SECOND_EMAIL ->
                out.add(EMAIL).base32(code, MAILBOX_DIGITS).add(DOMAINS[Math.floorMod(code, DOMAINS.length)]);
            case Person.PHONE ->
                out.add(PHONE).decimal(FIRST_PHONE + (owner * PHONE_STRIDE + phoneOffset()) % PHONES, 10);
            default -> spellUuid(out.add(slot < Person.FIRST_COOKIE ? DEVICE : COOKIE), code);
        }
    }

    private long phoneOffset() {
        return Math.floorMod(key, PHONES);
    }

    private static void spellUuid(Text out, long code) {
        long noise = Scramble.mix(code);
        out.hex(code >>> 32, 8).add('-').hex(noise, 4).add('-');
        out.add('4').hex(noise >>> 16, 3).add('-');
        out.hex(0x8000 | ((noise >>> 28) & 0x3fff), 4).add('-');
        out.hex(noise >>> 48, 4).hex(code, 8);
    }
}
