package io.idgraph.connectors.file;

import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.profile.Standing;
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
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One group of an {@link IdentifierTable}. */
final class OldProfile {
    /**
     * One row's identifier.
     *
     * @param identifier null if a link would leave the text out, or its row was refused
     * @param ts when the old system last saw it, with or without the rest of its group
     */
    record Member(String text, @Nullable Identifier identifier, long ts, String part, long line) {}

    final String tenant;
    final String name;
    final GroupedRows.Terms terms;
    final Member first;
    private final Map<String, Member> byText = new HashMap<>();
    private final Set<String> logins = new TreeSet<>();
    private final Map<String, Member> refused = new LinkedHashMap<>();
    private final Function<OldProfile, @Nullable String> signOfCatchAll;
    private long uncounted;
    private @Nullable List<Member> sorted;

    /** @param first is added like any other */
    OldProfile(
            String tenant,
            String name,
            GroupedRows.Terms terms,
            Member first,
            Function<OldProfile, @Nullable String> signOfCatchAll) {
        this.tenant = tenant;
        this.name = name;
        this.terms = terms;
        this.first = first;
        this.signOfCatchAll = signOfCatchAll;
    }

    void add(Member member, boolean isRefused) {
        if (isTooLarge()) {
            uncounted++;
            return;
        }
        if ((isRefused || member.identifier != null) && member.text.startsWith("login:")) {
            logins.add(member.text);
        }
        if (!isRefused) {
            byText.merge(member.text, member, (one, other) -> other.ts > one.ts ? other : one);
        } else if (refused.size() <= terms.sizeMax()) {
            refused.putIfAbsent(member.text, member);
        }
    }

    long size() {
        return byText.size() + uncounted;
    }

    boolean hasLogin() {
        return !logins.isEmpty();
    }

    /** The usable ones. The first is the anchor, with which the others are linked. */
    List<Member> members() {
        if (sorted == null) {
            sorted = new ArrayList<>(byText.values());
            sorted.removeIf(member -> member.identifier == null);
            sorted.sort(this::compare);
        }
        return sorted;
    }

    /** Those that any link leaves out, such as placeholders. */
    List<Member> unusable() {
        return members().size() == byText.size()
                ? List.of()
                : byText.values().stream()
                        .filter(member -> member.identifier == null)
                        .sorted(Comparator.comparing(Member::text))
                        .toList();
    }

    /** Those that only refused rows have. */
    List<Member> lost() {
        return refused.values().stream()
                .filter(member -> !byText.containsKey(member.text))
                .toList();
    }

    Standing standingOf(Member usable) {
        return terms.ranking()
                .standingOf(Objects.requireNonNull(usable.identifier).packed(), 0);
    }

    /** A link before this time may leave the member out as expired. */
    long cutOffOf(Member usable) {
        return terms.cutOffs().isEmpty()
                ? 0
                : terms.cutOffs()
                        .getOrDefault(Objects.requireNonNull(usable.identifier).type(), 0L);
    }

    /** The anchor must outlast the others, since their links and the alias go with it. */
    private int compare(Member one, Member other) {
        Identifier id = Objects.requireNonNull(one.identifier);
        Identifier otherId = Objects.requireNonNull(other.identifier);
        int order = Boolean.compare(cannotAnchor(one), cannotAnchor(other));
        order = order != 0 ? order : terms.ranking().compare(id, otherId);
        if (order == 0 && standingOf(one) == Standing.BROWSER) {
            order = Long.compare(other.ts - cutOffOf(other), one.ts - cutOffOf(one));
        }
        return order != 0 ? order : Identifier.STRONGEST_FIRST.compare(id, otherId);
    }

    private boolean cannotAnchor(Member member) {
        return member.ts < cutOffOf(member) || standingOf(member) == Standing.ALIAS;
    }

    /** Why it is not linked, or null. */
    Row.@Nullable Unusable refusal() {
        String sign = signOfSeveralPeople();
        if (sign != null) {
            return refusal("several_people", sign);
        }
        return members().stream().allMatch(member -> standingOf(member) == Standing.ALIAS)
                ? refusal("no_identifiers", "has no usable identifier")
                : null;
    }

    /** The rules would hold a stranger's second email, but give her cookies to the first. So such a group is not linked at all. */
    private @Nullable String signOfSeveralPeople() {
        String sign = signOfCatchAll.apply(this);
        return sign != null ? sign : excess();
    }

    /** What it has more of than the policy allows one person, or null. */
    @Nullable
    String excess() {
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

    private Row.Unusable refusal(String code, String problem) {
        return new Row.Unusable(first.line, code, "the group " + name + " " + problem + ", and is not linked");
    }
}
