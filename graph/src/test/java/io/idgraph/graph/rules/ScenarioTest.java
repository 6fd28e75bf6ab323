package io.idgraph.graph.rules;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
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
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Plays the tables in {@code src/test/scenarios}. A row is an event, its result, and the profiles and redirects after
 * it; a blank last cell means no change. {@code L1} stands for {@code login:l1}, and likewise Email, Phone, Device and
 * Cookie. {@code #E1} is the hash of {@code E1}, and {@code confirm} is a confirmed link.
 * An event's text is its ID, so the same text again is a redelivery. IDs are numbered as they first appear.
 */
class ScenarioTest {
    private static final Map<Character, String> TYPES =
            Map.of('L', "login", 'E', "email", 'P', "phone", 'D', "device", 'C', "cookie");

    private final LocalTenant tenant = new LocalTenant();
    private final Map<String, String> namesByText = new HashMap<>();
    private final List<String> ids = new ArrayList<>();

    static List<Path> scenarios() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("src/test/scenarios"))) {
            return files.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("scenarios")
    void play(Path scenario) throws IOException {
        String state = "";
        for (String row : Files.readAllLines(scenario)) {
            if (!row.isBlank() && !row.startsWith("# ")) {
                String[] cells = row.split("\\s*\\|\\s*", -1);
                state = cells[2].isEmpty() ? state : cells[2];
                assertThat(run(cells[0]) + " | " + state()).as(row).isEqualTo(cells[1] + " | " + state);
            }
        }
    }

    private String run(String text) {
        List<String> words = new ArrayList<>(List.of(text.split(" +")));
        String verb = words.removeFirst();
        if (verb.equals("max_profile_size")) {
            tenant.home.changePolicy(LocalTenant.maxProfileSize(Integer.parseInt(words.getFirst())));
            return "applied";
        }
        if (verb.equals("repair")) {
            return tenant.repair().stream()
                    .map(event -> event.op().text() + " " + names(event.identifiers(), "-"))
                    .collect(joining(", "));
        }
        long ts = words.getFirst().startsWith("ts=")
                ? Long.parseLong(words.removeFirst().substring(3))
                : 0;
        String[] identifiers = words.stream().map(this::identifier).toArray(String[]::new);
        boolean confirmed = verb.equals("confirm");
        Op op = confirmed ? Op.LINK : Op.valueOf(verb.toUpperCase(Locale.ROOT));
        List<Identifier> named = LocalTenant.link(ts, identifiers).identifiers();
        Outcomes result = tenant.apply(
                        new Event(op, text.replace("#", ""), ts, named, confirmed ? Flags.CONFIRMED : Flags.NONE))
                .outcomes();
        return result.status(0).text()
                + (result.stillConnected(0) ? ", still connected" : "")
                + result.held(0).stream()
                        .map(held -> " " + names(List.of(held.a(), held.b()), "-") + ":"
                                + held.reason().text())
                        .collect(joining());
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
