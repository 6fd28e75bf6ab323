package io.idgraph.connectors.file;

import static java.util.stream.Collectors.joining;

import io.idgraph.connectors.file.Person.LinkedId;
import io.idgraph.wire.ByteReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Finds the columns, such as a country, a plan or a device's model, whose values are shared by the rows of different people. */
final class SharedValues implements FileCheck, Sightings.Watcher {
    private static final int LINES_SHOWN = 6;
    private static final Comparator<Crowd> FIRST_FIRST = Comparator.comparingLong(Crowd::number);

    /** Unlike a kind or a model: long, with a digit, and without spaces. Hex digits may be fewer. */
    private static final Pattern DEVICE_ID = Pattern.compile("(?=.*\\d)\\S{14,}|\\p{XDigit}{12,}");

    /** A household's tablet may have a short name too. */
    private static final int PEOPLE_PER_MODEL_MIN = 5;

    /** The old system did not merge on a value that lies in two of its profiles. */
    private static final int GROUPS_PER_GUESS_MIN = 2;

    /** A model and a kiosk cannot be told apart, and either joins its anonymous visitors. */
    private static final int COOKIES_PER_DEVICE_MIN = 20;

    /** @param person the hash of the identifier that tells whose row it is */
    private record Sighting(String personType, long person, long line) {}

    /**
     * A value, and the first sighting of each person who has it.
     *
     * @param number orders the crowds by the row that completed them
     */
    private record Crowd(String identifier, List<Sighting> people, long number) {}

    private final Fields fields;
    private final Predicate<String> joinsPeople;
    private final Map<String, Boolean> isGuessed = new HashMap<>();
    private final Map<String, Boolean> isQuestioned = new HashMap<>();
    private final Map<String, Boolean> mayHoldModels = new HashMap<>();

    private final Sightings sightings;
    private final int watcher;
    private final Map<String, List<Sighting>> seen = new HashMap<>(2);
    private long added;

    /** The first of each type. */
    private final Map<String, Crowd> crowds = new HashMap<>();

    /** @param joinsPeople whether the tenant's policy lets a value of this type merge all who have it */
    SharedValues(Fields fields, Sightings sightings, Predicate<String> joinsPeople) {
        this.fields = fields;
        this.joinsPeople = joinsPeople;
        this.sightings = sightings;
        watcher = sightings.watch(this);
    }

    @Override
    public void note(String value, ByteReader in) {
        var sighting = new Sighting(in.string(), in.i64(), in.varint());
        int needed = in.smallVarint();
        List<Sighting> all = seen.computeIfAbsent(value, _ -> new ArrayList<>());
        List<Sighting> rivals = new ArrayList<>();
        for (Sighting earlier : all) {
            if (earlier.person == sighting.person) {
                return;
            }
            if (earlier.personType.equals(sighting.personType)) {
                rivals.add(earlier);
            }
        }
        if (rivals.size() < needed) {
            all.add(sighting);
            rivals.add(sighting);
            if (rivals.size() == needed) {
                crowds.merge(
                        Person.typeOf(value), new Crowd(value, rivals, in.varint()), BinaryOperator.minBy(FIRST_FIRST));
            }
        }
    }

    @Override
    public void settle() {
        seen.clear();
    }

    /** An old profile may well have many emails. */
    private boolean isQuestioned(IdType type) {
        return (type.isDevice() || type.isCustom())
                && isQuestioned.computeIfAbsent(
                        type.name(), name -> !name.equals(IdentifierTable.GROUP) && fields.nameOf(name) != null);
    }

    @Override
    public List<String> objections() {
        sightings.count();
        return crowds.values().stream().sorted(FIRST_FIRST).map(this::objection).toList();
    }

    @Override
    public void look(Row row, Person person) {
        for (LinkedId value : person.ids()) {
            if (isQuestioned(value.of())) {
                look(value, row, person);
            }
        }
    }

    private void look(LinkedId value, Row row, Person person) {
        boolean isDevice = value.of().isDevice();
        LinkedId best = null;
        LinkedId cookie = null;
        boolean mayBeShared =
                !isDevice || (mayHoldModels.computeIfAbsent(value.type(), fields::mayHoldModels) && !isDeviceId(value));
        for (LinkedId other : person.ids()) {
            if (mayBeShared
                    && (best == null
                            || other.of().evidence().compareTo(best.of().evidence()) < 0)
                    && (!other.type().equals(value.type()) || isDeviceId(other))
                    && (row.claimsContacts() || !mayBeAFriends(other.of().evidence()))) {
                best = other;
            }
            if (cookie == null && (other.of().isBrowser() || other.type().equals(IdentifierTable.GROUP))) {
                cookie = other;
            }
        }
        if (best != null) {
            int needed = isDevice
                    ? PEOPLE_PER_MODEL_MIN
                    : isGuessed(value.type())
                            ? GROUPS_PER_GUESS_MIN
                            : best.of().evidence().neededAgainst(value.of().evidence());
            add(value, best, needed, row.line());
        }
        if (isDevice && cookie != null && !cookie.equals(best)) {
            add(value, cookie, COOKIES_PER_DEVICE_MIN, row.line());
        }
    }

    /** @param needed how many people of this type make a crowd */
    private void add(LinkedId value, LinkedId person, int needed, long line) {
        sightings.add(
                watcher,
                value,
                out -> out.string(person.type())
                        .i64(person.hash())
                        .varint(line)
                        .varint(needed)
                        .varint(added++));
    }

    private boolean isGuessed(String type) {
        return isGuessed.computeIfAbsent(type, _ -> fields.isGuessed(type) && joinsPeople.test(type));
    }

    /** The rules hold a second one until it is confirmed. */
    private static boolean mayBeAFriends(Evidence evidence) {
        return evidence == Evidence.EMAIL || evidence == Evidence.PHONE;
    }

    private static boolean isDeviceId(LinkedId id) {
        return id.of().isDevice() && DEVICE_ID.matcher(id.value()).matches();
    }

    private String objection(Crowd crowd) {
        var value = new LinkedId(IdType.of(Person.typeOf(crowd.identifier())), crowd.identifier());
        List<Sighting> rivals = crowd.people();
        String lines = rivals.stream()
                .limit(LINES_SHOWN)
                .map(rival -> Long.toString(rival.line()))
                .collect(joining(", "));
        return "%s does not identify people: \"%s\" is on lines %s%s, each with a different %s. %s%s"
                .formatted(
                        fields.subject(value.type()),
                        value.value(),
                        lines,
                        rivals.size() > LINES_SHOWN ? " and more" : "",
                        IdentifierTable.shown(rivals.getFirst().personType()),
                        fields.remedy(value.type(), '"'),
                        isGuessed(value.type())
                                ? " If it names devices, add --column '" + fields.nameOf(value.type()) + "=device'."
                                : "");
    }
}
