package io.idgraph.graph.rules;

import io.idgraph.graph.draft.Decision;
import io.idgraph.graph.draft.End;
import io.idgraph.graph.draft.ProfileDraft;
import io.idgraph.graph.draft.Rulebook;
import io.idgraph.graph.draft.Workspace;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.FormerHistory;
import io.idgraph.graph.profile.History;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.Seniors;
import io.idgraph.graph.result.Erasure;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.state.Claim;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.RepairTask;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The fourth and fifth editions of the rules. Where they differ, the code asks for the edition. */
final class CurrentRules implements Rulebook {
    private final Decision decision;
    private final Home home;
    private final Workspace workspace;
    private final Claims claims;
    // Made when first needed, because most batches are small and cut nothing.
    private @Nullable Linker linker;
    private @Nullable Cutter cutter;
    private @Nullable Remover remover;
    private @Nullable Eraser eraser;
    private @Nullable Orphans orphans;

    CurrentRules(Decision decision) {
        this.decision = decision;
        home = decision.home();
        workspace = decision.workspace();
        claims = new Claims(decision);
    }

    @Override
    public void apply(EventCursor event) {
        for (int i = 0; event.op().changesProfiles() && i < workspace.draftCount(); i++) {
            upgrade(workspace.draft(i));
            if (event.op().cuts()) {
                decision.profiles().settleOwner(workspace.draft(i));
            }
        }
        decision.holders().begin(event);
        for (int i = mayTakeAPhoneAway(event) ? workspace.draftCount() - 1 : -1; i >= 0; i--) {
            rememberPhones(workspace.draft(i), event.op());
        }
        if (!event.op().sees() && event.op() != Op.RETRY) { // Of those, only the linker can tell.
            if ((event.op() == Op.UNLINK || event.op() == Op.HOLD)
                    && home.edition().isAtLeast(Edition.FIFTH)) {
                noteEndsOfLinks();
            }
            decision.effects().add(home.position(), event);
        }
        switch (event.op()) {
            case LINK, RELEASE, RETRY -> linker().apply(event);
            case UNLINK -> cutter().unlink(event);
            case HOLD -> cutter().hold(event);
            case BLOCK -> withBlocksListed(() -> cutter().block(event.ts()));
            case PART -> cutter().part();
            case EXPIRE -> {
                String type = Objects.requireNonNull(event.id());
                if (event.is(Flags.ENDS_SWEEP)) {
                    home.noteSweepFinished(type, event.ts());
                }
                remover().expire(type, event.ts());
            }
            case UNBLOCK -> withBlocksListed(() -> unblock(event));
            case ERASE -> eraser().erase(event);
            case UNSUPPRESS -> unsuppress(event);
            case CONCEAL -> {
                claims.conceal(workspace.end(0), workspace.end(1));
                decision.outcomes().add(Status.APPLIED);
            }
            case DETACH -> remover().detach(event);
        }
    }

    @Override
    public void dropOrphans(EventCursor event, long[] keys) {
        orphans().dropAmong(event, keys);
    }

    /** A phone that only an introduction or a reverted link had brought was not hers. */
    private boolean mayTakeAPhoneAway(EventCursor event) {
        return home.edition().isAtLeast(Edition.SEVENTH)
                && switch (event.op()) {
                    case BLOCK, ERASE, EXPIRE -> true;
                    case UNLINK, HOLD -> !RevertId.of(event, home.edition()).isOfRevert();
                    default -> false;
                };
    }

    /**
     * A login counts only the phones that it has named. One that came with her email or card is noted before it can leave,
     * and not when it comes, which spares the plain links and covers the profiles of earlier editions. A block
     * notes all her phones, so that none passes for a guest's.
     */
    private void rememberPhones(ProfileDraft draft, Op op) {
        Profile profile = draft.profile;
        if (profile.count(Kind.LOGIN) == 0 || profile.count(Kind.PHONE) == 0) {
            return;
        }
        int login = profile.seniors().oldest(Seniors.Role.LOGIN);
        boolean hasNamedNone = History.everPaired(profile.history(login), Kind.PHONE) == 0;
        if (!hasNamedNone && op != Op.BLOCK) {
            return;
        }
        decision.profiles().willChange(draft);
        profile.setHistory(login, profile.history(login) | (hasNamedNone ? History.HELD_PHONE : 0));
        int member = 0;
        for (int left = profile.count(Kind.PHONE); left > 0; member++) {
            if (profile.has(member) && profile.members().countsAs(member) == Kind.PHONE) {
                long history = History.withNewMatch(profile.history(member), profile.age(login));
                profile.setHistory(member, history | History.WAS_WITH_MATCH);
                left--;
            }
        }
        decision.work().addEdgesSeen(member);
    }

    private void noteEndsOfLinks() {
        cutter().forEachPair((a, b) -> {
            Claim claim = claims.of(a, b);
            long until = claim == null ? 0 : claim.isHeld() ? claim.linkedUntil() : home.position();
            decision.effects().noteBefore(a.place, b.place, until, 0);
        });
    }

    /** The blocklist has an erased identifier only for the length of an event that blocks or unblocks it. */
    private void withBlocksListed(Runnable event) {
        List<Identifier> erased = IntStream.range(0, workspace.endCount())
                .mapToObj(workspace::end)
                .filter(end -> home.erasures().isErased(end.array, end.offset))
                .map(End::identifier)
                .toList();
        erased.forEach(home.erasures()::listBlock);
        event.run();
        decision.steps().repeat(erased.size(), i -> home.erasures().unlistBlock(erased.get(i)));
    }

    private void unblock(EventCursor event) {
        long undatedAt = home.policy().timeOfUndatedState(event.ts(), event.is(Flags.RECEIVED));
        boolean anyStale = false;
        for (int i = 0; i < workspace.endCount(); i++) {
            End end = workspace.end(i);
            if (!home.blocklist().lift(end.identifier(), event.ts(), undatedAt)) {
                anyStale = true;
            } else if (end.exists() && home.policy().autoRepair()) {
                home.repairs()
                        .retries()
                        .add(new RepairTask(RepairTask.Cause.UNBLOCK, end.identifier(), home.position()));
            }
        }
        decision.outcomes().add(anyStale ? Status.STALE : Status.APPLIED);
    }

    private void unsuppress(EventCursor event) {
        long before = home.erasures().suppressions();
        boolean liftedAll = true;
        for (int i = 0; i < event.identifierCount(); i++) {
            liftedAll &= home.erasures().unsuppress(event.identifier(i), event.ts(), home.policy());
        }
        if (liftedAll && home.edition().isAtLeast(Edition.SIXTH)) {
            decision.outcomes().addErasure(new Erasure(before - home.erasures().suppressions(), List.of(), false));
        } else {
            decision.outcomes().add(liftedAll ? Status.APPLIED : Status.STALE);
        }
    }

    /** Brings a profile of an earlier edition, and its twin, into this one's form. Nothing is judged. */
    private void upgrade(ProfileDraft draft) {
        if (draft.profile.hasHistories()) {
            return;
        }
        decision.profiles().willChange(draft);
        Profile profile = draft.profile;
        IdentifierList members = profile.members();
        for (int member = 0; member < members.slots(); member++) {
            if (!members.isHole(member)) {
                boolean isWeak = home.limits().isWeak(members.array(), members.offset(member));
                profile.setHistory(member, FormerHistory.of(profile, member, isWeak));
                profile.holds().set(member, profile.holds().of(member));
            }
        }
        decision.work().addEdgesSeen(members.size() + 2L * profile.edges().size());
        followNewOwner(profile);
        Profile twin = profile.twin();
        if (twin != null) {
            followNewOwner(twin);
        }
    }

    /** The ID stays, though another member may own it now. The first edition let a hashed phone own. */
    private void followNewOwner(Profile profile) {
        int owner = profile.seniors().owner();
        if (owner != profile.owner() || profile.countHashes(Kind.PHONE) > 0) {
            decision.slice().putId(profile.id(), profile.members().hash(owner), profile.age(owner));
        }
    }

    private Linker linker() {
        if (linker == null) {
            linker = new Linker(decision, claims);
        }
        return linker;
    }

    private Remover remover() {
        if (remover == null) {
            remover = new Remover(decision, claims);
        }
        return remover;
    }

    private Eraser eraser() {
        if (eraser == null) {
            eraser = new Eraser(decision, remover(), new HeldPairs(decision, claims, orphans(), this::upgrade));
        }
        return eraser;
    }

    private Orphans orphans() {
        if (orphans == null) {
            orphans = new Orphans(decision, claims, this::upgrade);
        }
        return orphans;
    }

    private Cutter cutter() {
        if (cutter == null) {
            cutter = new Cutter(decision, claims);
        }
        return cutter;
    }
}
