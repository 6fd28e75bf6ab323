package io.idgraph.connectors.file;

import io.idgraph.client.Profile;
import io.idgraph.connectors.file.Person.LinkedId;
import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.Normaliser;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Some of a file's logins and other IDs with their emails, to tell whether it numbers people as the tenant does. If
 * another system numbered them, nearly every ID that the tenant knows has another email there.
 */
public final class LoginSample implements FileCheck {
    private static final int IDS_MAX = 5_000;
    private static final int EMAILS_PER_ID_MAX = 20;
    private static final int COMPARED_MAX = 200;
    private static final int MEMBERS_MAX = 1_000;

    /** Fewer may well be all that a day's changes of address come to. */
    private static final int STRANGERS_MIN = 5;

    private static final class Holder {

        final NavigableSet<String> emails = new TreeSet<>();

        long line;
    }

    private final Fields fields;
    private final Known tenant;
    private final Normaliser normaliser = new Normaliser(null);
    private final Map<String, Sample<Holder>> byType = new TreeMap<>();

    LoginSample(Fields fields, Known tenant) {
        this.fields = fields;
        this.tenant = tenant;
    }

    @Override
    public void look(Row row, Person person) {
        if (person.emails().isEmpty()) {
            return;
        }
        for (LinkedId id : person.ids()) {
            Holder holder = id.isIssued() && !id.type().equals(IdentifierTable.GROUP)
                    ? byType.computeIfAbsent(id.type(), _ -> new Sample<>(IDS_MAX, Holder::new))
                            .of(id.text(), id.hash())
                    : null;
            if (holder != null) {
                holder.line = row.line();
                person.emails().forEach(email -> holder.emails.add(email.text()));
                while (holder.emails.size() > EMAILS_PER_ID_MAX) {
                    holder.emails.removeLast();
                }
            }
        }
    }

    @Override
    public List<String> objections() {
        return byType.entrySet().stream()
                .flatMap(type -> objection(type.getKey(), type.getValue()).stream())
                .toList();
    }

    /** Says so if most of the IDs that have an email in the tenant have none of those that the file gives them. */
    private Optional<String> objection(String type, Sample<Holder> sample) {
        List<Map.Entry<String, Holder>> strangers = new ArrayList<>();
        int same = 0;
        for (Map.Entry<String, Holder> id : knownToTenant(sample)) {
            List<String> emails = tenant.resolveAll(List.of(id.getKey()), true).getFirst().stream()
                    .flatMap(profile ->
                            hashesOf(Person.among(profile.identifiers(), normaliser).emails().stream()
                                            .map(LinkedId::text))
                                    .stream())
                    .toList();
            if (!Collections.disjoint(emails, hashesOf(id.getValue().emails.stream()))) {
                same++;
            } else if (!emails.isEmpty()) {
                strangers.add(id);
            }
        }
        if (strangers.size() < STRANGERS_MIN || strangers.size() <= same) {
            return Optional.empty();
        }
        String ownType = type.equals("login") ? "crm_id" : "other_" + type;
        return Optional.of(("%s seems to number people otherwise than the tenant does: of %d values that both have,"
                        + " %d have only other emails there, such as %s on line %d."
                        + " Give it a type of its own%s, or add --new-emails if these are the same people.")
                .formatted(
                        fields.subject(type),
                        strangers.size() + same,
                        strangers.size(),
                        strangers.getFirst().getKey(),
                        strangers.getFirst().getValue().line,
                        fields.areColumns() ? ", as in --column '" + fields.nameOf(type) + "=" + ownType + "'" : ""));
    }

    /** Either side may have only those. */
    private List<String> hashesOf(Stream<String> emails) {
        return emails.map(
                        email -> HashedEmails.hashOfAny(normaliser.parse(email).packed(), 0)
                                .toString())
                .toList();
    }

    private List<Map.Entry<String, Holder>> knownToTenant(Sample<Holder> sample) {
        List<Map.Entry<String, Holder>> known = new ArrayList<>();
        for (var some : sample.entries()
                .sorted(Comparator.comparingLong(id -> Distinct.hash(id.getKey())))
                .gather(Gatherers.windowFixed(Known.LOOKUPS_PER_CALL))
                .toList()) {
            List<Optional<Profile>> profiles =
                    tenant.resolveAll(some.stream().map(Map.Entry::getKey).toList(), false);
            for (int i = 0; i < some.size() && known.size() < COMPARED_MAX; i++) {
                int size = profiles.get(i).map(Profile::size).orElse(0);
                if (size > 1 && size <= MEMBERS_MAX) {
                    known.add(some.get(i));
                }
            }
        }
        return known;
    }
}
