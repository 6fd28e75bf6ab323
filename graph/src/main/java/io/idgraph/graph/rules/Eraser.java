package io.idgraph.graph.rules;

import io.idgraph.graph.draft.Decision;
import io.idgraph.graph.draft.End;
import io.idgraph.graph.draft.IgnoredTimes;
import io.idgraph.graph.draft.ProfileDraft;
import io.idgraph.graph.draft.Splitter;
import io.idgraph.graph.draft.Steps;
import io.idgraph.graph.draft.Workspace;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.profile.Edges;
import io.idgraph.graph.profile.Sightings;
import io.idgraph.graph.result.Erasure;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.graph.state.Claim;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.IgnoredSpans;
import io.idgraph.graph.state.TaskList;
import io.idgraph.graph.state.Times;
import io.idgraph.graph.state.Tombstones;
import io.idgraph.graph.table.Fingerprint;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives an erasure's targets their floors, and removes them with all their pairs. A giant takes many {@link Steps}. */
final class Eraser {
    private final Decision decision;
    private final Home home;
    private final Workspace workspace;
    private final Steps steps;
    private final Remover remover;
    private final HeldPairs heldPairs;

    // Of the current event.
    private final Set<Identifier> heldPartners = new HashSet<>();
    private final Set<Identifier> heldAliases = new TreeSet<>();
    private List<End> named = List.of();
    private long ts;
    private Times covered = Times.NONE;
    private IgnoredSpans.@Nullable Span ignored;
    private boolean onlyNamed;
    private boolean leavesHeldPairs;
    private boolean hasUnreadPartners;
    private boolean listsPartners;
    private boolean suppresses;
    private boolean datesSuppressions;

    Eraser(Decision decision, Remover remover, HeldPairs heldPairs) {
        this.decision = decision;
        this.remover = remover;
        this.heldPairs = heldPairs;
        home = decision.home();
        workspace = decision.workspace();
        steps = decision.steps();
    }

    void erase(EventCursor event) {
        ts = event.ts();
        boolean isFifth = home.edition().isAtLeast(Edition.FIFTH);
        boolean isOfRestore = Fingerprint.isAt(event.array(), event.identifierOffset(0));
        String id = Objects.requireNonNull(event.id());
        covered = isFifth && isOfRestore ? Tombstones.timesOf(id, ts) : Times.upTo(ts);
        ignored = isOfRestore && home.edition().isAtLeast(Edition.SIXTH) ? Tombstones.ignoredOf(id) : null;
        onlyNamed = event.is(Flags.ONLY_NAMED);
        leavesHeldPairs = ErasureTerms.leavesHeldPairs(home, event);
        hasUnreadPartners = false;
        listsPartners = true;
        suppresses = event.is(Flags.SUPPRESS);
        datesSuppressions = isFifth && (!isOfRestore || Tombstones.datesASuppression(id));
        heldPartners.clear();
        heldAliases.clear();
        long removedBefore = home.counters().removedIdentifiers;
        List<End> ends = IntStream.range(0, workspace.endCount())
                .mapToObj(workspace::end)
                .toList();
        named = ends.stream().filter(End::exists).toList();
        // A fingerprint is not what its member's pairs are stored under.
        named.forEach(end -> end.pointAtMember(end.draft(), end.member, home.edition()));
        ends.stream().filter(end -> !end.exists()).forEach(end -> giveFloor(end.identifier(), covered, suppresses));
        if (onlyNamed) {
            steps.repeat(named.size(), i -> prepare(named.get(i)));
            steps.repeat(named.size(), i -> prepareAliasesOf(named.get(i)));
            steps.repeat(named.size(), i -> remover.remove(named.get(i)));
        } else {
            removeProfiles();
        }
        remover.saveAll();
        steps.once(() -> {
            List<Identifier> aliases = List.copyOf(heldAliases);
            steps.repeat(aliases.size(), i -> eraseAlone(aliases.get(i)));
        });
        steps.once(() -> finish(home.counters().removedIdentifiers - removedBefore));
    }

    private void removeProfiles() {
        steps.repeat(workspace.draftCount(), i -> remover.forEachMember(workspace.draft(i), this::prepare));
        steps.repeat(workspace.draftCount(), i -> remover.removeAll(workspace.draft(i)));
    }

    /** Its profile takes the place of the event's, which have been saved. Its own held partners had no tie to the person. */
    private void eraseAlone(Identifier alias) {
        End end = workspace.load(alias);
        ProfileDraft twin = workspace.twinInTheWay(true);
        if (!decision.profiles().prepareGiants(workspace)) {
            steps.once(() -> eraseAlone(alias));
        } else if (twin != null) {
            new Splitter(decision).separate(twin);
            steps.once(() -> eraseAlone(alias));
        } else {
            heldPartners.remove(alias);
            named = List.of(end);
            onlyNamed = false;
            suppresses = false;
            listsPartners = false;
            removeProfiles();
            remover.saveAll();
        }
    }

    /** Whether the partner was the target's alias until a block. A blocked alias may be a placeholder. */
    private boolean isHeldAlias(End partner, Claim held) {
        return home.edition().isAtLeast(Edition.SEVENTH)
                && partner.isAlias()
                && home.limits().isOfAliasType(partner.array, partner.offset)
                && partner.profile().size() == 1
                && held.reason() == HoldReason.BLOCKED
                && held.linkedUntil() != 0
                && !partner.isBlockedIn(home);
    }

    private void prepareAliasesOf(End anchor) {
        IntList aliases = anchor.profile().aliasesOf(anchor.member);
        End alias = new End();
        steps.repeat(aliases.size(), i -> {
            alias.pointAtMember(anchor.draft(), aliases.getInt(i), home.edition());
            if (!isNamed(alias)) {
                prepare(alias);
            }
        });
    }

    /** Does all for which the target must still be a member. */
    private void prepare(End target) {
        boolean suppressed = suppresses && (target.kind.isPerson() || isNamed(target));
        Identifier identifier = target.identifier();
        Times floor = covered.and(timesUpTo(target, lastSeen(target)));
        giveFloor(identifier, floor, suppressed);
        remover.dropLookupEntry(target);
        decision.work().addFullEvent();
        if (leavesHeldPairs) {
            long pages = isNamed(target) ? ErasureTerms.PAGES_LISTED_MAX : 0;
            hasUnreadPartners |= heldPairs.abandonAllOf(target, pages, partner -> {
                if (!isTarget(partner) && !home.erasures().isErased(partner.array, partner.offset)) {
                    list(partner);
                }
            });
            return;
        }
        heldPairs.dropAllOf(target, (partner, held) -> {
            long mark = held.mark();
            if (!floor.include(mark)) {
                home.erasures().erase(identifier, timesUpTo(target, mark), suppressed);
            }
            if (partner != null && isTarget(partner)) {
                home.erasures().erase(partner.identifier(), timesUpTo(partner, mark), false);
            } else if (partner != null && isHeldAlias(partner, held)) {
                heldAliases.add(partner.identifier());
            } else if (partner != null) {
                list(partner);
            }
        });
    }

    private void list(End partner) {
        if (listsPartners && heldPartners.size() <= Erasure.PARTNERS_LISTED_MAX && !isLinkedWithNamed(partner)) {
            heldPartners.add(partner.exists() ? partner.profile().members().get(partner.member) : partner.identifier());
        }
    }

    /** The time that a member of the first edition is taken to have lies a day ahead, and would keep her from returning. */
    private long lastSeen(End target) {
        Policy policy = home.policy();
        boolean isAssumed = home.edition().isAtLeast(Edition.FIFTH)
                && policy.upgradedAt() != 0
                && target.profile().seen(target.member) == policy.seenBeforeUpgrade();
        return isAssumed
                ? Math.max(policy.upgradedAt(), Sightings.lastLink(target.profile(), target.member))
                : Sightings.last(target.profile(), target.member);
    }

    private Times timesUpTo(End end, long highest) {
        return home.edition().isAtLeast(Edition.FIFTH)
                ? home.eventTimes().usedBy(end.key, highest)
                : Times.upTo(highest);
    }

    private void giveFloor(Identifier identifier, Times floor, boolean suppressed) {
        home.erasures().erase(identifier, floor, suppressed);
        if (ignored != null) {
            new IgnoredTimes(home).note(ignored, identifier);
        }
        if (suppressed && datesSuppressions) {
            home.erasures().dateSuppression(identifier, ts);
        }
    }

    private boolean isTarget(End end) {
        return onlyNamed
                ? isNamed(end) || (end.isAlias() && isLinkedWithNamed(end))
                : named.stream().anyMatch(end::sharesProfileWith);
    }

    private boolean isLinkedWithNamed(End other) {
        return named.stream().anyMatch(end -> end.edgeTo(other) != Edges.ABSENT);
    }

    private boolean isNamed(End end) {
        return named.stream().anyMatch(other -> other.sharesProfileWith(end) && other.member == end.member);
    }

    private void finish(long removed) {
        for (TaskList tasks : List.of(home.repairs().parts(), home.repairs().retries())) {
            tasks.withdraw(task -> task.member() != null
                    && home.erasures().isErased(task.member().packed(), 0));
            decision.work().addEdgesSeen(tasks.end() - tasks.done());
        }
        List<Identifier> listed = heldPartners.stream()
                .sorted(Identifier.STRONGEST_FIRST)
                .limit(Erasure.PARTNERS_LISTED_MAX)
                .toList();
        decision.outcomes()
                .addErasure(new Erasure(removed, listed, hasUnreadPartners || listed.size() < heldPartners.size()));
    }
}
