package io.idgraph.testkit.model;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What automatic repair has yet to look at, and the entries that it makes of it. It knows nothing of the block for more
 * partners than {@code max_profile_size}, whose rate the system only estimates.
 */
final class Repair {
    private static final int HUB_PARTNERS = 20;

    private final Blocks blocks;
    private final Set<Member> suspects = new HashSet<>();
    private final Set<Member> unblocked = new HashSet<>();
    private final Set<Member> split = new HashSet<>();
    private final Map<Member, Long> lastUnblock = new HashMap<>();
    private final Map<Member, Long> lastSplit = new HashMap<>();

    Repair(Blocks blocks) {
        this.blocks = blocks;
    }

    void suspect(Claim claim) {
        if (!claim.hasAlias()) {
            suspects.addAll(claim.ends());
        }
    }

    void suspect(Member member) {
        suspects.add(member);
    }

    void noteUnblock(Member member, long position) {
        unblocked.add(member);
        lastUnblock.put(member, position);
    }

    void noteSplit(Collection<Member> members, long position) {
        split.addAll(members);
        members.forEach(member -> lastSplit.put(member, position));
    }

    void forget(Member member) {
        Stream.of(suspects, unblocked, split).forEach(due -> due.remove(member));
    }

    void forget() {
        Stream.of(suspects, unblocked, split).forEach(Set::clear);
        Stream.of(lastUnblock, lastSplit).forEach(Map::clear);
    }

    /** Only the pair's own ends count, and not whom they have merged with since. */
    OptionalLong causeOf(Claim claim, Policy policy) {
        if (!isOpen(claim)) {
            return OptionalLong.empty();
        }
        Stream<Long> unblocks = claim.ends().stream().map(lastUnblock::get);
        Stream<Long> splits = couldLink(claim, policy) ? claim.ends().stream().map(lastSplit::get) : Stream.empty();
        return Stream.concat(unblocks, splits)
                .filter(Objects::nonNull)
                .mapToLong(Long::longValue)
                .max();
    }

    /** Blocks and parts if any are due, and else retries. */
    List<Event> nextStep(Policy policy, long position) {
        List<Event> cuts = cuts(policy, position);
        return cuts.isEmpty() ? retries(policy, position) : cuts;
    }

    private List<Event> cuts(Policy policy, long position) {
        List<Member> due = suspects.stream()
                .sorted(Comparator.comparing(member -> member.name))
                .toList();
        suspects.clear();
        var entries = new ArrayList<Event>();
        for (Member member : due) {
            if (isHub(member, policy) && !blocks.has(member) && !blocks.wasEverLifted(member)) {
                entries.add(new Event(Op.BLOCK, "auto-block", 0, List.of(member.name)));
            }
        }
        for (Member member : due) {
            if (needsParting(member)) {
                entries.add(new Event(Op.PART, "auto-part-" + position, 0, List.of(member.name)));
            }
        }
        return entries;
    }

    static boolean needsParting(Member member) {
        return member.contested && member.links().stream().anyMatch(link -> link.provisional);
    }

    static boolean isHub(Member member, Policy policy) {
        boolean phonesCount = policy.limits().getOrDefault("phone", Integer.MAX_VALUE) < HUB_PARTNERS;
        return Stream.of("login", "email", "phone")
                .filter(crowd -> phonesCount || !crowd.equals("phone"))
                .anyMatch(crowd -> member.everPairedWith(crowd) >= HUB_PARTNERS && !isSpared(member, crowd, policy));
    }

    /** A person confirms her own and no other, while a till's customers confirm none or many. */
    private static boolean isSpared(Member member, String crowd, Policy policy) {
        boolean mayBeAPersons = crowd.equals("login")
                ? member.level(policy) == Strength.STRONG
                : member.isLoginOrEmail() || member.profile.oldestLogin != null;
        List<Claim> confirmed = confirmedWith(member, crowd);
        if (confirmed.isEmpty() && member.is(crowd)) { // It may itself be her own.
            confirmed = confirmedWith(member, "login");
        }
        return mayBeAPersons && confirmed.size() == 1 && confirmed.getFirst().linked && !confirmed.getFirst().doubted;
    }

    private static List<Claim> confirmedWith(Member member, String crowd) {
        var confirmed = new ArrayList<Claim>();
        member.claims.forEach((partner, claim) -> {
            if (partner.is(crowd) && claim.confirmed) {
                confirmed.add(claim);
            }
        });
        return confirmed;
    }

    private List<Event> retries(Policy policy, long position) {
        var due = new LinkedHashSet<>(openHolds(unblocked).toList());
        split.removeIf(member -> member.isAlias && member.links().isEmpty());
        openHolds(split).filter(claim -> couldLink(claim, policy)).forEach(due::add);
        unblocked.clear();
        split.clear();
        return due.stream()
                .sorted(retryOrder(policy))
                .map(claim -> new Event(
                        Op.RETRY, "auto-retry-" + position, claim.mark, List.of(claim.first.name, claim.second.name)))
                .toList();
    }

    private boolean couldLink(Claim claim, Policy policy) {
        var holds = new Holds(policy);
        return claim.isHeld()
                && !blocks.hasAnEndOf(claim)
                && holds.barrier(claim) == null
                && holds.objection(claim) == null;
    }

    private Stream<Claim> openHolds(Set<Member> members) {
        return members.stream()
                .flatMap(member -> member.claims.values().stream())
                .filter(this::isOpen);
    }

    /** An alias waits for a newer link, unless only a block has kept it away. */
    private boolean isOpen(Claim claim) {
        return claim.isHeld() && !blocks.hasAnEndOf(claim) && (!claim.hasAlias() || claim.reason == HoldReason.BLOCKED);
    }

    private static Comparator<Claim> retryOrder(Policy policy) {
        return Comparator.comparing((Claim claim) -> !(claim.cut || (claim.hasAlias() && claim.hasLinked)))
                .thenComparing(claim -> claim.level(policy))
                .thenComparingInt(claim -> Identifiers.rank(claim.first.key))
                .thenComparing(claim -> claim.doubted)
                .thenComparingLong(claim -> claim.markWhenHeld)
                .thenComparing(claim -> claim.shown().stronger(), Identifiers.BY_BYTES)
                .thenComparing(claim -> claim.shown().weaker(), Identifiers.BY_BYTES);
    }
}
