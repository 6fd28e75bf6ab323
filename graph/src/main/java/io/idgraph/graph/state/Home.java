package io.idgraph.graph.state;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.policy.Anchors;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Limits;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.policy.WeakJoins;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.result.Counts;
import io.idgraph.graph.result.Decided;
import io.idgraph.graph.slice.Scan;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.graph.table.Prefetch;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The part of a tenant's state that is never spread: what any event may need, and the giant profiles. */
public final class Home implements AutoCloseable {
    /** What a checkpoint chunk holds, as its first byte. The ordinals are stored. */
    enum Chunk {
        SUMMARY,
        BLOCKLIST,
        GIANTS,
        LOOKUP_COVERAGE,
        REFILL,
        REPAIRS
    }

    /** The rest of an event that ran out of its budget of work. */
    public interface PausedEvent {
        Decided resume(long workBudget);
    }

    private static final int BLOCKLIST_ENTRIES_PER_CHUNK = 4096;
    private static final Limits DEFAULT_LIMITS = new Limits(Policy.DEFAULT);

    private final Keys keys;
    private final Counters counters = new Counters();
    private final EarlyRetractions earlyRetractions = new EarlyRetractions();

    private final SpareGiant spareGiant;
    /** Never stored: the event must be finished before the home is scanned. */
    private @Nullable PausedEvent paused;

    /** Never stored: about how many records of pairs the last events used, as a hint for prefetching. */
    public int pairsUsed;

    /** Never stored: above 0 while links that looked like repeats to the look-ahead are often none. */
    public int wrongGuesses;

    private final Memory memory;
    private final Slice giants;
    private final Blocklist blocklist;
    private final Erasures erasures;
    private final EventTimes eventTimes;
    private final RecentLinks recentLinks;
    private final GiantLine giantLine = new GiantLine();
    private final RepairQueue repairs = new RepairQueue();
    private final SharedRates sharedRates = new SharedRates();
    private final TopList largestProfiles = new TopList();
    private final TopListRefill refillOfLargest = new TopListRefill(largestProfiles);
    private final TopList busiestHubs = new TopList();
    private LookupCoverage lookupCoverage = LookupCoverage.NONE;
    private Horizons horizons = Horizons.NONE;
    private SweepHistory sweeps = SweepHistory.NONE;
    private Policy policy;
    private Limits limits;

    /** Asked for every batch, and a cache miss away in the policy. */
    private Edition edition;

    private boolean hasOwnPolicy;

    public Home(Keys keys, Memory memory) {
        this(keys, memory, Policy.DEFAULT);
    }

    /** @param atFirst holds until the log gives it a policy */
    public Home(Keys keys, Memory memory, Policy atFirst) {
        follow(atFirst);
        this.keys = keys;
        this.memory = memory;
        giants = Slice.forGiants(keys, memory);
        blocklist = new Blocklist(keys, memory);
        erasures = new Erasures(giants, counters, blocklist);
        eventTimes = new EventTimes(giants);
        recentLinks = new RecentLinks(giants, counters);
        spareGiant = new SpareGiant(keys, memory.objects());
    }

    public Keys keys() {
        return keys;
    }

    /** The position of the newest entry in the tenant's log; 0 before the first. */
    public long position() {
        return counters.position;
    }

    /** The counter behind the newest profile ID. */
    public long lastId() {
        return counters.lastId;
    }

    /** Leaves a gap: the next entry and the next profile ID follow these. Only between events. */
    public void skipTo(long position, long id) {
        counters.position = position;
        counters.lastId = id;
    }

    /** While this holds, the home and its slice show no prefix of the log. */
    public boolean isMidEvent() {
        return paused != null;
    }

    public void pause(PausedEvent event) {
        paused = event;
    }

    /** Whoever takes it must resume it. */
    public @Nullable PausedEvent takePaused() {
        PausedEvent taken = paused;
        paused = null;
        return taken;
    }

    public Counters counters() {
        return counters;
    }

    /** See {@link Prefetch}. */
    public long prefetch() {
        return (long) pairsUsed
                + Prefetch.of(paused)
                + Prefetch.of(lookupCoverage)
                + Prefetch.of(edition)
                + Prefetch.of(eventTimes)
                + Prefetch.of(recentLinks);
    }

    public long prefetchParts() {
        return counters.prefetch() + eventTimes.prefetch() + recentLinks.prefetch();
    }

    /** The same for a new link. */
    public long prefetchForNewLinks() {
        return largestProfiles.prefetch()
                + busiestHubs.prefetch()
                + giantLine.size()
                + limits.prefetch()
                + policy.maxProfileSize()
                + (earlyRetractions.isEmpty() ? 0 : 1)
                + (blocklist.isEmpty() ? 0 : 1)
                + (erasures.isEmpty() ? 0 : 1);
    }

    public EarlyRetractions earlyRetractions() {
        return earlyRetractions;
    }

    public SpareGiant spareGiant() {
        return spareGiant;
    }

    public Policy policy() {
        return policy;
    }

    public Horizons horizons() {
        return horizons;
    }

    public void raiseHorizon(String type, long ts) {
        if (ts > horizons.byType().getOrDefault(type, Marks.NONE)) {
            horizons = horizons.raised(type, ts);
            counters.noteBar(ts, position());
        }
    }

    /** Null before the sixth edition. */
    public @Nullable SweepHistory sweeps() {
        return edition.isAtLeast(Edition.SIXTH) ? sweeps : null;
    }

    public void noteSweepFinished(String type, long ts) {
        if (edition.isAtLeast(Edition.SIXTH)) {
            sweeps = sweeps.withFinished(type, ts);
            counters.noteBar(Marks.NONE, position());
        }
    }

    public EventTimes eventTimes() {
        return eventTimes;
    }

    public RecentLinks recentLinks() {
        return recentLinks;
    }

    public Erasures erasures() {
        return erasures;
    }

    /** A bit for each identifier that a horizon or a floor leaves out of the event, by its place in the event. */
    public int leftOutOf(EventCursor event) {
        return mayBar(event) ? horizons.leftOutOf(event) | erasures.leftOutOf(event) : 0;
    }

    /** The same if all its identifiers are members, which seldom takes a look at the floors. */
    public int leftOutOfRepeat(EventCursor event) {
        return mayBar(event) ? leftOutOfRepeat(event, horizons) : Anchors.withUnanchored(limits(), event, 0);
    }

    /** The same for a link or release, under the horizons of an earlier moment. */
    public int leftOutOfRepeat(EventCursor event, Horizons then) {
        return Anchors.withUnanchored(limits(), event, then.leftOutOf(event) | erasures.leftOutOfRepeat(event));
    }

    private boolean mayBar(EventCursor event) {
        return event.ts() <= counters.highestBar && event.op().sees();
    }

    /** Whether identifiers may have been removed. */
    public boolean mayRemove() {
        return counters.barsChangedAt != 0;
    }

    public Edition edition() {
        return edition;
    }

    public Counts counts() {
        return new Counts(counters.identifiers - counters.removedIdentifiers, counters.profiles, counters.heldPairs);
    }

    /** Why {@link #changePolicy} would turn this change down, in words for the user, or null if it would not. */
    public @Nullable String objectionTo(PolicyChange change) {
        Policy before = policyBefore(change);
        Policy after = change.applyTo(before);
        boolean namesAny =
                counters.identifiers > 0 || blocklist.size() > 0 || !earlyRetractions.isEmpty() || !erasures.isEmpty();
        // A change that an earlier release accepted must be accepted again when its log is replayed.
        boolean regionIsFixed = change.writtenUnder().isAtLeast(Edition.THIRD) ? namesAny : counters.identifiers > 0;
        if (regionIsFixed && !Objects.equals(after.phoneRegion(), before.phoneRegion())) {
            return "phone_region cannot change once the tenant has identifiers, blocks or retractions";
        }
        if (namesAny && after.hashedEmails() != before.hashedEmails()) {
            return "hashed_emails cannot change once the tenant has identifiers, blocks or retractions";
        }
        return change.objectionGiven(before);
    }

    /** Takes the next position. Returns false, and does nothing, if there is an {@link #objectionTo} the change. */
    public boolean changePolicy(PolicyChange change) {
        if (objectionTo(change) != null) {
            return false;
        }
        replacePolicy(change.applyTo(policyBefore(change)));
        return true;
    }

    /** Takes the next position, and checks nothing. For replaying a log, which has whole policies. */
    public void replacePolicy(Policy next) {
        counters.position++;
        eventTimes.follow(policy, next);
        boolean changesExpiry = !next.expireAfterDays().equals(policy.expireAfterDays());
        if (!horizons.isEmpty() && next.edition().isAtLeast(Edition.FIFTH) && changesExpiry) {
            counters.noteBar(Marks.NONE, position());
        }
        if (!horizons.isEmpty() && next.edition().isAtLeast(Edition.SIXTH) && !edition.isAtLeast(Edition.SIXTH)) {
            sweeps = new SweepHistory(Horizons.NONE, horizons, position(), position());
        } else if (changesExpiry && next.edition().isAtLeast(Edition.SIXTH)) {
            sweeps = sweeps.withPolicyAt(position());
        }
        setPolicy(next);
        if (edition().isAtLeast(Edition.FOURTH)) {
            repairs.takeOverFormer();
        }
        if (!policy.autoRepair()) {
            blocklist.forgetSuspects();
            repairs.clear();
        }
    }

    public boolean needsRepair() {
        return blocklist.hasSuspects() || !repairs.isEmpty();
    }

    /** Takes no position. The events that came with this progress must be in the log already. */
    public void repairsDone(RepairProgress progress) {
        repairs.advance(progress);
    }

    /** The same for progress as the log has it, whose form goes with the edition. */
    public void repairsDone(ByteReader progress) {
        if (edition().isAtLeast(Edition.FOURTH)) {
            repairsDone(RepairProgress.read(progress));
        } else {
            repairs.former().advance(progress);
        }
    }

    public SharedRates sharedRates() {
        return sharedRates;
    }

    /** The types whose new pairs are mostly held as shared, which {@code weak_joins: any} would change. */
    public List<String> typesKeptApart() {
        return policy.weakJoins() == WeakJoins.ANY ? List.of() : sharedRates.mostlyShared();
    }

    public RepairQueue repairs() {
        return repairs;
    }

    public Blocklist blocklist() {
        return blocklist;
    }

    /** Keyed by ID counter; the identifier is the owner. */
    public TopList largestProfiles() {
        return largestProfiles;
    }

    public TopListRefill refillOfLargest() {
        return refillOfLargest;
    }

    /** Takes no position. */
    public void refillLargest(TopListRefill.Page page) {
        refillOfLargest.take(page, position());
    }

    /** Keyed by the identifier's age. */
    public TopList busiestHubs() {
        return busiestHubs;
    }

    public LookupCoverage lookupCoverage() {
        return lookupCoverage;
    }

    public void setLookupCoverage(LookupCoverage coverage) {
        lookupCoverage = coverage;
    }

    public GiantLine giantLine() {
        return giantLine;
    }

    /** Holds the profiles whose handles are {@link Slice#isGiant}, as ops the times that links had ignored, and the {@link Erasures}. */
    public Slice giants() {
        return giants;
    }

    /** Where the profile with this handle is kept. */
    public Slice giantsOr(Slice slice, long handle) {
        return Slice.isGiant(handle) ? giants : slice;
    }

    /** The state at this moment, in chunks that must reach {@link #restore} of an empty home in the same order. */
    public Scan scan() {
        return new HomeScan(memory, this::forEachChunkBesideGiants, giants);
    }

    /** All of its state that is not in {@link #giants}, as a checkpoint has it. */
    public void forEachChunkBesideGiants(Consumer<byte[]> ready) {
        if (isMidEvent()) {
            throw new IllegalStateException("an event is half done");
        }
        ready.accept(summary());
        ready.accept(chunkOf(lookupCoverage));
        if (!refillOfLargest.isBlank()) {
            ready.accept(refillOfLargest
                    .writeTo(new ByteWriter().constant(Chunk.REFILL))
                    .toBytes());
        }
        for (int from = 0; from < blocklist.size(); from += BLOCKLIST_ENTRIES_PER_CHUNK) {
            ByteWriter out = new ByteWriter().constant(Chunk.BLOCKLIST);
            blocklist.writeTo(out, from, Math.min(blocklist.size(), from + BLOCKLIST_ENTRIES_PER_CHUNK));
            ready.accept(out.toBytes());
        }
        repairs.writeTo(() -> new ByteWriter().constant(Chunk.REPAIRS), chunk -> ready.accept(chunk.toBytes()));
    }

    /** Replaces the coverage that the earlier chunks of a {@link #scan} gave. */
    public static byte[] chunkOf(LookupCoverage coverage) {
        return coverage.writeTo(new ByteWriter().constant(Chunk.LOOKUP_COVERAGE))
                .toBytes();
    }

    /** Given the start of a {@link #scan}. */
    public static Edition editionOf(byte[] summary) {
        ByteReader in = new ByteReader(summary);
        in.constant(Chunk.values());
        return Policy.read(in).edition();
    }

    public void restore(byte[] chunk) {
        ByteReader in = new ByteReader(chunk);
        switch (in.constant(Chunk.values())) {
            case SUMMARY -> readSummary(in);
            case BLOCKLIST -> blocklist.readMore(in);
            case REFILL -> refillOfLargest.restore(in);
            case REPAIRS -> repairs.readMore(in);
            case GIANTS -> giants.apply(in);
            case LOOKUP_COVERAGE -> lookupCoverage = LookupCoverage.read(in);
        }
    }

    public long bytes() {
        return giants.bytes()
                + blocklist.bytes()
                + repairs.bytes()
                + erasures.bytes()
                + recentLinks.bytes()
                + largestProfiles.bytes()
                + busiestHubs.bytes();
    }

    /** The part of {@link #bytes} that lies in tables, outside the Java heap. */
    public long bytesOffHeap() {
        return giants.bytes() - giants.heapBytes() + blocklist.bytes();
    }

    @Override
    public void close() {
        spareGiant.drop();
        blocklist.close();
        giants.close();
    }

    public Limits limits() {
        return limits;
    }

    private Policy policyBefore(PolicyChange change) {
        return hasOwnPolicy || change.upgradeAt() != null ? policy : Policy.defaultOf(change.writtenUnder());
    }

    private void setPolicy(Policy newPolicy) {
        hasOwnPolicy = true;
        follow(newPolicy);
    }

    private void follow(Policy newPolicy) {
        // Tenants that share an object find it in the cache.
        boolean isDefault = newPolicy.equals(Policy.DEFAULT);
        policy = isDefault ? Policy.DEFAULT : newPolicy;
        limits = isDefault ? DEFAULT_LIMITS : new Limits(newPolicy);
        edition = newPolicy.edition();
    }

    private byte[] summary() {
        ByteWriter out = new ByteWriter().constant(Chunk.SUMMARY);
        policy.writeTo(out);
        counters.writeTo(out);
        earlyRetractions.writeTo(out);
        repairs.former().writeTo(out);
        largestProfiles.writeTo(out);
        busiestHubs.writeTo(out);
        giantLine.writeTo(out);
        if (edition().isAtLeast(Edition.FOURTH)) {
            sharedRates.writeTo(out);
            horizons.writeTo(out.varint(counters.removedIdentifiers).varint(counters.lastRemoval));
            if (mayRemove()) {
                erasures.writeTo(out.varint(counters.barsChangedAt).zigzag(counters.highestBar), edition());
            } else {
                out.varint(0);
            }
        }
        if (edition.isAtLeast(Edition.FIFTH)) {
            eventTimes.writeTo(out.optional(erasures.begun(), EventBatch::writeTo));
            recentLinks.writeTo(out, edition);
        }
        if (edition.isAtLeast(Edition.SIXTH)) {
            sweeps.writeTo(out);
        }
        return out.toBytes();
    }

    private void readSummary(ByteReader in) {
        setPolicy(Policy.read(in));
        counters.restore(in);
        earlyRetractions.restore(in);
        repairs.former().restore(in);
        largestProfiles.restore(in);
        busiestHubs.restore(in);
        if (in.hasMore()) { // Version 1 ends here.
            giantLine.restore(in);
        }
        if (edition().isAtLeast(Edition.FOURTH)) {
            sharedRates.restore(in);
            counters.removedIdentifiers = in.varint();
            counters.lastRemoval = in.varint();
            horizons = Horizons.read(in);
            counters.barsChangedAt = in.varint();
            if (mayRemove()) {
                counters.highestBar = in.zigzag();
                erasures.restore(in, edition());
            }
        }
        if (edition.isAtLeast(Edition.FIFTH)) {
            erasures.begin(in.optional(from -> EventBatch.of(from.blob())));
            eventTimes.restore(in);
            recentLinks.restore(in, edition);
        }
        if (edition.isAtLeast(Edition.SIXTH)) {
            sweeps = SweepHistory.read(in);
        }
    }
}
