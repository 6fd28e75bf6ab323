package io.idgraph.connectors.file;

import static java.util.stream.Collectors.joining;

import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.VendorTypes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.regex.Pattern;

/** Finds the columns, such as a country, a plan or a device's model, whose values are shared by the rows of different people. */
final class SharedValues implements FileCheck {
    /** A value that many rows share keeps coming back, so it is never the one that is forgotten. */
    private static final int SIGHTINGS_MAX = 200_000;

    private static final int SAMPLE_MAX = 20_000;
    private static final int LINES_SHOWN = 6;

    /** Unlike a kind or a model: long, with a digit, and without spaces. Hex digits may be fewer. */
    private static final Pattern DEVICE_ID = Pattern.compile("(?=.*\\d)\\S{14,}|\\p{XDigit}{12,}");

    /** A household's tablet may have a short name too. */
    private static final int PEOPLE_PER_MODEL_MIN = 5;

    /** A model and a kiosk cannot be told apart, and either joins its anonymous visitors. */
    private static final int COOKIES_PER_DEVICE_MIN = 20;

    private record Cell(String type, String identifier, Evidence evidence) {
        String value() {
            return identifier.substring(type.length() + 1);
        }
    }

    private record Sighting(String type, int person, long line) {}

    private final Fields fields;
    private final Map<String, Boolean> isQuestioned = new HashMap<>();
    private final Map<String, Evidence> evidence = new HashMap<>();
    private final SequencedMap<String, List<Sighting>> recent = new LinkedHashMap<>(16, 0.75f, true);

    /** These are remembered however far apart their rows are. */
    private final Sample<List<Sighting>> sample = new Sample<>(SAMPLE_MAX, () -> new ArrayList<>(1));

    private final Map<String, String> objections = new LinkedHashMap<>();
    private int sightings;
    private boolean hasForgotten;

    SharedValues(Fields fields) {
        this.fields = fields;
    }

    private boolean isUnjudged(String type) {
        return !objections.containsKey(type)
                && isQuestioned.computeIfAbsent(
                        type,
                        _ -> (KnownColumns.isDevice(type) || KnownColumns.isCustomType(type))
                                && fields.nameOf(type) != null);
    }

    @Override
    public List<String> objections() {
        return List.copyOf(objections.values());
    }

    @Override
    public boolean isPartial() {
        return hasForgotten;
    }

    @Override
    public void look(Row row, Person person) {
        if (person.ids().stream().noneMatch(id -> isUnjudged(id.type()))) {
            return;
        }
        List<Cell> cells = person.ids().stream()
                .map(id -> new Cell(id.type(), id.text(), evidence.computeIfAbsent(id.type(), Evidence::of)))
                .sorted(Comparator.comparing(Cell::evidence))
                .toList();
        for (Cell value : cells) {
            if (!isUnjudged(value.type())) {
                continue;
            }
            boolean isDevice = KnownColumns.isDevice(value.type());
            if (!isDevice || (!isDeviceId(value) && fields.mayHoldModels(value.type()))) {
                cells.stream()
                        .filter(other -> !other.type().equals(value.type()) || isDeviceId(other))
                        .filter(other -> row.claimsContacts() || !mayBeAFriends(other))
                        .findFirst()
                        .ifPresent(other -> note(
                                value,
                                other,
                                isDevice
                                        ? PEOPLE_PER_MODEL_MIN
                                        : other.evidence().neededAgainst(value.evidence()),
                                row.line()));
            }
            if (isDevice) {
                cells.stream()
                        .filter(SharedValues::isBrowser)
                        .findFirst()
                        .ifPresent(cookie -> note(value, cookie, COOKIES_PER_DEVICE_MIN, row.line()));
            }
        }
        while (sightings > SIGHTINGS_MAX) {
            sightings -= recent.pollFirstEntry().getValue().size();
            hasForgotten = true;
        }
    }

    /** The rules hold a second one until it is confirmed. */
    private static boolean mayBeAFriends(Cell cell) {
        return cell.evidence() == Evidence.EMAIL || cell.evidence() == Evidence.PHONE;
    }

    private static boolean isDeviceId(Cell cell) {
        return KnownColumns.isDevice(cell.type())
                && DEVICE_ID.matcher(cell.value()).matches();
    }

    private void note(Cell value, Cell person, int needed, long line) {
        List<Sighting> seen = recent.computeIfAbsent(value.identifier(), identifier -> {
            List<Sighting> earlier = Objects.requireNonNullElseGet(sample.of(identifier), () -> new ArrayList<>(1));
            sightings += earlier.size();
            return earlier;
        });
        int hash = person.identifier().hashCode();
        if (seen.stream().anyMatch(earlier -> earlier.person() == hash)) {
            return;
        }
        seen.add(new Sighting(person.type(), hash, line));
        sightings++;
        List<Sighting> rivals = seen.stream()
                .filter(other -> other.type().equals(person.type()))
                .toList();
        if (rivals.size() >= needed) {
            objections.putIfAbsent(value.type(), objection(value, rivals));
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
        return "%s does not identify people: \"%s\" is on lines %s%s, each with a different %s. %s"
                .formatted(
                        fields.subject(value.type()),
                        value.value(),
                        lines,
                        rivals.size() > LINES_SHOWN ? " and more" : "",
                        rivals.getFirst().type(),
                        fields.remedy(value.type(), '"'));
    }
}
