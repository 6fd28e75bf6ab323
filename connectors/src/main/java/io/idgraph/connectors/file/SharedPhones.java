package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.client.Event;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.identifier.PhoneReading;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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

    private final List<Column> columns;
    private final Supplier<Normaliser> ofTenant;
    private final Normaliser withoutRegion = new Normaliser(null);
    private final Switchboards switchboards = new Switchboards();
    private final Set<PhoneForm> shared = new HashSet<>();
    private final Map<Integer, PhoneSightings> byCountry = new HashMap<>();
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
        rows.forEachLinkBeforeAnyBreak(row -> loginOf(row)
                .ifPresent(login -> phonesGivenBy(row).flatMap(this::formsOf).forEach(form -> note(form, login))));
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
            if (isShared(phone) && switchboards.mayBeLinked(phone) && !switchboards.areAloneAmong(rest)) {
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

    /** An office's number that is not linked still shows who has it. */
    private static Stream<String> phonesGivenBy(Row.Link row) {
        return Stream.concat(phonesOf(row), row.unread().stream().filter(SharedPhones::isPhone));
    }

    private static boolean isPhone(String identifier) {
        return identifier.startsWith("phone:") || identifier.startsWith("phone_sha256:");
    }

    private void note(PhoneForm form, long login) {
        if (count == SIGHTINGS_MAX) {
            compareSightings();
        }
        byCountry.computeIfAbsent(form.country(), _ -> new PhoneSightings()).add(form.key(), login);
        count++;
    }

    private void compareSightings() {
        byCountry.forEach(
                (country, sightings) -> sightings.forEach((key, login) -> compare(new PhoneForm(country, key), login)));
        byCountry.replaceAll((_, _) -> new PhoneSightings());
        count = 0;
    }

    private void compare(PhoneForm form, long login) {
        form.matchesIn(byCountry.keySet()).forEach(match -> {
            PhoneSightings others = byCountry.get(match.country());
            if (others != null && others.hasAnotherLogin(match.key(), login)) {
                shared.add(form);
                shared.add(match);
            }
        });
    }

    private boolean isShared(String phone) {
        return formsOf(phone)
                .flatMap(form -> form.matchesIn(byCountry.keySet()))
                .anyMatch(shared::contains);
    }

    /** One that cannot be read here may still be valid in a tenant whose region this key may not see. */
    private Stream<PhoneForm> formsOf(String phone) {
        String value = phone.substring(phone.indexOf(':') + 1);
        if (!phone.startsWith("phone:")) {
            return Stream.of(PhoneForm.ofHash(value));
        }
        byte[] text = phone.getBytes(UTF_8);
        Normaliser normaliser = value.startsWith("+") ? withoutRegion : ofTenant.get();
        return normaliser.normalise(text, 0, text.length) == null
                ? Stream.of(PhoneForm.of(PhoneReading.ofNumber(PackedIdentifier.value(normaliser.packed(), 0))))
                : PhoneReading.ofSpelling(value).map(PhoneForm::of);
    }

    private static long hash(byte[] bytes) {
        UUID digest = UUID.nameUUIDFromBytes(bytes);
        return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
    }
}
