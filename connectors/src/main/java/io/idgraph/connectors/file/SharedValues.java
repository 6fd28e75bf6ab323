package io.idgraph.connectors.file;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toCollection;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.InvalidIdentifierException;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.identifier.VendorTypes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the columns, such as a country, a plan or a device's model, whose values are shared by the rows of different people. */
public final class SharedValues implements FileCheck {
    /** A value that many rows share keeps coming back, so it is never the one that is forgotten. */
    private static final int SIGHTINGS_MAX = 200_000;

    private static final int LINES_SHOWN = 6;

    /** The digits that every spelling of one number ends in. */
    private static final int PHONE_DIGITS = 7;

    private static final Pattern NOT_A_DIGIT = Pattern.compile("[^0-9]");

    /** Unlike a kind or a model: long, with a digit, and without spaces. */
    private static final Pattern DEVICE_ID = Pattern.compile("device:(?=.*\\d)\\S{14,}");

    /** A household's tablet may have a short name too. */
    static final int PEOPLE_PER_MODEL_MIN = 5;

    private record Cell(String type, String identifier, Evidence evidence) {
        String value() {
            return identifier.substring(type.length() + 1);
        }
    }

    private record Sighting(String type, int person, long line) {}

    private final List<Column> columns;
    private final boolean hasSeveralTypes;
    private final Set<String> unjudged;
    private final Normaliser normaliser = new Normaliser(null);
    private final Map<String, Evidence> evidence = new HashMap<>();
    private final SequencedMap<String, List<Sighting>> recent = new LinkedHashMap<>(16, 0.75f, true);
    private final ShortDeviceIds shortIds = new ShortDeviceIds();
    private final List<String> objections = new ArrayList<>();
    private int sightings;

    public SharedValues(CsvHeader header) {
        columns = header.columns().stream()
                .filter(column -> column.type() != null && !column.isTime())
                .toList();
        hasSeveralTypes = columns.stream().map(Column::type).distinct().count() > 1;
        unjudged = columns.stream()
                .filter(SharedValues::isQuestioned)
                .map(Column::type)
                .collect(toCollection(HashSet::new));
    }

    private static boolean isQuestioned(Column column) {
        boolean mayBeModels = "device".equals(column.type()) && column.name().equalsIgnoreCase("device");
        return !column.isVerbatim() && (mayBeModels || KnownColumns.isCustomType(column.type()));
    }

    @Override
    public boolean wantsRows() {
        return !unjudged.isEmpty() && (hasSeveralTypes || (unjudged.contains("device") && columns.size() > 1));
    }

    @Override
    public List<String> objections() {
        if (unjudged.contains("device")) {
            shortIds.objection().ifPresent(objections::add);
        }
        return objections;
    }

    @Override
    public void look(Row row) {
        List<Cell> cells = row.identifiers().stream()
                .map(this::normalised)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparing(Cell::evidence).thenComparing(Cell::identifier))
                .toList();
        for (Cell value : cells) {
            if (unjudged.contains(value.type()) && !isDeviceId(value)) {
                cells.stream()
                        .filter(other -> !other.type().equals(value.type()) || isDeviceId(other))
                        .findFirst()
                        .ifPresent(person -> note(value, person, row.line()));
            }
        }
        while (sightings > SIGHTINGS_MAX) {
            sightings -= recent.pollFirstEntry().getValue().size();
        }
    }

    private static boolean isDeviceId(Cell cell) {
        return DEVICE_ID.matcher(cell.identifier()).matches();
    }

    private void note(Cell value, Cell person, long line) {
        List<Sighting> seen = recent.computeIfAbsent(value.identifier(), _ -> new ArrayList<>(1));
        int hash = person.identifier().hashCode();
        if (seen.stream().anyMatch(earlier -> earlier.person() == hash)) {
            return;
        }
        seen.add(new Sighting(person.type(), hash, line));
        sightings++;
        List<Sighting> rivals = seen.stream()
                .filter(other -> other.type().equals(person.type()))
                .toList();
        int needed = person.evidence().neededAgainst(value.evidence());
        if (value.type().equals("device")) {
            needed = PEOPLE_PER_MODEL_MIN;
            if (isBrowser(person) && ShortDeviceIds.mayBeOne(value.value())) {
                needed = Evidence.WEAK.neededAgainst(Evidence.CUSTOM_ID);
                shortIds.note(value.value(), rivals.size(), () -> objection(value, rivals));
            }
        }
        if (rivals.size() >= needed) {
            unjudged.remove(value.type());
            objections.add(objection(value, rivals));
        }
    }

    private static boolean isBrowser(Cell cell) {
        return cell.type().equals("cookie") || VendorTypes.kindOf(cell.type()) == Kind.COOKIE;
    }

    private String objection(Cell value, List<Sighting> rivals) {
        String lines = rivals.stream()
                .limit(LINES_SHOWN)
                .map(rival -> Long.toString(rival.line()))
                .collect(joining(", "));
        return ("The column \"%1$s\" does not identify people: \"%2$s\" is on lines %3$s%4$s, each with a different %5$s."
                        + " Leave it out with --ignore \"%1$s\", or link such rows with --accept \"%1$s\".")
                .formatted(
                        nameOf(value.type()),
                        value.value(),
                        lines,
                        rivals.size() > LINES_SHOWN ? " and more" : "",
                        rivals.getFirst().type());
    }

    private String nameOf(String type) {
        return columns.stream()
                .filter(column -> type.equals(column.type()) && isQuestioned(column))
                .findFirst()
                .orElseThrow()
                .name();
    }

    /** Null for what the cluster will leave out, such as a placeholder. */
    private @Nullable Cell normalised(String text) {
        if (text.startsWith("phone:")) {
            String digits = endOfPhone(text);
            return digits.isEmpty() ? null : new Cell("phone", digits, Evidence.PHONE);
        }
        try {
            Identifier identifier = normaliser.parse(text);
            String type = identifier.type();
            return new Cell(type, identifier.toString(), evidence.computeIfAbsent(type, Evidence::of));
        } catch (InvalidIdentifierException ignored) {
            return null;
        }
    }

    /** Stands in for a phone, since only the tenant knows the region that it needs. Empty if it is too short. */
    static String endOfPhone(String phone) {
        String digits = NOT_A_DIGIT.matcher(phone).replaceAll("");
        return digits.length() < PHONE_DIGITS ? "" : digits.substring(digits.length() - PHONE_DIGITS);
    }
}
