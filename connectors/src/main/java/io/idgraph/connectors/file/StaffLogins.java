package io.idgraph.connectors.file;

import io.idgraph.connectors.file.Person.LinkedId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Finds logins or emails that name the cashier, the agent or the owner of a record, and not the person in it. */
final class StaffLogins implements FileCheck {
    /** A customer may have this many addresses or phones, but most customers do not. */
    private static final int CONTACTS_OF_FEW = 3;

    /** The same for cards and other IDs. */
    private static final int IDS_OF_FEW = 5;

    /** Only a test account has this many, unless staff have entered some of the rows. */
    private static final int CONTACTS_OF_NONE = 11;

    private static final int SAMPLE_MAX = 50_000;
    private static final String CONTACTS = "emails or phones";

    /** Those who share rows with one suspect, by the sort of identifier that tells them apart. */
    private static final class Partners {
        final Map<String, Distinct> bySort = new TreeMap<>();

        void add(String sort, String partner) {
            bySort.computeIfAbsent(sort, _ -> new Distinct()).add(partner);
        }

        Map.Entry<String, Distinct> most() {
            return bySort.entrySet().stream()
                    .max(Comparator.comparingLong(Partners::people))
                    .orElseThrow();
        }

        long people() {
            return people(most());
        }

        static long people(Map.Entry<String, Distinct> ofSort) {
            long count = ofSort.getValue().count();
            return ofSort.getKey().equals(CONTACTS) || count >= IDS_OF_FEW ? count : 1;
        }
    }

    private static final class OfType {
        final Sample<Partners> suspects = new Sample<>(SAMPLE_MAX, Partners::new);

        /** A few clerks among millions of customers are in no sample of suspects, but they are in one of pairs. */
        final Sample<Boolean> pairs = new Sample<>(SAMPLE_MAX, () -> true);

        void add(String suspect, String sort, String partner) {
            Optional.ofNullable(suspects.of(suspect)).ifPresent(partners -> partners.add(sort, partner));
            pairs.of(suspect + '\0' + sort + '\0' + partner);
        }

        Optional<Map.Entry<String, Partners>> busiestOfStaff() {
            Map<String, Partners> inPairs = new HashMap<>();
            for (String pair : pairs.kept().keySet()) {
                String[] parts = pair.split("\0", 3);
                inPairs.computeIfAbsent(parts[0], _ -> new Partners()).add(parts[1], parts[2]);
            }
            return busiestIfStaff(suspects.kept()).or(() -> busiestIfStaff(inPairs));
        }
    }

    private final Fields fields;
    private final Map<String, OfType> byType = new TreeMap<>();

    StaffLogins(Fields fields) {
        this.fields = fields;
    }

    @Override
    public void look(Row row, Person person) {
        // The rules keep logins apart, whatever email they share.
        List<LinkedId> logins = person.all("login");
        for (LinkedId suspect : logins.isEmpty() ? person.all("email") : logins) {
            // A row with three emails is still one person's.
            Map<String, String> partners = person.besides(suspect).stream()
                    .collect(Collectors.toMap(
                            id -> id.isIssued() ? "values of " + id.type() : CONTACTS, LinkedId::text, String::concat));
            if (!row.claimsContacts()) {
                // These may be gifts or invitations, which the rules hold.
                partners.remove(CONTACTS);
            }
            partners.forEach((sort, partner) ->
                    byType.computeIfAbsent(suspect.type(), _ -> new OfType()).add(suspect.text(), sort, partner));
        }
    }

    @Override
    public List<String> objections() {
        return byType.entrySet().stream()
                .filter(type -> fields.nameOf(type.getKey()) != null)
                .flatMap(type -> type.getValue().busiestOfStaff().stream())
                .map(busiest -> objection(busiest.getKey(), busiest.getValue()))
                .toList();
    }

    @Override
    public boolean isPartial() {
        return byType.values().stream().anyMatch(type -> type.suspects.isPartial());
    }

    private String objection(String suspect, Partners partners) {
        String type = Person.typeOf(suspect);
        return "%s seems to name staff and not customers: %s has %d different %s. %s"
                .formatted(
                        fields.subject(type),
                        suspect,
                        partners.people(),
                        partners.most().getKey(),
                        fields.remedy(type, '\''));
    }

    private static Optional<Map.Entry<String, Partners>> busiestIfStaff(Map<String, Partners> suspects) {
        long all = peopleOfThoseWith(1, suspects);
        if (2 * peopleOfThoseWith(CONTACTS_OF_FEW, suspects) <= all
                && 10 * peopleOfThoseWith(CONTACTS_OF_NONE, suspects) <= all) {
            return Optional.empty();
        }
        return new TreeMap<>(suspects)
                .entrySet().stream()
                        .max(Comparator.comparingLong(
                                suspect -> suspect.getValue().people()));
    }

    private static long peopleOfThoseWith(int least, Map<String, Partners> suspects) {
        return suspects.values().stream()
                .mapToLong(Partners::people)
                .filter(count -> count >= least)
                .sum();
    }
}
