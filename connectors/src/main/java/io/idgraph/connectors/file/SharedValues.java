package io.idgraph.connectors.file;

import static java.util.stream.Collectors.joining;

import io.idgraph.connectors.file.Person.LinkedId;
import io.idgraph.connectors.file.Sightings.Crowd;
import io.idgraph.connectors.file.Sightings.Sighting;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.VendorTypes;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.regex.Pattern;

/** Finds the columns, such as a country, a plan or a device's model, whose values are shared by the rows of different people. */
final class SharedValues implements FileCheck {
    private static final int LINES_SHOWN = 6;
    private static final Comparator<Crowd> FIRST_FIRST = Comparator.comparingLong(Crowd::number);

    /** Unlike a kind or a model: long, with a digit, and without spaces. Hex digits may be fewer. */
    private static final Pattern DEVICE_ID = Pattern.compile("(?=.*\\d)\\S{14,}|\\p{XDigit}{12,}");

    /** A household's tablet may have a short name too. */
    private static final int PEOPLE_PER_MODEL_MIN = 5;

    /** A model and a kiosk cannot be told apart, and either joins its anonymous visitors. */
    private static final int COOKIES_PER_DEVICE_MIN = 20;

    private record Cell(LinkedId id, Evidence evidence) {
        String type() {
            return id.type();
        }
    }

    private final Fields fields;
    private final Map<String, Boolean> isQuestioned = new HashMap<>();
    private final Map<String, Evidence> evidence = new HashMap<>();
    private final Sightings sightings;
    private final int watcher;

    /** The first of each type. */
    private final Map<String, Crowd> crowds = new HashMap<>();

    SharedValues(Fields fields, Sightings sightings) {
        this.fields = fields;
        this.sightings = sightings;
        watcher = sightings.watch(
                crowd -> crowds.merge(Person.typeOf(crowd.identifier()), crowd, BinaryOperator.minBy(FIRST_FIRST)));
    }

    private boolean isQuestioned(String type) {
        return isQuestioned.computeIfAbsent(
                type,
                _ -> (KnownColumns.isDevice(type) || KnownColumns.isCustomType(type)) && fields.nameOf(type) != null);
    }

    @Override
    public List<String> objections() {
        sightings.count();
        return crowds.values().stream().sorted(FIRST_FIRST).map(this::objection).toList();
    }

    @Override
    public void look(Row row, Person person) {
        if (person.ids().stream().noneMatch(id -> isQuestioned(id.type()))) {
            return;
        }
        List<Cell> cells = person.ids().stream()
                .map(id -> new Cell(id, evidence.computeIfAbsent(id.type(), Evidence::of)))
                .sorted(Comparator.comparing(Cell::evidence))
                .toList();
        for (Cell value : cells) {
            if (!isQuestioned(value.type())) {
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
    }

    /** The rules hold a second one until it is confirmed. */
    private static boolean mayBeAFriends(Cell cell) {
        return cell.evidence() == Evidence.EMAIL || cell.evidence() == Evidence.PHONE;
    }

    private static boolean isDeviceId(Cell cell) {
        return KnownColumns.isDevice(cell.type())
                && DEVICE_ID.matcher(cell.id().value()).matches();
    }

    private void note(Cell value, Cell person, int needed, long line) {
        sightings.add(watcher, value.id(), person.id(), needed, line);
    }

    private static boolean isBrowser(Cell cell) {
        return cell.type().equals("cookie") || VendorTypes.kindOf(cell.type()) == Kind.COOKIE;
    }

    private String objection(Crowd crowd) {
        var value = new LinkedId(Person.typeOf(crowd.identifier()), crowd.identifier());
        List<Sighting> rivals = crowd.people();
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
                        rivals.getFirst().personType(),
                        fields.remedy(value.type(), '"'));
    }
}
