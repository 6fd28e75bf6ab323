package io.idgraph.graph.sweep;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.query.HeldPartners;
import io.idgraph.graph.query.LapsedPairs;
import io.idgraph.graph.query.Pair;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.graph.query.Rounds;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.table.Keys;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * One sweep of expiry over a tenant, in bounded steps: it raises the horizons, walks the profiles, and then the pair
 * table. It changes nothing itself, and the rules check each identifier again, so the tenant may change meanwhile.
 * What other writes move behind the walk is left to the next sweep. If its own entries may have done that, it walks again.
 */
public final class SweepSearch {
    /** Every question of the pair table's walk carries them. */
    private static final int CROWDED_MAX = 1024;

    /** The rules keep a few old identifiers that look due, so a walk may never come out clean. */
    private static final int WALKS_MAX = 4;

    private final Policy policy;
    private final Horizons horizons;
    private final long firstKey;

    /** The due members that have too many held partners to list. The walk of the pair table finds those. */
    private final Set<Identifier> crowded = new LinkedHashSet<>();

    private ProfileWalk profiles;
    private int walks = 1;

    /** Whether an entry may have split a profile with due members that it did not name. A piece can get any key. */
    private boolean mayHaveMissed;

    private boolean hasRaisedHorizons;
    private long pairKey;

    /** @param firstKey where the walk of the profiles starts, and ends after going round */
    public SweepSearch(Policy policy, Horizons horizons, long firstKey) {
        this.policy = policy;
        this.horizons = horizons;
        this.firstKey = firstKey;
        profiles = newWalk();
    }

    private ProfileWalk newWalk() {
        var walk = new ProfileWalk(policy, horizons, firstKey);
        walk.endWithGiants();
        return walk;
    }

    /** Entries after which no link without a usable time can bring an identifier of these types. They remove nothing. */
    public static EventBatch barUndated(Collection<String> types, Horizons horizons) {
        EventBatch.Builder events = new EventBatch.Builder();
        types.stream()
                .filter(type -> !horizons.byType().containsKey(type))
                .sorted()
                .forEach(type -> events.add(Op.EXPIRE, type, Marks.FIRST_DATE, List.of()));
        return events.build();
    }

    /** Entries that raise the horizons, and remove nothing. */
    public static EventBatch raising(Horizons horizons) {
        return entriesOf(horizons, Flags.NONE);
    }

    /** The same, which also say that a sweep to them is finished. They must follow all its entries. Since the sixth edition. */
    public static EventBatch ending(Horizons horizons) {
        return entriesOf(horizons, Flags.ENDS_SWEEP);
    }

    private static EventBatch entriesOf(Horizons horizons, int flags) {
        EventBatch.Builder events = new EventBatch.Builder();
        horizons.byType().forEach((type, ts) -> events.add(new Event(Op.EXPIRE, type, ts, List.of(), flags)));
        return events.build();
    }

    public static Horizons horizonsAt(Policy policy, long nowMillis) {
        return horizonsAt(policy.expireAfterDays(), nowMillis);
    }

    public static Horizons horizonsAt(Map<String, Integer> daysByType, long nowMillis) {
        Horizons raised = Horizons.NONE;
        for (Map.Entry<String, Integer> days : daysByType.entrySet()) {
            raised = raised.raised(days.getKey(), nowMillis - TimeUnit.DAYS.toMillis(days.getValue()));
        }
        return raised;
    }

    public boolean isDone() {
        return horizons.isEmpty() || (profiles.isOver() && pairKey == Keys.END);
    }

    /** From 0 to 1. The pair table is taken to be a small part of the whole, and later walks find next to nothing. */
    public double progress() {
        if (walks > 1) {
            return 1;
        }
        return profiles.isOver() ? 0.9 + 0.1 * pairKey / Keys.END : 0.9 * profiles.progress();
    }

    /** The result is the events to append, which may be none. A step that gives no result can be taken again. */
    public ScatterGather<EventBatch> nextStep(ReadPlanner reads) {
        if (!hasRaisedHorizons) {
            return reads.rounds().gather(this::raiseHorizons);
        }
        // The pair table has an extra turn whenever there is no room for more crowded members.
        return profiles.isOver() || crowded.size() >= CROWDED_MAX
                ? walkPairs(reads.rounds())
                : profiles.nextPage(reads, this::expire);
    }

    private EventBatch raiseHorizons() {
        hasRaisedHorizons = true;
        return raising(horizons);
    }

    private EventBatch expire(List<List<HeldPartners>> byProfile) {
        Expiries expiries = new Expiries(horizons);
        mayHaveMissed |= profiles.isWithinProfile();
        for (List<HeldPartners> due : byProfile) {
            expiries.addProfile(due);
            mayHaveMissed |= due.stream().anyMatch(Expiries::mayTakePartner);
            due.stream()
                    .filter(each -> each.pages() > 0 || each.hasUnlisted())
                    .forEach(each -> crowded.add(each.member()));
        }
        return expiries.build();
    }

    private ScatterGather<EventBatch> walkPairs(Rounds rounds) {
        LapsedPairs page = new LapsedPairs(rounds, pairKey, horizons, crowded);
        return rounds.gather(() -> {
            Expiries expiries = new Expiries(horizons);
            for (Pair pair : page.pairs()) {
                boolean byFirst = crowded.contains(pair.a()) || (!crowded.contains(pair.b()) && expires(pair.a()));
                expiries.add(byFirst ? pair.a() : pair.b(), byFirst ? pair.b() : pair.a());
            }
            mayHaveMissed |= !profiles.isOver() && !page.pairs().isEmpty();
            pairKey = page.nextKey();
            if (pairKey == Keys.END) {
                // The last held pair of one may have gone with its other end.
                crowded.forEach(member -> expiries.add(member));
                crowded.clear();
                if (profiles.isOver() && mayHaveMissed && walks < WALKS_MAX) {
                    walks++;
                    mayHaveMissed = false;
                    profiles = newWalk();
                }
                pairKey = profiles.isOver() ? Keys.END : 0;
            }
            return expiries.build();
        });
    }

    private boolean expires(Identifier identifier) {
        return horizons.of(identifier.packed(), 0) != Marks.NONE;
    }
}
