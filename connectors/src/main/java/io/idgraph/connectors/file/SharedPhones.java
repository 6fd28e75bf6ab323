package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.client.Event;
import io.idgraph.graph.identifier.Normaliser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the phones that a file gives to two logins, and leaves them out of its rows that have none. The rules let no
 * phone join two logins, but they would join such a row to whichever came first.
 */
public final class SharedPhones {
    private static final int SIGHTINGS_MAX = 1 << 22;

    /** A sighting is a phone's hash above these bits, and a login's in them. */
    private static final int LOGIN_BITS = 16;

    private final List<Column> columns;
    private final Supplier<Normaliser> ofTenant;
    private final Normaliser withoutRegion = new Normaliser(null);
    private final Switchboards switchboards = new Switchboards();
    private final Set<Long> shared = new HashSet<>();
    private long[] sightings = new long[1 << 10];
    private int count;

    /** The tenant's normaliser is asked for only if a phone lacks its country code. */
    public SharedPhones(CsvHeader header, Supplier<Normaliser> ofTenant) {
        columns = header.columns().stream()
                .filter(column -> column.type() != null && !column.isTime())
                .toList();
        this.ofTenant = ofTenant;
    }

    public boolean hasColumnsToCheck() {
        return columns.size() > 2
                && columns.stream().anyMatch(column -> "login".equals(column.type()))
                && columns.stream().anyMatch(column -> !column.isVerbatim() && isPhone(column.type() + ":"));
    }

    public void findIn(Rows rows) throws IOException {
        rows.forEachLinkBeforeAnyBreak(row ->
                loginOf(row).ifPresent(login -> phonesOf(row).forEach(phone -> note(phone, login))));
        compareSightings();
    }

    public Rows leftOutOf(Rows rows) {
        return shared.isEmpty()
                ? rows
                : () -> {
                    Row row = rows.next();
                    return row instanceof Row.Link link && loginOf(link).isEmpty() ? withoutShared(link) : row;
                };
    }

    private Row withoutShared(Row.Link row) {
        Event event = row.event();
        List<String> rest = new ArrayList<>(event.identifiers());
        List<String> unread = new ArrayList<>(row.unread());
        for (String phone : phonesOf(row).toList()) {
            if (shared.contains(keyOf(phone)) && switchboards.mayBeLinked(phone) && !switchboards.areAloneAmong(rest)) {
                rest.removeIf(phone::equals);
                unread.add(phone);
            }
        }
        return new Row.Link(
                row.line(),
                new Event(event.op(), event.id(), event.ts(), rest, event.confirmed()),
                unread,
                officeAmong(rest, row.office()));
    }

    private static @Nullable OfficeRow officeAmong(List<String> rest, @Nullable OfficeRow office) {
        if (office == null) {
            return null;
        }
        List<String> numbers = office.numbers().stream().filter(rest::contains).toList();
        return numbers.isEmpty() ? null : new OfficeRow(office.email(), numbers);
    }

    private Optional<Long> loginOf(Row.Link row) {
        return row.event().identifiers().stream()
                .filter(identifier -> identifier.startsWith("login:") && switchboards.mayBeLinked(identifier))
                .findFirst()
                .map(login -> hash(withoutRegion.parse(login).packed()));
    }

    private static Stream<String> phonesOf(Row.Link row) {
        return row.event().identifiers().stream().filter(SharedPhones::isPhone).distinct();
    }

    private static boolean isPhone(String identifier) {
        return identifier.startsWith("phone:") || identifier.startsWith("phone_sha256:");
    }

    private void note(String phone, long login) {
        if (count == SIGHTINGS_MAX) {
            compareSightings();
        } else if (count == sightings.length) {
            sightings = Arrays.copyOf(sightings, 2 * count);
        }
        sightings[count++] = (keyOf(phone) << LOGIN_BITS) | (login >>> (Long.SIZE - LOGIN_BITS));
    }

    private void compareSightings() {
        Arrays.sort(sightings, 0, count);
        for (int i = 1; i < count; i++) {
            long phone = sightings[i] >>> LOGIN_BITS;
            if (sightings[i] != sightings[i - 1] && phone == sightings[i - 1] >>> LOGIN_BITS) {
                shared.add(phone);
            }
        }
        count = 0;
    }

    /** One that cannot be read here may still be valid in a tenant whose region this key may not see. */
    private long keyOf(String phone) {
        byte[] text = phone.getBytes(UTF_8);
        Normaliser normaliser = phone.matches("phone:[^+].*") ? ofTenant.get() : withoutRegion;
        boolean isValid = normaliser.normalise(text, 0, text.length) == null;
        return hash(isValid ? normaliser.packed() : phone.replaceAll("\\D", "").getBytes(UTF_8)) >>> LOGIN_BITS;
    }

    private static long hash(byte[] bytes) {
        UUID digest = UUID.nameUUIDFromBytes(bytes);
        return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
    }
}
