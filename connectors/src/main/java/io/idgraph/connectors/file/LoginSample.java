package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.client.Profile;
import io.idgraph.client.Tenant;
import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.InvalidIdentifierException;
import io.idgraph.graph.identifier.Normaliser;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/**
 * Some of a file's logins with their emails, to tell whether it numbers people as the tenant does. If another system
 * numbered them, nearly every login that the tenant knows has another email there.
 */
public final class LoginSample implements FileCheck {
    private static final int LOGINS_MAX = 5_000;
    private static final int EMAILS_PER_LOGIN_MAX = 20;
    private static final int LOOKUPS_PER_CALL = 1_000;
    private static final int COMPARED_MAX = 200;
    private static final int MEMBERS_MAX = 1_000;

    /** Fewer may well be all that a day's changes of address come to. */
    private static final int STRANGERS_MIN = 5;

    /** Emails are kept as hashes, since either side may have only those. */
    private record Person(String login, long line, Set<Identifier> emails) {}

    private final List<Column> columns;
    private final Tenant tenant;
    private final Normaliser normaliser = new Normaliser(null);

    /** The lowest checksums are kept, so the sample is even, and has all the rows of each login in it. */
    private final TreeMap<Long, Person> people = new TreeMap<>();

    public LoginSample(CsvHeader header, Tenant tenant) {
        columns = header.columns();
        this.tenant = tenant;
    }

    public boolean hasColumnsToCheck() {
        return namesOf("login").findAny().isPresent()
                && Stream.concat(namesOf("email"), namesOf("email_sha256"))
                        .findAny()
                        .isPresent();
    }

    @Override
    public boolean wantsRows() {
        return true;
    }

    /** Says so if most of the logins that have an email in the tenant have none of those that the file gives them. */
    @Override
    public List<String> objections() {
        List<Person> strangers = new ArrayList<>();
        int same = 0;
        for (Person person : knownToTenant()) {
            List<Identifier> emails = tenant.resolveAll(List.of(person.login()), true).getFirst().stream()
                    .flatMap(profile -> emailsAmong(profile.identifiers()))
                    .toList();
            if (!Collections.disjoint(emails, person.emails())) {
                same++;
            } else if (!emails.isEmpty()) {
                strangers.add(person);
            }
        }
        return strangers.size() < STRANGERS_MIN || strangers.size() <= same
                ? List.of()
                : List.of(objection(strangers, same));
    }

    @Override
    public void look(Row row) {
        List<String> cells = row.identifiers();
        cells.stream()
                .filter(text -> text.startsWith("login:"))
                .flatMap(this::linkable)
                .forEach(login -> emailsAmong(cells).forEach(email -> note(login.toString(), email, row.line())));
    }

    private void note(String login, Identifier email, long line) {
        CRC32 checksum = new CRC32();
        checksum.update(login.getBytes(UTF_8));
        Person person = people.computeIfAbsent(checksum.getValue(), _ -> new Person(login, line, new HashSet<>()));
        if (person.login().equals(login) && person.emails().size() < EMAILS_PER_LOGIN_MAX) {
            person.emails().add(email);
        }
        if (people.size() > LOGINS_MAX) {
            people.pollLastEntry();
        }
    }

    private Stream<Identifier> emailsAmong(List<String> identifiers) {
        return identifiers.stream()
                .filter(KnownColumns::isEmail)
                .flatMap(this::linkable)
                .map(email -> HashedEmails.hashOfAny(email.packed(), 0));
    }

    /** A filler says nothing of whose row it is. */
    private Stream<Identifier> linkable(String text) {
        try {
            Identifier identifier = normaliser.parse(text);
            return normaliser.linkFlaw() == null ? Stream.of(identifier) : Stream.empty();
        } catch (InvalidIdentifierException theClusterLeavesItOut) {
            return Stream.empty();
        }
    }

    private List<Person> knownToTenant() {
        List<Person> known = new ArrayList<>();
        for (List<Person> some : people.values().stream()
                .gather(Gatherers.windowFixed(LOOKUPS_PER_CALL))
                .toList()) {
            List<Optional<Profile>> profiles =
                    tenant.resolveAll(some.stream().map(Person::login).toList(), false);
            for (int i = 0; i < some.size() && known.size() < COMPARED_MAX; i++) {
                int size = profiles.get(i).map(Profile::size).orElse(0);
                if (size > 1 && size <= MEMBERS_MAX) {
                    known.add(some.get(i));
                }
            }
        }
        return known;
    }

    private String objection(List<Person> strangers, int same) {
        Person example = strangers.getFirst();
        return ("The column \"%1$s\" seems to number people otherwise than the tenant does: of %2$d logins that both have,"
                        + " %3$d have only other emails there, such as %4$s on line %5$d."
                        + " Give it a type of its own, as in --column '%1$s=crm_id', or add --new-emails if these are"
                        + " the same people.")
                .formatted(
                        namesOf("login").findFirst().orElseThrow(),
                        strangers.size() + same,
                        strangers.size(),
                        example.login(),
                        example.line());
    }

    private Stream<String> namesOf(String type) {
        return columns.stream().filter(column -> type.equals(column.type())).map(Column::name);
    }
}
