package io.idgraph.graph.sweep;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.query.Finder;
import io.idgraph.graph.query.Finding;
import io.idgraph.graph.query.HeldEnds;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.graph.query.Rounds;
import io.idgraph.graph.query.SweepQuestion;
import io.idgraph.graph.query.Target;
import io.idgraph.graph.slice.Owner;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.state.PairRecord;
import io.idgraph.graph.state.Sweep;
import io.idgraph.graph.state.Tidying;
import io.idgraph.graph.state.Tidying.Chore;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Looks for the next step of a sweep, a few thousand records at a time, until it has found enough to be worth an entry
 * in the log. It changes nothing, and what it finds is checked again, so writes may go on.
 */
public final class SweepSearch {
    private static final int RECORDS_PER_TURN = 1024;
    private static final int QUESTIONS_PER_TURN = 8;
    private static final int DUE_PER_STEP = 2048;
    private static final int CHORES_PER_STEP = 512;

    private final Horizons due;
    private final Horizons horizons;
    private final long seenAtUpgrade;
    private final SortedMap<String, List<Identifier>> dueByType = new TreeMap<>();
    private final List<Chore> chores = new ArrayList<>();
    private Sweep sweep;
    private int dueCount;
    private boolean mustEnd;
    private int records;
    private int questions;

    /** For a sweep that the home has begun under its present policy. */
    public SweepSearch(Home home, Sweep sweep) {
        this.sweep = sweep;
        due = sweep.due(home.policy());
        horizons = home.horizons();
        seenAtUpgrade = home.policy().seenAtUpgrade();
        // Horizons rise before anything is looked for, and even if nothing is found.
        home.policy().expireAfterDays().keySet().stream()
                .filter(type -> horizons.of(type) < due.of(type))
                .forEach(type -> dueByType.put(type, new ArrayList<>()));
        mustEnd = !dueByType.isEmpty();
    }

    /** Looks a little further, and says whether the step is complete. It is never overtaken, but is spoilt if it fails. */
    public ScatterGather<Boolean> takeTurn(ReadPlanner reads) {
        Rounds rounds = reads.rounds();
        records = 0;
        questions = 0;
        askNext(rounds);
        return rounds.gather(this::isComplete);
    }

    private boolean isComplete() {
        return mustEnd || sweep.isOver() || dueCount >= DUE_PER_STEP || chores.size() >= CHORES_PER_STEP;
    }

    private void askNext(Rounds rounds) {
        while (!mustEnd && !sweep.isOver() && !isNeeded(sweep.stage())) {
            sweep = sweep.reaching(Keys.END);
        }
        if (isComplete() || records >= RECORDS_PER_TURN || questions++ == QUESTIONS_PER_TURN) {
            return;
        }
        Placement placement = rounds.placement;
        boolean atHome = sweep.stage() == Sweep.Stage.GIANTS;
        long end = atHome ? Keys.END : Keys.firstKeyOf(placement.rangeEnd(Keys.point(sweep.nextKey())));
        new SweepQuestion(sweep, end, due, horizons, seenAtUpgrade)
                .ask(
                        rounds,
                        atHome ? Placement.HOME : placement.shardOfKey(sweep.nextKey()),
                        found -> take(rounds, found));
    }

    private boolean isNeeded(Sweep.Stage stage) {
        boolean hasHorizons = horizons.highest() != Horizons.NONE;
        return switch (stage) {
            case GIANTS, PROFILES -> due.highest() != Horizons.NONE;
            case IDS -> sweep.owed().upgrade();
            case PAIRS -> hasHorizons || sweep.owed().upgrade() || sweep.owed().deadPairs();
            case EVENTS, FLOORS, OVER -> hasHorizons;
        };
    }

    private void take(Rounds rounds, SweepQuestion.Findings found) {
        Sweep.Stage stage = sweep.stage();
        sweep = sweep.reaching(found.nextKey());
        records += found.records();
        dueCount += found.due().size();
        // The next stage must see what these removals leave.
        mustEnd = dueCount > 0 && (stage != sweep.stage() || stage == Sweep.Stage.GIANTS);
        for (Identifier identifier : found.due()) {
            dueByType
                    .computeIfAbsent(Fingerprint.typeOf(identifier.packed(), 0), _ -> new ArrayList<>())
                    .add(identifier);
        }
        if (stage == Sweep.Stage.IDS) {
            addUnlessLive(rounds, found.chores());
        } else {
            chores.addAll(found.chores());
        }
        HeldEnds.find(
                rounds,
                found.held(),
                ends -> ends.doubtful().forEach(hold -> {
                    byte[] name = PairRecord.name(
                            hold.pair().a().packed(), 0, hold.pair().b().packed(), 0);
                    chores.add(Chore.ofPair(rounds.keys, name));
                }));
        askNext(rounds);
    }

    /** Most IDs are live, and need nothing. */
    private void addUnlessLive(Rounds rounds, List<Chore> idRecords) {
        ProfileIds ids = new ProfileIds(rounds.keys);
        Map<Chore, Finding<Optional<ProfileView>>> owners = new LinkedHashMap<>();
        rounds.whenAnswered(() -> owners.forEach((chore, owner) -> {
            Optional<ProfileView> profile = Objects.requireNonNullElse(owner.detail(), Optional.empty());
            if (profile.stream().noneMatch(view -> ids.counter(view.id()) == rounds.keys.idCounterOf(chore.key()))) {
                chores.add(chore);
            }
        }));
        Finder<Optional<ProfileView>> finder = ReadPlanner.viewFinder(rounds, false);
        idRecords.forEach(chore ->
                owners.put(chore, finder.find(Target.of(Owner.read(new ByteReader(chore.nameBytes()))))));
    }

    /** What has been found so far. */
    public SweepStep step() {
        EventBatch.Builder expiries = new EventBatch.Builder();
        dueByType.forEach((type, identifiers) -> {
            int from = 0;
            do {
                int to = Math.min(identifiers.size(), from + Event.IDENTIFIERS_MAX);
                expiries.add(Op.EXPIRE, type, due.of(type), identifiers.subList(from, to));
                from = to;
            } while (from < identifiers.size());
        });
        return new SweepStep(expiries.build(), new Tidying(chores, sweep));
    }
}
