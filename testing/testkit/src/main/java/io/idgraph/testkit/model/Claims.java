package io.idgraph.testkit.model;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What each op does to one pair. */
final class Claims {
    private static final long FIRST_DATE = 100_000_000_000L;

    /**
     * It outlives a later link.
     *
     * @param counted whether the pair once stood, so that its ends have counted each other
     */
    private record Retraction(long mark, long date, boolean counted, boolean doubted) {
        static final Retraction NONE = new Retraction(Long.MIN_VALUE, Long.MIN_VALUE, false, false);
    }

    private enum Try {
        PLAIN,
        OF_REVERT,
        FREED,
        RELEASE
    }

    private final Map<Pair, Retraction> retractions = new HashMap<>();
    private final Set<String> usedBeforeExpiry = new HashSet<>();
    private final Set<Claim> held = new HashSet<>();
    private final Profiles profiles;
    private final Blocks blocks;
    private final Repair repair;
    private final Horizons horizons;
    private final Floors floors;
    /** Whether the current link's ID has come before. */
    boolean isResent;

    /** Whether it has come as confirmed before. */
    boolean isResentConfirmation;

    private long turns;

    private Holds holds = new Holds(Policy.DEFAULT);

    Claims(Profiles profiles, Blocks blocks, Repair repair, Horizons horizons, Floors floors) {
        this.floors = floors;
        this.horizons = horizons;
        this.profiles = profiles;
        this.blocks = blocks;
        this.repair = repair;
    }

    void follow(Policy policy) {
        holds = new Holds(policy);
    }

    Set<Claim> held() {
        return held;
    }

    @Nullable
    Claim find(Pair keys) {
        Member first = profiles.find(keys.stronger());
        return first == null ? null : first.claims.get(profiles.find(keys.weaker()));
    }

    /** Whether the pair has had a link at least as new. */
    boolean hasSeen(Pair keys, Event link) {
        Claim claim = find(keys);
        return claim == null ? isStale(keys, link) : link.ts() <= claim.mark;
    }

    boolean isStale(Pair keys, Event link) {
        return link.ts() <= retractionOf(keys).mark();
    }

    void link(Pair keys, Event link, Member subject) {
        if (isStale(keys, link)) {
            return;
        }
        Claim claim = find(keys);
        Retraction last = retractionOf(keys);
        if (claim == null && isResent && !last.equals(Retraction.NONE)) {
            retractions.put(keys, new Retraction(link.ts(), last.date(), last.counted(), last.doubted()));
            return;
        }
        if (claim == null && isResent) {
            return;
        }
        boolean isNew = claim == null;
        if (claim == null) {
            claim = claimOf(keys, Long.MIN_VALUE);
            claim.doubted = !link.confirmed() && (retractionOf(keys).doubted() || holds.isDoubtful(claim, subject));
            store(keys, claim);
        }
        boolean vouches = link.confirmed()
                && (claim.doubted || !claim.confirmed)
                && (isNew || !(isResentConfirmation || claim.hasAlias()));
        if ((link.ts() <= claim.mark || (isResent && claim.isHeld())) && !vouches) {
            return;
        }
        if (!claim.confirmed && vouches) {
            claim.confirmed = true;
            repair.suspect(claim);
        }
        claim.doubted &= !vouches;
        claim.mark = Math.max(claim.mark, link.ts());
        if (!claim.linked) {
            attempt(claim, Try.PLAIN);
        }
    }

    void release(Pair keys, long ts) {
        Retraction retraction = retractionOf(keys);
        if (ts < retraction.date()) {
            return;
        }
        Claim claim = find(keys);
        if (claim == null) {
            claim = claimOf(keys, retraction.mark());
            store(keys, claim);
        }
        claim.mark = Math.max(claim.mark, ts);
        claim.confirmed = true;
        claim.doubted = false;
        claim.provisional = false;
        repair.suspect(claim);
        if (!claim.linked) {
            attempt(claim, Try.RELEASE);
        }
    }

    void retry(Pair keys, Event retry) {
        Claim claim = find(keys);
        if (claim != null && retry.saysItWas("unconfirmed")) {
            dateConfirmation(claim);
            claim.confirmed = false;
            claim.doubted = retry.saysItWas("doubted");
            repair.suspect(claim);
            if (claim.isHeld()) {
                putInLine(claim);
            }
        } else if (claim != null && retry.saysItWas("doubted")) {
            if (claim.isHeld() && !claim.confirmed) {
                claim.doubted = true;
                putInLine(claim);
            }
        } else if (claim != null && claim.isHeld() && retry.saysItWas("freed")) {
            boolean isHers = claim.first.is("login")
                    && claim.second.isEmailOrPhone()
                    && retry.identifiers().size() == 2;
            claim.doubted &= !isHers || holds.isDoubtful(claim, claim.first);
            attempt(claim, isHers ? Try.FREED : Try.PLAIN);
        } else if (claim != null && claim.isHeld()) {
            attempt(claim, retry.isOfRevert() ? Try.OF_REVERT : Try.PLAIN);
        }
    }

    /** No link that the pair has had confirms it again. */
    void dateConfirmation(Claim claim) {
        Pair keys = Pair.of(claim.first.key, claim.second.key);
        Retraction last = retractionOf(keys);
        if (claim.confirmed) {
            retractions.put(keys, new Retraction(claim.mark, last.date(), last.counted(), last.doubted()));
        }
    }

    /** A login that has named no phone takes none but these unconfirmed. */
    void rememberPhones(Profile profile, Op op) {
        Member login = profile.oldestLogin;
        if (login == null || profile.count("phone") == 0) {
            return;
        }
        if (login.everPairedWith("phone") == 0) {
            login.heldContacts.add("phone");
        } else if (op != Op.BLOCK) {
            return;
        }
        profile.all.stream().filter(member -> member.is("phone")).forEach(phone -> {
            phone.namedBy = login;
            phone.wasWithLogin = true;
        });
    }

    /** Returns the pair if it was linked. The caller disconnects it. */
    Stream<Claim> retract(Pair keys, Event unlink) {
        long ts = unlink.ts();
        boolean reverts = unlink.saysItWas("new");
        Retraction last = retractionOf(keys);
        Claim claim = find(keys);
        long mark = Math.max(ts, claim == null ? last.mark() : claim.mark);
        long date = Math.max(last.date(), ts < FIRST_DATE ? mark : ts);
        boolean doubted = !reverts && (unlink.saysItWas("doubted") || (claim == null && last.doubted()));
        retractions.put(keys, new Retraction(mark, date, last.counted() || (claim != null && !reverts), doubted));
        if (unlink.saysItWas("introduced")
                && profiles.find(keys.stronger()) != null
                && profiles.find(keys.weaker()) != null) {
            claimOf(keys, mark).restoreIntroduction();
        }
        if (claim == null) {
            return Stream.empty();
        }
        if (claim.hasLinked && unlink.isOfRevert()) {
            claim.ends().stream()
                    .flatMap(end -> Stream.of(end.profile.oldestLogin, end.profile.oldestEmail))
                    .filter(Objects::nonNull)
                    .forEach(Member::distrustMatch);
        }
        delete(claim);
        if (reverts && !last.counted()) {
            claim.first.uncountPartner(claim.second);
            claim.second.uncountPartner(claim.first);
        } else {
            claim.ends().forEach(end -> end.retracted++);
        }
        return Stream.of(claim).filter(Claim::isLinked);
    }

    /** For an alias's link that an unlink does not name. The caller disconnects it. */
    Claim detach(Claim link, long ts) {
        long mark = Math.max(ts, link.mark);
        retractions.put(Pair.of(link.first.key, link.second.key), new Retraction(mark, mark, true, false));
        delete(link);
        link.ends().forEach(end -> end.retracted++);
        return link;
    }

    /** Whether the pair is an alias's second within its profile, which is then dealt with. */
    boolean keepsOnlyAMark(Pair keys, Event event) {
        Claim claim = find(keys);
        if (claim == null ? event.op() == Op.RETRY : claim.linked) {
            return false;
        }
        Claim pair = claimOf(keys, Long.MIN_VALUE);
        if (!pair.hasAlias() || pair.isApart()) {
            return false;
        }
        if (claim != null && event.op() == Op.LINK && (event.ts() <= claim.mark || isResent)) {
            return true;
        }
        Retraction last = retractionOf(keys);
        long mark = Math.max(
                claim == null ? last.mark() : claim.mark, event.op() == Op.RETRY ? Long.MIN_VALUE : event.ts());
        retractions.put(keys, new Retraction(mark, last.date(), last.counted() || claim != null, false));
        if (claim != null) {
            delete(claim);
            claim.ends().forEach(end -> end.retracted++);
        }
        return true;
    }

    void noteExpiry(Member member) {
        int least = holds.policy().weakJoins() == WeakJoins.FIRST ? 1 : 2;
        if (member.level(holds.policy()) != Strength.STRONG
                && Stream.of("login", "email", "phone").anyMatch(kind -> member.everPairedWith(kind) >= least)) {
            usedBeforeExpiry.add(member.key);
        }
    }

    void delete(Claim claim) {
        claim.first.claims.remove(claim.second);
        claim.second.claims.remove(claim.first);
        claim.cut = false;
        held.remove(claim);
    }

    /** Cuts the blocked member's links that are not held already. The caller disconnects them. */
    void cut(Member blocked) {
        Member holder = Rivals.holderOf(blocked.profile);
        Member login = blocked.profile.oldestLogin;
        for (Claim link :
                blocked.links().stream().filter(each -> !each.isHeld()).toList()) {
            Member partner = link.otherThan(blocked);
            Claim named = login == null || login.equals(blocked) ? null : login.claims.get(partner);
            link.cut = !link.hasAlias();
            link.intact = link.cut;
            suspend(link, named != null && !named.isHeld() ? partner : holder);
            hold(link, HoldReason.BLOCKED);
        }
    }

    void suspend(Claim link, @Nullable Member holder) {
        if (link.hasAlias()) {
            link.keepFor(link.first.isAlias ? link.second : link.first);
        } else {
            link.keepFor(link.level(holds.policy()) == Strength.BROWSER ? null : holder);
            link.kept = true;
        }
    }

    void hold(Claim claim, HoldReason reason) {
        if (!claim.isHeld()) {
            claim.markWhenHeld = claim.mark;
        }
        claim.reason = reason;
        claim.deferred |= reason == HoldReason.BLOCKED;
        claim.provisional &= claim.intact;
        held.add(claim);
        putInLine(claim);
    }

    /** A held pair with what may be somebody's first email or phone keeps its turn. A blocked end gets none. */
    void putInLine(Claim claim) {
        Member end = claim.claimingEnd();
        if (claim.kept || end == null) {
            return;
        }
        String kind = claim.otherThan(end).kind;
        if ((!claim.confirmed && (claim.doubted || end.profile.count(kind) > 0))
                || (kind.equals("email") && end.profile.oldestLogin == null)) {
            claim.claimant = null;
        } else if (claim.claimant == null && (claim.linked || claim.reason != HoldReason.BLOCKED || !blocks.has(end))) {
            claim.claimant = end;
            claim.turn = turns++;
        }
    }

    private static void noteGift(Claim claim, Holds judge) {
        for (Member end : claim.ends()) {
            Member login = end.profile.oldestLogin;
            if (login != null) {
                claim.doubted = true;
                login.heldContacts.addAll(judge.contactsHeldFrom(end, claim));
            } else if (judge.keepsAFirstEmailOut(end, claim)) {
                Objects.requireNonNull(end.profile.oldestEmail).heldContacts.add("login");
            }
        }
        claim.ends().forEach(end -> end.heldAsAFirstPhone |= claim.givesALoginAsItsFirstPhone(end));
    }

    private Retraction retractionOf(Pair keys) {
        Retraction last = retractions.getOrDefault(keys, Retraction.NONE);
        boolean hasLapsed = !last.equals(Retraction.NONE)
                && Stream.of(keys.stronger(), keys.weaker())
                        .anyMatch(key -> horizons.cover(key, last.mark()) || floors.cover(key, last.mark()));
        return hasLapsed ? Retraction.NONE : last;
    }

    private Claim claimOf(Pair keys, long mark) {
        return new Claim(
                Objects.requireNonNull(profiles.find(keys.stronger())),
                Objects.requireNonNull(profiles.find(keys.weaker())),
                mark);
    }

    private void store(Pair keys, Claim claim) {
        boolean counted = retractionOf(keys).counted();
        for (List<Member> ends : List.of(claim.ends(), claim.ends().reversed())) {
            Member end = ends.getFirst();
            Member partner = ends.getLast();
            end.claims.put(partner, claim);
            if (counted) {
                end.retracted = Math.max(0, end.retracted - 1);
            } else {
                end.countPartner(partner);
            }
        }
        repair.suspect(claim);
    }

    private void contest(Member end, Member partner) {
        if (!end.contested
                && (partner.isLoginOrEmail() || partner.is("phone"))
                && (end.everPairedWith(partner.kind) > 1 || floors.has(end.key) || usedBeforeExpiry.contains(end.key))
                && end.level(holds.policy()) != Strength.STRONG) {
            end.contested = true;
            repair.suspect(end);
        }
    }

    private void attempt(Claim claim, Try how) {
        boolean released = how == Try.RELEASE;
        var judge = new Holds(holds.policy(), how == Try.OF_REVERT, how == Try.FREED);
        contest(claim.first, claim.second);
        contest(claim.second, claim.first);
        HoldReason reason = blocks.hasAnEndOf(claim) ? HoldReason.BLOCKED : holds.barrier(claim);
        if (reason == null && !released) {
            reason = judge.objection(claim);
        }
        if (reason == HoldReason.UNCONFIRMED && judge.mayBeAGift(claim)) {
            noteGift(claim, judge);
        }
        if (reason != null) {
            hold(claim, reason);
            if (claim.hasLostAnEmail()) {
                Objects.requireNonNull(claim.first.profile.oldestLogin)
                        .lostContacts
                        .add(claim.second.kind);
            }
        } else if (claim.returns() && !released) {
            join(claim);
        } else {
            linkAnew(claim, released);
        }
    }

    private void linkAnew(Claim claim, boolean released) {
        if (claim.isApart()) {
            disturb(claim.first.profile, claim.second.profile);
            disturb(claim.second.profile, claim.first.profile);
        }
        boolean introduces = !released && claim.isApart() && holds.isShared(claim);
        claim.provisional = introduces
                || (!released && (holds.isInsideAnIntroduction(claim) || holds.isInsideACutIntroduction(claim)));
        join(claim);
        if (introduces) {
            Objects.requireNonNull(claim.first.profile.oldestLogin).introduced = true;
            Objects.requireNonNull(claim.first.profile.oldestEmail).introduced = true;
        } else if (claim.second.equals(claim.first.match) && claim.first.equals(claim.second.match)) {
            claim.ends().forEach(end -> end.introduced = false);
        }
    }

    private void disturb(Profile profile, Profile gained) {
        if (holds.disturbs(gained)) {
            for (Claim cut : profile.cuts()) {
                cut.intact = false;
                cut.provisional = false;
            }
        }
    }

    private void join(Claim claim) {
        held.remove(claim);
        claim.reason = null;
        claim.hasLinked = true;
        claim.keepFor(null);
        claim.cut = false;
        claim.deferred = false;
        claim.intact = false;
        profiles.connect(claim);
    }
}
