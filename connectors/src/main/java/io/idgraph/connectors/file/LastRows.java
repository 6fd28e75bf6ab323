package io.idgraph.connectors.file;

import io.idgraph.client.Profile;
import io.idgraph.connectors.file.Person.LinkedId;
import io.idgraph.graph.identifier.Normaliser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A table in which a part's last row is held back if a cut would do harm. A file without a final line break is ordinary, but
 * looks just like one in which {@code ada@shop.com} was cut to {@code ada@shop.co}, which may be somebody else's.
 */
public final class LastRows implements Table {
    private static final String JOINS_ANOTHER = "which may be somebody else's";

    private record Key(String tenant, String identifier) {}

    private static final class Doubt {
        final Row.Link row;
        final LinkedId value;
        final List<LinkedId> beside;

        /** The rest of the row, or of its group. */
        final List<String> owners;

        boolean isInOwnRow;
        boolean isInOthersRow;
        boolean beginsAnotherGroup;

        @Nullable
        String problem;

        Doubt(Row.Link row, LinkedId value, List<LinkedId> beside) {
            this.row = row;
            this.value = value;
            this.beside = beside;
            owners = new ArrayList<>(
                    row.identifiers().subList(0, row.identifiers().size() - 1));
        }
    }

    private final Table table;
    private final Normaliser normaliser = new Normaliser(null);
    private final Map<String, Doubt> byPart = new LinkedHashMap<>();
    private final Map<String, Boolean> mayBeCutByTenant = new HashMap<>();

    public LastRows(Table table) {
        this.table = table;
    }

    /** A group's name that may be cut says nothing about that group. */
    static Row.Unusable heldBack(Row.Link row, String problem) {
        return new Row.Unusable(
                row.line(), "bad_row", problem, isGroup(row.identifiers().getLast()) ? null : row);
    }

    @Override
    public @Nullable Row next() throws IOException {
        Row row = table.next();
        if (!(row instanceof Row.Link link) || link.openEnd() == Row.OpenEnd.NONE) {
            return row;
        }
        if (link.openEnd() == Row.OpenEnd.TENANT) {
            return mayBeCutByTenant.computeIfAbsent(link.tenant(), _ -> false)
                    ? new Row.Unusable(link.line(), problem(link.tenant(), "which may begin another tenant's name"))
                    : row;
        }
        Doubt doubt = byPart.computeIfAbsent(table.partName(), _ -> doubtAbout(link));
        return doubt == null || doubt.problem == null ? row : heldBack(link, doubt.problem);
    }

    /**
     * Once the table has been read to its end. It is read again if any row is in doubt.
     *
     * @param tenants by {@link Row#tenant}
     */
    public void judge(Function<String, Destination> tenants) throws IOException {
        mayBeCutByTenant.replaceAll((name, _) -> tenants.apply(name).mayBeginAnotherName());
        if (byPart.isEmpty()) {
            return;
        }
        rewind();
        FileCheck.run(List.of(new OtherRows()), table);
        for (Doubt doubt : byPart.values()) {
            String reason = reasonToHold(doubt, tenants.apply(doubt.row.tenant()));
            String last = doubt.row.identifiers().getLast();
            doubt.problem = reason == null ? null : problem(last.substring(last.indexOf(':') + 1), reason);
        }
    }

    private static String problem(String value, String reason) {
        return "the file ends without a line break, in %s, %s; is it cut short? If it is whole, add a line break"
                .formatted(value, reason);
    }

    @Override
    public void rewind() {
        table.rewind();
    }

    @Override
    public String partName() {
        return table.partName();
    }

    @Override
    public double fractionRead() {
        return table.fractionRead();
    }

    /** Null if the last value links nothing. */
    private @Nullable Doubt doubtAbout(Row.Link row) {
        List<LinkedId> last =
                Person.among(List.of(row.identifiers().getLast()), normaliser).ids();
        List<LinkedId> beside =
                new ArrayList<>(Person.among(row.identifiers(), normaliser).ids());
        beside.removeAll(last);
        return last.isEmpty() || beside.isEmpty() ? null : new Doubt(row, last.getFirst(), beside);
    }

    private static @Nullable String reasonToHold(Doubt doubt, Destination tenant) {
        if (doubt.isInOwnRow) {
            return null;
        }
        if (isGroup(doubt.value.text())) {
            return doubt.isInOthersRow && doubt.beginsAnotherGroup ? JOINS_ANOTHER : null;
        }
        if (doubt.isInOthersRow) {
            return JOINS_ANOTHER;
        }
        if (!tenant.isReadable()) {
            return "whose owner this key cannot look up";
        }
        if (tenant.wasEmpty()) {
            return null;
        }
        String value = doubt.row.identifiers().getLast();
        Profile holder = tenant.profilesOf(List.of(value), false).get(value);
        doubt.owners.removeIf(LastRows::isGroup);
        boolean isOthers = holder != null
                && !doubt.owners.isEmpty()
                && tenant.profilesOf(doubt.owners, false).values().stream()
                        .noneMatch(own -> own.profileId().equals(holder.profileId()));
        return isOthers ? JOINS_ANOTHER : null;
    }

    private static boolean isGroup(String identifier) {
        return identifier.startsWith(IdentifierTable.GROUP + ':');
    }

    /** Notes who else has each value. Another last row vouches for none, since it may be cut too. */
    private final class OtherRows implements FileCheck {
        private final Map<Key, List<Doubt>> byValue = new HashMap<>();
        private final Map<Key, List<Doubt>> byGroup = new HashMap<>();
        private final Set<Integer> lengthsOfGroups = new TreeSet<>();

        OtherRows() {
            for (Doubt doubt : byPart.values()) {
                add(byValue, doubt.value, doubt);
                doubt.beside.stream().filter(id -> isGroup(id.text())).forEach(group -> add(byGroup, group, doubt));
                if (isGroup(doubt.value.text())) {
                    lengthsOfGroups.add(doubt.value.text().length());
                }
            }
        }

        @Override
        public void look(Row row, Person person) {
            boolean mayBeCut = row instanceof Row.Link link && link.openEnd() == Row.OpenEnd.LAST_IDENTIFIER;
            for (LinkedId id : person.ids()) {
                for (Doubt doubt : among(byValue, row, id.text())) {
                    boolean isOwn = !Collections.disjoint(doubt.beside, person.ids());
                    doubt.isInOwnRow |= isOwn && !mayBeCut;
                    doubt.isInOthersRow |= !isOwn;
                }
                if (id.type().equals(IdentifierTable.GROUP)) {
                    lookAtGroup(row, id.text(), mayBeCut);
                }
            }
        }

        @Override
        public List<String> objections() {
            return List.of();
        }

        private void lookAtGroup(Row row, String group, boolean mayBeCut) {
            for (Doubt doubt : among(byGroup, row, group)) {
                if (!mayBeCut && doubt.owners.size() < Known.LOOKUPS_PER_CALL) {
                    doubt.owners.addAll(row.identifiers());
                }
            }
            for (int length : lengthsOfGroups) {
                if (length < group.length()) {
                    among(byValue, row, group.substring(0, length)).forEach(doubt -> doubt.beginsAnotherGroup = true);
                }
            }
        }

        private static void add(Map<Key, List<Doubt>> index, LinkedId id, Doubt doubt) {
            index.computeIfAbsent(new Key(doubt.row.tenant(), id.text()), _ -> new ArrayList<>())
                    .add(doubt);
        }

        private static List<Doubt> among(Map<Key, List<Doubt>> index, Row row, String identifier) {
            return index.getOrDefault(new Key(row.tenant(), identifier), List.of());
        }
    }
}
