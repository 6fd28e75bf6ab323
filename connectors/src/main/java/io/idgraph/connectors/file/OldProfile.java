package io.idgraph.connectors.file;

import io.idgraph.client.Event;
import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.profile.Seniors.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One group of an {@link IdentifierTable}, and the links that bring it in: a star around its strongest identifier. */
final class OldProfile {
    private static final Comparator<Member> STRONGEST_FIRST = Comparator.comparing(Member::isAlias)
            .thenComparing(Member::role)
            .thenComparing(member -> Objects.requireNonNull(member.identifier), Identifier.STRONGEST_FIRST);

    /**
     * One row's identifier.
     *
     * @param identifier null if a link would leave the text out, or its row was refused
     * @param role without an identifier, that of a login only if its row was refused
     */
    record Member(
            String text,
            @Nullable Identifier identifier,
            Role role,
            boolean isAlias,
            long ts,
            String part,
            long line) {}

    /** A row to send, and the part that it stems from. */
    record Placed(String part, Row row) {}

    final String tenant;
    final String name;
    private final boolean isCatchAll;
    private final GroupedRows.Terms terms;
    private final Map<String, Member> byText = new HashMap<>();
    private final Set<String> logins = new TreeSet<>();
    private final Member first;
    private @Nullable List<Member> sorted;

    OldProfile(String tenant, String name, boolean isCatchAll, GroupedRows.Terms terms, Member first) {
        this.tenant = tenant;
        this.name = name;
        this.isCatchAll = isCatchAll;
        this.terms = terms;
        this.first = first;
        add(first);
    }

    void add(Member member) {
        if (isTooLarge()) {
            return;
        }
        boolean isLogin = member.role == Role.LOGIN;
        if (isLogin) {
            logins.add(member.text);
        }
        if (member.identifier != null || !isLogin) {
            byText.merge(member.text, member, (one, other) -> other.ts > one.ts ? other : one);
        }
    }

    /** The usable ones, strongest first. */
    List<Member> members() {
        if (sorted == null) {
            sorted = new ArrayList<>(byText.values());
            sorted.removeIf(member -> member.identifier == null);
            sorted.sort(STRONGEST_FIRST);
        }
        return sorted;
    }

    /** Why it is not linked, or null. */
    Row.@Nullable Unusable refusal() {
        String sign = signOfSeveralPeople();
        if (sign != null) {
            return refusal("several_people", sign);
        }
        return members().isEmpty() || members().getFirst().isAlias
                ? refusal("no_identifiers", "has no usable identifier")
                : null;
    }

    /** The rules would hold a stranger's second email, but give her cookies to the first. So such a group is not linked at all. */
    private @Nullable String signOfSeveralPeople() {
        if (isCatchAll) {
            return "is named like a catch-all for strangers (if that is a true ID, import such groups by themselves, if need be with a prefix such as p1-)";
        }
        if (isTooLarge()) {
            return "has over " + terms.sizeMax() + " identifiers";
        }
        for (Map.Entry<String, Integer> limit : terms.limits().entrySet()) {
            String type = limit.getKey();
            Collection<String> all = type.equals(Kind.LOGIN.type())
                    ? logins
                    : byText.size() > limit.getValue() ? membersOf(type) : List.of();
            if (all.size() > limit.getValue()) {
                return "has %d %s, such as %s"
                        .formatted(
                                all.size(),
                                Kind.of(type) == Kind.OTHER ? "identifiers of the type " + type : type + 's',
                                String.join(" and ", all.stream().limit(2).toList()));
            }
        }
        return null;
    }

    private boolean isTooLarge() {
        return Math.max(byText.size(), logins.size()) > terms.sizeMax();
    }

    /** As the rules count them: a hash is of the type of what it hashes, and an address and its hash are one. */
    private Collection<String> membersOf(String type) {
        Map<Identifier, String> distinct = new LinkedHashMap<>();
        for (Member member : members()) {
            Identifier id = Objects.requireNonNull(member.identifier);
            if (PackedIdentifier.typeCountedAs(id.packed(), 0).equals(type)
                    || id.type().equals(type)) {
                distinct.putIfAbsent(
                        id.countsAs() == Kind.EMAIL ? HashedEmails.hashOfAny(id.packed(), 0) : id, member.text);
            }
        }
        return distinct.values();
    }

    /** Each link has the time of the row that it brings in, so that expiry treats that as the old system's last sighting. */
    List<Placed> rows(@Nullable String alias, boolean isConfirmed) {
        Row refusal = refusal();
        if (refusal != null) {
            return List.of(new Placed(first.part, refusal));
        }
        Member anchor = members().getFirst();
        List<Member> others = new ArrayList<>(members().subList(1, members().size()));
        long latest = Long.MIN_VALUE;
        for (Member other : others) {
            latest = Math.max(latest, other.ts);
        }
        List<Placed> rows = new ArrayList<>();
        if (alias != null) {
            rows.add(link(anchor, List.of(anchor.text, alias), isConfirmed));
        } else if (anchor.ts > latest) {
            rows.add(link(anchor, List.of(anchor.text), isConfirmed));
        }
        if (members().size() < byText.size()) {
            // The cluster says why it leaves these out.
            byText.values().stream()
                    .filter(member -> member.identifier == null)
                    .sorted(Comparator.comparing(Member::text))
                    .forEach(others::add);
        }
        for (Member other : others) {
            rows.add(link(other, List.of(anchor.text, other.text), isConfirmed));
        }
        return rows;
    }

    private Placed link(Member source, List<String> identifiers, boolean isConfirmed) {
        var event = new Event("link", null, source.ts, identifiers, isConfirmed ? Boolean.TRUE : null);
        return new Placed(source.part, new Row.Link(source.line, tenant, event, Map.of(), ""));
    }

    private Row.Unusable refusal(String code, String problem) {
        return new Row.Unusable(first.line, code, "the group " + name + " " + problem + ", and is not linked");
    }
}
