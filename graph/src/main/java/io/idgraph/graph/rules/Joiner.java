package io.idgraph.graph.rules;

import io.idgraph.graph.draft.Decision;
import io.idgraph.graph.draft.End;
import io.idgraph.graph.draft.Merger;
import io.idgraph.graph.draft.ProfileDraft;
import io.idgraph.graph.draft.ProfileStore;
import io.idgraph.graph.draft.Steps;
import io.idgraph.graph.draft.Work;
import io.idgraph.graph.draft.Workspace;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.policy.Strength;
import io.idgraph.graph.profile.History;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.LinkFlags;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.Seniors;
import io.idgraph.graph.state.Claim;
import io.idgraph.graph.state.Home;
import org.jspecify.annotations.Nullable;

/** What follows once a pair may link: for intact cuts, matches, introductions and IDs. */
final class Joiner {
    private final Home home;
    private final Workspace workspace;
    private final ProfileStore profiles;
    private final Claims claims;
    private final Merger merger;
    private final Work work;
    private final Steps steps;
    private boolean isPaused;

    Joiner(Decision decision, Claims claims, Merger merger) {
        this.claims = claims;
        this.merger = merger;
        home = decision.home();
        workspace = decision.workspace();
        profiles = decision.profiles();
        work = decision.work();
        steps = decision.steps();
    }

    /** Links a pair that has passed its trial, and returns its claim. A long merge is left as steps: see {@link #isPaused}. */
    Claim link(End a, End b, @Nullable Claim before, MergeCheck trial) {
        boolean released = trial.authority() == MergeCheck.Authority.RELEASE;
        boolean asItWas = !released && trial.returnsAsItWas();
        boolean introduces = !asItWas && !released && trial.isShared();
        Claim claim = asItWas
                ? trial.claim()
                : trial.claim()
                        .with(
                                LinkFlags.PROVISIONAL,
                                introduces
                                        || (!released
                                                && (trial.isInsideIntroduction()
                                                        || (trial.isInsideHalfAnIntroduction()
                                                                && a.profile().hasCuts()))));
        if (!asItWas && trial.apart()) {
            disturb(a.draft(), b.profile());
            disturb(b.draft(), a.profile());
        }
        merge(a, b);
        if (!isPaused) {
            return linkMerged(a, b, before, claim, asItWas, introduces);
        }
        steps.once(() -> {
            isPaused = false;
            linkMerged(a, b, before, claim, asItWas, introduces);
        });
        return Claim.of(claim.mark(), claim.flags() & LinkFlags.ALL);
    }

    /** Whether a merge waits in the steps, so that the rest of the event must follow it there. */
    boolean isPaused() {
        return isPaused;
    }

    private Claim linkMerged(End a, End b, @Nullable Claim before, Claim claim, boolean asItWas, boolean introduces) {
        Claim linked = claims.link(a, b, before, claim);
        Profile profile = a.profile();
        if (introduces) {
            setIntroduced(profile, profile.seniors().oldest(Seniors.Role.LOGIN), true);
            setIntroduced(profile, profile.seniors().oldest(Seniors.Role.EMAIL), true);
        } else if (!asItWas && areMatched(a, b)) {
            setIntroduced(profile, a.member, false);
            setIntroduced(profile, b.member, false);
        }
        return linked;
    }

    /** An ID follows its owner. So a profile whose owner is new gets a new ID, unless only browsers have brought one. */
    void saveAll() {
        for (int i = 0; i < workspace.draftCount(); i++) {
            ProfileDraft draft = workspace.draft(i);
            long heir = draft.lineage.ownerRank;
            if (draft.lineage.gainedCount > 0
                    && !Seniors.isABrowsers(heir)
                    && home.limits().ownerRank(draft.profile) != heir) {
                merger.renewId(draft);
            }
        }
        merger.save();
    }

    /** A profile that is about to gain more than uncut browsers may be somebody else's, so its cuts are judged anew. */
    private void disturb(ProfileDraft draft, Profile gained) {
        if (draft.profile.mayHaveIntactCuts()
                && (home.limits().highestLevel(gained, true) != Strength.BROWSER || gained.hasCuts())) {
            profiles.willChange(draft);
            draft.profile.endIntactCuts();
            work.addEdgesSeen(draft.profile.size());
        }
    }

    private void merge(End a, End b) {
        if (!a.sharesProfileWith(b)) {
            match(a.draft(), b.profile());
            match(b.draft(), a.profile());
            boolean aKeepsId = a.draft().lineage.ownerRank < b.draft().lineage.ownerRank;
            isPaused = Merger.isLong(a.draft(), b.draft());
            if (isPaused) {
                merger.mergeInSteps(a.draft(), b.draft(), aKeepsId);
            } else {
                merger.merge(a.draft(), b.draft(), aKeepsId);
            }
        }
    }

    /** Logins and emails that share a profile all have their matches, so only a profile with one of the two can lack any. */
    private void match(ProfileDraft draft, Profile other) {
        Profile profile = draft.profile;
        boolean hasLogin = profile.count(Kind.LOGIN) > 0;
        if (hasLogin == profile.count(Kind.EMAIL) > 0) {
            return;
        }
        int match = other.seniors().oldest(hasLogin ? Seniors.Role.EMAIL : Seniors.Role.LOGIN);
        if (match == IdentifierList.ABSENT) {
            return;
        }
        profiles.willChange(draft);
        int member = 0;
        for (int left = profile.count(hasLogin ? Kind.LOGIN : Kind.EMAIL); left > 0; member++) {
            if (profile.has(member) && profile.members().countsAs(member).isPerson()) {
                profile.setHistory(member, History.withMatch(profile.history(member), other.age(match)));
                left--;
            }
        }
        work.addEdgesSeen(member);
    }

    static boolean areMatched(End a, End b) {
        return History.isMatchOf(a.history(), b.age()) && History.isMatchOf(b.history(), a.age());
    }

    static void setIntroduced(Profile profile, int member, boolean introduced) {
        profile.setHistory(
                member, (profile.history(member) & ~History.INTRODUCED) | (introduced ? History.INTRODUCED : 0));
    }
}
