package io.idgraph.graph.rules;

import io.idgraph.graph.draft.Decision;
import io.idgraph.graph.draft.DraftBuffers;
import io.idgraph.graph.draft.End;
import io.idgraph.graph.draft.ProfileDraft;
import io.idgraph.graph.draft.Workspace;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.Partners;
import io.idgraph.graph.result.Hold;
import io.idgraph.graph.slice.PartnerPage;
import io.idgraph.graph.state.Claim;
import io.idgraph.graph.table.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Drops all held pairs of a member, in steps. Their other ends may be in profiles that the event does not name. */
final class HeldPairs {
    private static final int PAIRS_PER_STEP = 256;

    private final Decision event;
    private final Claims claims;
    private final Orphans orphans;
    private final Consumer<ProfileDraft> upgrade;
    private final PartnerRate partnerRate;

    /** Has one partner's profile at a time. */
    private final Workspace elsewhere;

    private final End nearby = new End();

    /** Hears of a pair just before it goes. The partner is null if it has been erased. */
    interface Watcher {
        void dropping(@Nullable End partner, Claim held);
    }

    HeldPairs(Decision event, Claims claims, Orphans orphans, Consumer<ProfileDraft> upgrade) {
        this.orphans = orphans;
        this.event = event;
        this.claims = claims;
        this.upgrade = upgrade;
        partnerRate = new PartnerRate(event.home());
        elsewhere = new Workspace(event.home(), event.slice(), event.profiles(), new DraftBuffers());
    }

    void dropAllOf(End member, Watcher watcher) {
        Partners partners = member.partners();
        if (partners.held() == 0) {
            return;
        }
        dropWith(member, partners.listed(), watcher);
        event.steps()
                .repeat(
                        Math.toIntExact(partners.pages()),
                        page -> dropWith(
                                member,
                                new PartnerPage(member.key, member.age(), page + 1L).partnersIn(event.slice()),
                                watcher));
        event.steps().once(() -> dropUnlisted(member, 0, watcher));
    }

    /**
     * Makes them {@link Orphans}, and reads none. The visitor gets the partners that the member lists, or has filed in its first
     * pages. Returns whether there are others.
     */
    boolean abandonAllOf(End member, long pages, Consumer<End> visitor) {
        Partners partners = member.partners();
        if (partners.held() == 0) {
            return false;
        }
        List<Identifier> first = new ArrayList<>(partners.listed());
        for (long page = 1; page <= Math.min(pages, partners.pages()); page++) {
            first.addAll(new PartnerPage(member.key, member.age(), page).partnersIn(event.slice()));
        }
        event.work().addMembersMoved(first.size());
        for (Identifier partner : first) {
            if (!findNearby(partner)) {
                nearby.pointAt(partner, event.home());
            }
            visitor.accept(nearby);
        }
        event.home().erasures().noteLeaver(member.identifier(), member.age());
        event.profiles().willChange(member.draft());
        member.profile().holds().set(member.member, Partners.NONE);
        return first.size() < partners.held();
    }

    /** Reads the whole pair table for what earlier editions did not list, and what the present epoch has filed. */
    private void dropUnlisted(End member, long fromKey, Watcher watcher) {
        if (member.partners().held() == 0 || fromKey == Keys.END) {
            return;
        }
        Identifier own = member.identifier().canonical();
        List<Identifier> found = new ArrayList<>();
        long nextKey = event.slice().walkPairs(fromKey, PAIRS_PER_STEP, (_, name, value) -> {
            Hold hold = Claim.hold(name, value);
            if (hold != null
                    && (own.equals(hold.pair().a()) || own.equals(hold.pair().b()))) {
                found.add(
                        own.equals(hold.pair().a())
                                ? hold.pair().b()
                                : hold.pair().a());
            }
        });
        event.work().addMembersMoved(PAIRS_PER_STEP);
        dropWith(member, found, watcher);
        event.steps().once(() -> dropUnlisted(member, nextKey, watcher));
    }

    private void dropWith(End member, List<Identifier> partners, Watcher watcher) {
        event.work().addRepeat();
        event.steps().repeat(partners.size(), i -> {
            event.work().addFullEvent();
            nearby.pointAt(partners.get(i), event.home());
            Orphans.Orphan orphan = orphans.between(member, nearby);
            if (orphan != null) {
                // Else it is from before this member's return, and not among its own.
                if (orphan.first() == null) {
                    watcher.dropping(null, orphan.claim());
                    orphans.drop(member, nearby, orphan);
                }
            } else if (findNearby(partners.get(i))) {
                drop(member, nearby, watcher);
            } else {
                dropElsewhere(member, elsewhere.load(partners.get(i)), watcher);
            }
        });
    }

    private boolean findNearby(Identifier partner) {
        for (int i = 0; i < event.workspace().draftCount(); i++) {
            ProfileDraft draft = event.workspace().draft(i);
            int member = draft.profile.members().indexOf(partner);
            if (member != IdentifierList.ABSENT) {
                nearby.pointAtMember(draft, member, event.home().edition());
                return true;
            }
        }
        return false;
    }

    private void dropElsewhere(End member, End partner, Watcher watcher) {
        for (int i = 0; i < elsewhere.draftCount(); i++) {
            event.profiles().giveSeenTimes(elsewhere.draft(i));
            upgrade.accept(elsewhere.draft(i));
        }
        drop(member, partner, watcher);
        for (int i = 0; i < elsewhere.draftCount(); i++) {
            event.profiles().save(elsewhere.draft(i));
        }
        elsewhere.release();
    }

    private void drop(End member, End partner, Watcher watcher) {
        Claim claim = claims.of(member, partner);
        if (claim != null && claim.isHeld()) { // An epoch's copy of a page is from before its events.
            watcher.dropping(partner, claim);
            claims.drop(member, partner, claim);
            partnerRate.recount(partner, 0);
        }
    }
}
