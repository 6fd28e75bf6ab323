package io.idgraph.connectors.file;

import io.idgraph.graph.identifier.Normaliser;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds a column of logins that names the cashier, the agent or the owner of a record, and not the person in it. In a file
 * without logins, it looks at the emails.
 */
public final class StaffLogins implements FileCheck {
    /** A customer may have this many addresses or phones, but most customers do not. */
    private static final int CONTACTS_OF_FEW = 3;

    /** Only a test account has this many, unless staff have entered some of the rows. */
    private static final int CONTACTS_OF_NONE = 11;

    private static final int ROWS_MAX = 100_000;

    private final List<Column> suspects;
    private final boolean hasLogins;
    private final Normaliser normaliser = new Normaliser(null);
    private final Map<String, Set<String>> contacts = new HashMap<>();
    private int rows;

    public StaffLogins(CsvHeader header) {
        hasLogins = header.columns().stream().anyMatch(column -> "login".equals(column.type()));
        suspects = header.columns().stream()
                .filter(column -> (hasLogins ? "login" : "email").equals(column.type()) && !column.isVerbatim())
                .toList();
    }

    @Override
    public boolean wantsRows() {
        return !suspects.isEmpty() && rows < ROWS_MAX;
    }

    @Override
    public void look(Row row) {
        rows++;
        Person person = Person.in(row, normaliser);
        String suspect = hasLogins ? person.login() : person.email();
        String contact = hasLogins ? person.contact() : person.phone();
        if (!suspect.isEmpty() && !contact.isEmpty()) {
            contacts.computeIfAbsent(suspect, _ -> new HashSet<>()).add(contact);
        }
    }

    @Override
    public List<String> objections() {
        int all = contactsOfThoseWith(1);
        if (2 * contactsOfThoseWith(CONTACTS_OF_FEW) <= all && 10 * contactsOfThoseWith(CONTACTS_OF_NONE) <= all) {
            return List.of();
        }
        String busiest = contacts.keySet().stream()
                .sorted()
                .max(Comparator.comparingInt(
                        suspect -> contacts.getOrDefault(suspect, Set.of()).size()))
                .orElseThrow();
        return List.of(
                ("The column \"%1$s\" seems to name staff and not customers: %2$s has %3$d different emails or phones."
                                + " Leave it out with --ignore '%1$s', or link such rows with --accept '%1$s'.")
                        .formatted(
                                suspects.getFirst().name(),
                                busiest,
                                contacts.getOrDefault(busiest, Set.of()).size()));
    }

    private int contactsOfThoseWith(int least) {
        return contacts.values().stream()
                .mapToInt(Set::size)
                .filter(count -> count >= least)
                .sum();
    }
}
