package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normaliser;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds a column of logins that names the cashier, the agent or the owner of a record, and not the person in it. */
public final class StaffLogins implements FileCheck {
    /** A customer may have this many addresses or phones, but most customers do not. */
    private static final int CONTACTS_OF_STAFF_MIN = 4;

    private static final int ROWS_MAX = 100_000;

    private final List<Column> logins;
    private final Normaliser normaliser = new Normaliser(null);
    private final Map<String, Set<String>> contacts = new HashMap<>();
    private int rows;

    public StaffLogins(CsvHeader header) {
        logins = header.columns().stream()
                .filter(column -> "login".equals(column.type()) && !column.isVerbatim())
                .toList();
    }

    @Override
    public boolean wantsRows() {
        return !logins.isEmpty() && rows < ROWS_MAX;
    }

    @Override
    public void look(Row row) {
        rows++;
        String login = firstOf(row, "login:");
        String contact = firstOf(row, "email");
        contact = contact.isEmpty() ? firstOf(row, "phone") : contact;
        if (!login.isEmpty() && !contact.isEmpty()) {
            contacts.computeIfAbsent(login, _ -> new HashSet<>()).add(contact);
        }
    }

    @Override
    public List<String> objections() {
        var crowded = contacts.entrySet().stream()
                .filter(login -> login.getValue().size() >= CONTACTS_OF_STAFF_MIN)
                .sorted(Map.Entry.comparingByKey())
                .toList();
        int ofCrowded =
                crowded.stream().mapToInt(login -> login.getValue().size()).sum();
        if (2 * ofCrowded <= contacts.values().stream().mapToInt(Set::size).sum()) {
            return List.of();
        }
        return List.of(
                ("The column \"%1$s\" seems to name staff and not customers: %2$s has %3$d different emails or phones,"
                                + " and most belong to such logins. Leave it out with --ignore '%1$s', or link such rows with --accept '%1$s'.")
                        .formatted(
                                logins.getFirst().name(),
                                crowded.getFirst().getKey(),
                                crowded.getFirst().getValue().size()));
    }

    /** The first that a link would use, or else empty. */
    private String firstOf(Row row, String prefix) {
        for (String identifier : row.identifiers()) {
            if (!identifier.startsWith(prefix)) {
                continue;
            }
            if (identifier.startsWith("phone:")) {
                return SharedValues.endOfPhone(identifier);
            }
            byte[] text = identifier.getBytes(UTF_8);
            if (normaliser.normalise(text, 0, text.length) == null && normaliser.linkFlaw() == null) {
                return Identifier.at(normaliser.packed(), 0).toString();
            }
        }
        return "";
    }
}
