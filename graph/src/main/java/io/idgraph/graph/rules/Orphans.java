package io.idgraph.graph.rules;

import io.idgraph.graph.draft.Decision;
import io.idgraph.graph.draft.DraftBuffers;
import io.idgraph.graph.draft.End;
import io.idgraph.graph.draft.ProfileDraft;
import io.idgraph.graph.draft.Workspace;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.state.Claim;
import io.idgraph.graph.state.Erasures;
import io.idgraph.graph.state.Erasures.Leaver;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.wire.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Drops <i>orphans</i>: the held pairs that an erasure has left behind, since they were too many for one epoch. Each goes
 * before the first event that names both its ends, so no other rule meets one. See journal/erasing-a-hub.md.
 */
final class Orphans {
    private final Decision decision;
    private final Home home;
    private final Claims claims;
    private final Consumer<ProfileDraft> upgrade;
    private final PartnerRate partnerRate;
    private final Workspace elsewhere;

    /** Each leaver is null if that end is still the member that it was. */
    record Orphan(
            Claim claim, @Nullable Leaver first, @Nullable Leaver second) {}

    Orphans(Decision decision, Claims claims, Consumer<ProfileDraft> upgrade) {
        this.decision = decision;
        this.claims = claims;
        this.upgrade = upgrade;
        home = decision.home();
        partnerRate = new PartnerRate(home);
        elsewhere = new Workspace(home, decision.slice(), decision.profiles(), new DraftBuffers());
    }

    /** Must come before the event's profiles are loaded. It may name the ends by their fingerprints. */
    void dropAmong(EventCursor event, long[] keys) {
        int leavers = 0;
        for (int i = 0; i < event.identifierCount(); i++) {
            leavers |= home.erasures()
                            .leaversOf(event.array(), event.identifierOffset(i))
                            .isEmpty()
                    ? 0
                    : 1 << i;
        }
        for (int i = 1; leavers != 0 && i < event.identifierCount(); i++) {
            for (int j = 0; j < i; j++) {
                if ((leavers & (1 << i | 1 << j)) != 0) {
                    namesAt(home.keys().pair(keys[i], keys[j])).stream()
                            .filter(ends -> isNamed(ends.getFirst(), event) && isNamed(ends.getLast(), event))
                            .forEach(ends -> dropIfOrphan(ends.getFirst(), ends.getLast()));
                }
            }
        }
    }

    /** Null unless the two have a held pair that has outlived one of them. */
    @Nullable
    Orphan between(End a, End b) {
        Claim claim = claims.wasLeaver(a) || claims.wasLeaver(b) ? claims.storedHold(a, b) : null;
        Leaver first = claim == null ? null : leaverAfter(claim, a);
        Leaver second = claim == null ? null : leaverAfter(claim, b);
        return claim == null || (first == null && second == null) ? null : new Orphan(claim, first, second);
    }

    /** An end that has stayed must be in its profile, which the caller saves. */
    void drop(End a, End b, Orphan orphan) {
        Claim claim = orphan.claim;
        claims.dropOrphan(a, ageOf(a, orphan.first), b, ageOf(b, orphan.second), claim);
        settle(a, orphan.first, claim.mark());
        settle(b, orphan.second, claim.mark());
        decision.work().addFullEvent();
    }

    private static long ageOf(End end, @Nullable Leaver leaver) {
        return leaver == null ? end.age() : leaver.age();
    }

    private void settle(End end, @Nullable Leaver leaver, long mark) {
        Erasures erasures = home.erasures();
        if (leaver == null) {
            partnerRate.recount(end, 0);
        } else if (erasures.isErased(end.array, end.offset) && !erasures.covers(end.array, end.offset, mark)) {
            erasures.erase(end.identifier(), home.eventTimes().usedBy(end.key, mark), false);
        }
    }

    private void dropIfOrphan(Identifier one, Identifier other) {
        End a = new End();
        End b = new End();
        a.pointAt(one, home);
        b.pointAt(other, home);
        Orphan orphan = between(a, b);
        if (orphan == null) {
            return;
        }
        a = orphan.first == null ? elsewhere.load(one) : a;
        b = orphan.second == null ? elsewhere.load(other) : b;
        for (int i = 0; i < elsewhere.draftCount(); i++) {
            decision.profiles().giveSeenTimes(elsewhere.draft(i));
            upgrade.accept(elsewhere.draft(i));
        }
        drop(a, b, orphan);
        for (int i = 0; i < elsewhere.draftCount(); i++) {
            decision.profiles().save(elsewhere.draft(i));
        }
        elsewhere.release();
    }

    private @Nullable Leaver leaverAfter(Claim claim, End end) {
        return home.erasures().leaversOf(end.array, end.offset).stream()
                .filter(leaver -> leaver.erasedAt() > claim.heldAt())
                .findFirst()
                .orElse(null);
    }

    /** The ends of the held pairs that have this key. */
    private List<List<Identifier>> namesAt(long key) {
        List<List<Identifier>> names = new ArrayList<>();
        decision.slice().pairsAt(key, (_, name, value) -> {
            if (Claim.read(value, false) != null) {
                ByteReader ends = new ByteReader(name);
                names.add(List.of(Identifier.read(ends), Identifier.read(ends)));
            }
        });
        return names;
    }

    /** Other pairs can have the same key. */
    private boolean isNamed(Identifier end, EventCursor event) {
        Fingerprint wanted = Fingerprint.of(home.keys(), end);
        return IntStream.range(0, event.identifierCount())
                .anyMatch(i -> Fingerprint.of(home.keys(), event.identifier(i)).equals(wanted));
    }
}
