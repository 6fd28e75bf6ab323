package io.idgraph.graph.rules;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.policy.WeakJoins;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.testkit.model.Identifiers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Plays the tables in {@code src/test/scenarios}. Each begins with {@code == title}, on a new tenant. {@code L1} stands
 * for {@code login:l1}, and likewise Email, Phone, Device, Cookie, K, a loyalty card, H, a household, and A, an old ID. {@code #E1} is a hash.
 *
 * <p>A row is an event and its result, with the entries of repair after semicolons. A third cell has all profiles and
 * redirects, numbered as they first appear, or is blank if they are unchanged. {@code confirm} is a confirmed link, and
 * {@code C1..9} makes nine events, of which the last shows its result. An event's text is its ID, but a link has none. Without {@code ts=}
 * it is later than the row before.
 *
 * <p>Other rows set a policy field, begin the next {@code day}, {@code note} a profile's ID, or {@code expect} facts:
 * {@code L1=E1} are together, {@code L1/E1} are apart, {@code -C1} is gone, and {@code noted=E1} is where that ID
 * leads. An {@code expire} raises the horizon to the start of its day. {@code drop} erases only what it names.
 *
 * <p>Each table is played under the fifth and sixth editions, and under the seventh with and without introductions. One
 * with the row {@code needs introductions} is not played without them, and one with {@code needs the seventh edition} only
 * under that. A row that starts with digits, such as {@code 56:}, is only for those editions.
 */
class ScenarioTest {
    private static final Map<Character, String> TYPES = Map.of(
            'A',
            "legacy",
            'H',
            "household",
            'L',
            "login",
            'E',
            "email",
            'P',
            "phone",
            'K',
            "loyalty",
            'D',
            "device",
            'C',
            "cookie");
    private static final Pattern RANGE = Pattern.compile("(\\d+)\\.\\.(\\d+)");
    private static final long DAY_MILLIS = 86_400_000;
    private static final int REPAIRS_NAMED_MAX = 4;
    private static final String NEEDS_INTRODUCTIONS = "needs introductions";
    private static final String NEEDS_SEVENTH = "needs the seventh edition";

    private LocalTenant tenant;
    private final Map<String, String> namesByText = new HashMap<>();
    private final List<String> ids = new ArrayList<>();
    private long now = 20_000 * DAY_MILLIS;
    private String noted;

    static List<Named<List<String>>> scenarios() throws IOException {
        List<Named<List<String>>> scenarios = new ArrayList<>();
        try (Stream<Path> files = Files.list(Path.of("src/test/scenarios"))) {
            for (Path file : files.sorted().toList()) {
                for (String row : Files.readAllLines(file)) {
                    if (row.startsWith("== ")) {
                        scenarios.add(Named.of(file.getFileName() + " " + row, new ArrayList<>()));
                    } else if (!row.isBlank() && !row.startsWith("# ")) {
                        scenarios.getLast().getPayload().add(row);
                    }
                }
            }
        }
        return scenarios;
    }

    @ParameterizedTest
    @MethodSource("scenarios")
    void byDefault(List<String> rows) {
        if (!rows.contains(NEEDS_INTRODUCTIONS)) {
            play(rows, Policy.DEFAULT);
        }
    }

    @ParameterizedTest
    @MethodSource("scenarios")
    void withIntroductions(List<String> rows) {
        play(rows, PolicyChange.NONE.withWeakJoins(WeakJoins.FIRST).applyTo(Policy.DEFAULT));
    }

    @ParameterizedTest
    @MethodSource("scenarios")
    void underTheFifthEdition(List<String> rows) {
        if (rows.stream().noneMatch(row -> row.startsWith("alias_types"))) {
            play(rows, Policy.defaultOf(Edition.FIFTH));
        }
    }

    @ParameterizedTest
    @MethodSource("scenarios")
    void underTheSixthEdition(List<String> rows) {
        play(rows, PolicyChange.NONE.withWeakJoins(WeakJoins.FIRST).applyTo(Policy.defaultOf(Edition.SIXTH)));
    }

    private void play(List<String> table, Policy policy) {
        if (table.contains(NEEDS_SEVENTH) && !policy.edition().isAtLeast(Edition.SEVENTH)) {
            return;
        }
        tenant = new LocalTenant(policy);
        String forOthers = "[^: " + (policy.edition().ordinal() + 1) + "]+: .*";
        List<String> rows = table.stream()
                .filter(row -> !row.startsWith("needs ") && !row.matches(forOthers))
                .map(row -> row.replaceFirst("^[0-9]+: ", ""))
                .toList();
        String state = "";
        for (String row : rows) {
            String[] cells = row.split("\\s*\\|\\s*", -1);
            if (cells.length == 1) {
                direct(List.of(row.split(" +")));
                continue;
            }
            assertThat(run(cells[0])).as("%s in %s", row, rows).isEqualTo(cells[1]);
            if (cells.length == 3) {
                state = cells[2].isEmpty() ? state : cells[2];
                assertThat(state()).as(row).isEqualTo(state);
            }
        }
    }

    private void direct(List<String> words) {
        String value = words.getLast();
        switch (words.getFirst()) {
            case "day" -> now += DAY_MILLIS;
            case "note" -> noted = idOf(value);
            case "expect" -> words.subList(1, words.size()).forEach(this::expect);
            default ->
                assertThat(tenant.home.changePolicy(policy(words.getFirst(), value)))
                        .isTrue();
        }
    }

    private static PolicyChange policy(String field, String value) {
        return switch (field) {
            case "max_profile_size" -> LocalTenant.maxProfileSize(Integer.parseInt(value));
            case "phone_limit" ->
                new PolicyChange(null, Map.of("phone", Integer.valueOf(value)), null, null, null, null);
            case "alias_types" -> PolicyChange.NONE.withAliasTypes(List.of(value));
            case "weak_type" ->
                new PolicyChange(null, null, List.of("phone", "device", "cookie", value), null, null, null);
            case "auto_repair" -> new PolicyChange(null, null, null, Boolean.valueOf(value), null, null);
            case "weak_joins" -> PolicyChange.NONE.withWeakJoins(WeakJoins.valueOf(value.toUpperCase(Locale.ROOT)));
            default -> throw new IllegalArgumentException(field);
        };
    }

    private void expect(String fact) {
        if (fact.startsWith("-")) {
            assertThat(find(fact.substring(1))).as(fact).isNull();
            return;
        }
        assertThat(Stream.of(fact.split("[=/]")).map(this::idOf).distinct())
                .as(fact)
                .hasSize(fact.contains("/") ? 2 : 1);
    }

    private String idOf(String name) {
        return find(name).id();
    }

    private ProfileView find(String name) {
        return name.equals("noted")
                ? tenant.read(reads -> reads.profile(noted, false)).profile()
                : tenant.resolve(identifier(name));
    }

    private String run(String text) {
        Matcher range = RANGE.matcher(text);
        List<String> events = range.find()
                ? IntStream.rangeClosed(Integer.parseInt(range.group(1)), Integer.parseInt(range.group(2)))
                        .mapToObj(number -> text.replace(range.group(), String.valueOf(number)))
                        .toList()
                : List.of(text);
        String result = "";
        List<Event> repairs = new ArrayList<>();
        for (String event : events) {
            result = send(event);
            repairs.addAll(tenant.repair());
        }
        return result + describe(repairs);
    }

    private String describe(List<Event> repairs) {
        if (repairs.isEmpty()) {
            return "";
        }
        Op op = repairs.getFirst().op();
        List<String> run = repairs.stream()
                .takeWhile(entry -> entry.op() == op)
                .map(entry -> names(entry.identifiers(), "-"))
                .toList();
        return "; " + op.text() + " " + (run.size() > REPAIRS_NAMED_MAX ? run.size() + " times" : String.join(" ", run))
                + describe(repairs.subList(run.size(), repairs.size()));
    }

    private String send(String text) {
        List<String> words = new ArrayList<>(List.of(text.split(" +")));
        String verb = words.removeFirst();
        long ts = words.getFirst().startsWith("ts=")
                ? Long.parseLong(words.removeFirst().substring(3))
                : ++now;
        String[] identifiers = words.stream().map(this::identifier).toArray(String[]::new);
        boolean confirmed = verb.equals("confirm");
        Op op = confirmed ? Op.LINK : verb.equals("drop") ? Op.ERASE : Op.valueOf(verb.toUpperCase(Locale.ROOT));
        List<Identifier> named = LocalTenant.link(ts, identifiers).identifiers();
        Event event = verb.equals("expire")
                ? new Event(
                        op,
                        TYPES.get(words.getFirst().charAt(0)),
                        ts - ts % DAY_MILLIS,
                        withHeldPartners(named),
                        Flags.NONE)
                : new Event(
                        op,
                        op == Op.LINK ? null : text.replace("#", ""),
                        ts,
                        named,
                        confirmed ? Flags.CONFIRMED : verb.equals("drop") ? Flags.ONLY_NAMED : Flags.NONE);
        Outcomes result = tenant.apply(event).outcomes();
        return result.status(0).text()
                + (result.stillConnected(0) ? ", still connected" : "")
                + result.held(0).stream()
                        .map(held -> " " + names(List.of(held.a(), held.b()), "-") + ":"
                                + held.reason().text())
                        .collect(joining());
    }

    private List<Identifier> withHeldPartners(List<Identifier> named) {
        Stream<Identifier> partners = named.stream()
                .flatMap(each -> tenant.held(each, Event.IDENTIFIERS_MAX).stream())
                .flatMap(held -> Stream.of(held.a(), held.b()));
        return Stream.concat(named.stream(), partners)
                .distinct()
                .sorted(Identifier.STRONGEST_FIRST)
                .toList();
    }

    private String identifier(String name) {
        String type = TYPES.get(name.charAt(0));
        String text = type == null
                ? Identifiers.hashed(identifier(name.substring(1)))
                : type + ":" + name.toLowerCase(Locale.ROOT) + (type.equals("email") ? "@example.com" : "");
        namesByText.put(text, name);
        return text;
    }

    private String state() {
        List<ProfileView> profiles = tenant.export();
        profiles.sort(Comparator.comparing(
                profile -> profile.members().stream().sorted().findFirst().orElseThrow()));
        profiles.stream().map(ProfileView::id).filter(id -> !ids.contains(id)).forEach(ids::add);
        List<String> parts = new ArrayList<>();
        for (String id : ids) {
            ProfileView profile = tenant.read(reads -> reads.profile(id, true)).profile();
            parts.add(
                    profile.id().equals(id)
                            ? name(id) + "@" + profile.version() + "{" + names(profile.members(), " ") + "}"
                            : name(id) + ">" + name(profile.id()));
        }
        return String.join(" ", parts);
    }

    private String name(String id) {
        return "p" + (ids.indexOf(id) + 1);
    }

    private String names(List<Identifier> identifiers, String separator) {
        return identifiers.stream()
                .sorted(Identifier.STRONGEST_FIRST)
                .map(identifier -> namesByText.get(identifier.toString()))
                .collect(joining(separator));
    }
}
