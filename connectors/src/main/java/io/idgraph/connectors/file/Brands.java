package io.idgraph.connectors.file;

import io.idgraph.graph.identifier.Normaliser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds a file that holds the customers of several businesses. A column such as {@code store_id} is as often one
 * business's branch, so only its values can tell: they name the tenant among others, or one login is two people.
 */
public final class Brands implements FileCheck {
    /** Later rows are still compared with these, since a file is often sorted by brand. */
    private static final int LOGINS_MAX = 100_000;

    private static final int COLUMNS_MAX = 8;

    /** A file that has no such column by then is taken to have none. */
    private static final int ROWS_WITHOUT_MAX = 1_000;

    /** A login's first row. */
    private static final class Sighting {
        final String brand;
        final String contact;
        boolean isElsewhere;
        boolean isSameElsewhere;

        Sighting(String brand, String contact) {
            this.brand = brand;
            this.contact = contact;
        }
    }

    private static final class OfColumn {
        final Map<String, Sighting> logins = new HashMap<>();
        boolean namesTenant;
        String otherName = "";
        String example = "";
    }

    private final String tenant;
    private final Normaliser normaliser = new Normaliser(null);
    private final Map<String, OfColumn> columns = new TreeMap<>();
    private int rows;

    public Brands(String tenant) {
        this.tenant = tenant;
    }

    @Override
    public boolean wantsRows() {
        return !columns.isEmpty() || rows < ROWS_WITHOUT_MAX;
    }

    @Override
    public void look(Row row) {
        rows++;
        if (row.brands().isEmpty()) {
            return;
        }
        Person person = Person.in(row, normaliser);
        row.brands().forEach((name, brand) -> {
            if (columns.size() < COLUMNS_MAX || columns.containsKey(name)) {
                note(columns.computeIfAbsent(name, _ -> new OfColumn()), brand, person, row.line());
            }
        });
    }

    private void note(OfColumn column, String brand, Person person, long line) {
        if (brand.equalsIgnoreCase(tenant)) {
            column.namesTenant = true;
        } else {
            column.otherName = brand;
        }
        if (person.login().isEmpty() || person.contact().isEmpty()) {
            return;
        }
        // An email says nothing against a phone.
        String key = (person.email().isEmpty() ? 'p' : 'e') + person.login();
        Sighting first = column.logins.get(key);
        if (first == null && column.logins.size() < LOGINS_MAX) {
            column.logins.put(key, new Sighting(brand, person.contact()));
        } else if (first != null && !first.brand.equals(brand)) {
            first.isElsewhere = true;
            first.isSameElsewhere |= first.contact.equals(person.contact());
            if (!first.isSameElsewhere && column.example.isEmpty()) {
                column.example = "%s has one email or phone under \"%s\", and on line %d another under \"%s\""
                        .formatted(person.login(), first.brand, line, brand);
            }
        }
    }

    @Override
    public List<String> objections() {
        List<String> objections = new ArrayList<>();
        columns.forEach((name, column) -> {
            String sign = signIn(column);
            if (!sign.isEmpty()) {
                objections.add(("\"%1$s\" seems to divide the file among businesses: %2$s. Import each one's rows into"
                                + " a tenant of its own, or add --ignore '%1$s' if they share their customers.")
                        .formatted(name, sign));
            }
        });
        return objections;
    }

    private String signIn(OfColumn column) {
        if (column.namesTenant && !column.otherName.isEmpty()) {
            return "some rows name \"%s\", and others \"%s\"".formatted(tenant, column.otherName);
        }
        long elsewhere =
                column.logins.values().stream().filter(it -> it.isElsewhere).count();
        long same =
                column.logins.values().stream().filter(it -> it.isSameElsewhere).count();
        return 2 * same < elsewhere ? column.example : "";
    }
}
