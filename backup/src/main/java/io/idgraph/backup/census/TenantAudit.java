package io.idgraph.backup.census;

import io.idgraph.backup.census.Part.HomeState;
import io.idgraph.cluster.state.EpochHeader;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.OwnershipClaim;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.control.api.CensusResult.Finding;
import io.idgraph.control.api.OpenCensus;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.Verdict;
import io.idgraph.graph.policy.Policy;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that the shards have of one tenant, and whether that is one prefix of its log. A shard that has gone back has been
 * closed ever since, so whatever it has is an earlier stage of the tenant, and never another history.
 */
final class TenantAudit {
    private static final Comparator<Part> LATEST_LAST = Comparator.<Part>comparingLong(
                    part -> part.standing().lastMove())
            .thenComparing(part -> part.standing().isInOffice());

    private final TenantRef tenant;
    private final @Nullable TenantEntry listed;
    private final SortedMap<Integer, Part> parts;
    private final OpenCensus census;
    private final Set<Integer> reported;
    private final List<Part> setAsideWithSeed;

    /** The parts are by shard. The tenant is null if the directory lacks it. */
    TenantAudit(
            TenantRef tenant,
            @Nullable TenantEntry listed,
            SortedMap<Integer, Part> parts,
            OpenCensus census,
            Set<Integer> reported,
            List<Part> setAsideWithSeed) {
        this.setAsideWithSeed = setAsideWithSeed;
        this.tenant = tenant;
        this.listed = listed;
        this.parts = parts;
        this.census = census;
        this.reported = reported;
    }

    TenantRef tenant() {
        return tenant;
    }

    @Nullable
    TenantEntry listed() {
        return listed;
    }

    /** Whether it has, or may have had, anything on a shard that the census covers. */
    boolean isConcerned() {
        return shards().anyMatch(census::covers);
    }

    boolean hasRecords() {
        return parts.values().stream().anyMatch(Part::hasRecords);
    }

    boolean hasFinishedHome() {
        return latestHome().filter(part -> !isUnfinished(part)).isPresent();
    }

    boolean hasUnfinishedHome() {
        return latestHome().isPresent() && !hasFinishedHome();
    }

    /** Only then can the archive have more than it has. */
    boolean mayHaveLostEntries() {
        return latestHome().map(home -> census.covers(home.shard())).orElse(true);
    }

    /** @param atRestore that of a cold restore's first census, if the shards have served since */
    Ruling rule(Reach reach, @Nullable Verdict atRestore) {
        long archived = reach.position();
        String fork = atRestore == null ? null : atRestore.forkFrom(archived);
        Part latest = latestHome().orElse(null);
        // A recovery must not take part of a replay for all that there was.
        long furthest = parts.values().stream()
                .mapToLong(part -> part.certainPosition() + (part.home() != null && isUnfinished(part) ? 1 : 0))
                .reduce(archived, Math::max);
        String flaw = Verdict.causeOf(
                latest == null
                        ? lostHome()
                        : flawOf(latest, fork == null ? archived : 0).orElse(fork),
                reach.doubt());
        if (latest != null && flaw == null) {
            return Ruling.sound(
                    finding(latest, new Verdict(census.number(), stateOf(latest).position(), furthest, null)),
                    staleParts(latest),
                    winner(latest),
                    epochsOwedToFormerSlices(latest));
        }
        // A recovery starts from the home that the directory names, so that should be one whose records agree.
        Part best = homes().filter(home -> disagreement(home).isEmpty()
                        && epochsOwedToFormerSlices(home).isEmpty()
                        && !isUnfinished(home))
                .max(LATEST_LAST)
                .orElse(latest);
        var verdict =
                new Verdict(census.number(), best == null ? 0 : stateOf(best).position(), furthest, flaw);
        Finding finding = best == null ? withoutHome(verdict) : finding(best, verdict);
        List<Part> everywhere = Stream.concat(shards(), Stream.of(finding.home()))
                .distinct()
                .filter(reported::contains)
                .map(this::partOn)
                .toList();
        return Ruling.unsound(finding, everywhere, lastPolicy());
    }

    private Optional<String> flawOf(Part home, long archived) {
        HomeState state = stateOf(home);
        return parts.values().stream()
                .flatMap(part -> Stream.ofNullable(part.whySetAside()))
                .findFirst()
                .or(() -> when(
                        parts.values().stream()
                                .anyMatch(part -> part.standing().lastMove()
                                        > home.standing().lastMove()),
                        lostHome()))
                .or(() -> when(
                        isUnfinished(home),
                        "shard " + home.shard()
                                + " has gone back to the middle of its recovery, and holds only part of it"))
                .or(() -> homes().filter(
                                other -> other.shard() != home.shard() && LATEST_LAST.compare(other, home) == 0)
                        .findFirst()
                        .map(other -> "shards " + home.shard() + " and " + other.shard() + " both have its home"))
                .or(() -> disagreement(home))
                .or(() -> parts.values().stream()
                        .filter(part -> census.covers(home.shard())
                                && (part.home() != null || !isNeeded(home, part.shard()))
                                && part.certainPosition() > state.certainPosition())
                        .findFirst()
                        .map(part -> "shard " + part.shard() + " has later records than its home"))
                .or(() -> when(
                        census.covers(home.shard()) && archived > state.certainPosition(),
                        "the archive has its log to position " + archived + ", and its home only to "
                                + state.certainPosition()));
    }

    /** Between shards that have lost nothing there is none, and their reports are from different moments. */
    private Optional<String> disagreement(Part home) {
        int successor = home.standing().successor();
        if (home.standing().isLeaving() && !reported.contains(successor)) {
            return Optional.of("shard " + successor + " no longer exists");
        }
        for (int shard : stateOf(home).epochsAccepted().keySet()) {
            if (!reported.contains(shard)) {
                return Optional.of("shard " + shard + " no longer exists");
            }
            if (disagrees(home, shard) && !isFormerSliceBehind(home, shard)) {
                return Optional.of("shards " + home.shard() + " and " + shard + " have gone back to different moments");
            }
        }
        return Optional.empty();
    }

    private boolean disagrees(Part home, int shard) {
        // Another home there has leapt that slice too, and both homes may have leapt to the same epoch.
        boolean isAnothersSlice =
                shard != home.shard() && partOn(shard).standing().isInOffice();
        return isInQuestion(home, shard)
                && (isAnothersSlice
                        || !HomeReplica.accepts(
                                epochsAccepted(home, shard), partOn(shard).epoch()));
    }

    /** The home has taken its last range, so the write sets that it cannot follow would only empty it. */
    private boolean isFormerSliceBehind(Part home, int shard) {
        return shard != home.shard()
                && isNeeded(home, shard)
                && !home.standing().slices().contains(shard)
                && partOn(shard).certainPosition() <= stateOf(home).certainPosition()
                && disagrees(home, shard);
    }

    private Map<Integer, Long> epochsOwedToFormerSlices(Part home) {
        return stateOf(home).epochsAccepted().keySet().stream()
                .filter(shard -> isFormerSliceBehind(home, shard))
                .collect(Collectors.toMap(
                        shard -> shard, shard -> epochsAccepted(home, shard).getLast()));
    }

    private static List<Long> epochsAccepted(Part home, int shard) {
        return Objects.requireNonNull(stateOf(home).epochsAccepted().get(shard));
    }

    /** What a shard that has gone back holds again, or no longer knows, of a tenant that has moved on and lost nothing. */
    private List<Part> staleParts(Part home) {
        return shards().distinct()
                .filter(shard -> shard != home.shard() && reported.contains(shard) && isInQuestion(home, shard))
                .map(this::partOn)
                .filter(part -> hasStaleHome(part, home)
                        || hasStrayRecords(part, home)
                        || hasLostTrail(part, home)
                        || isFormerSliceBehind(home, part.shard()))
                .toList();
    }

    /** One that has left and awaits its successor's word is merely late. */
    private static boolean hasStaleHome(Part part, Part home) {
        return part.home() != null
                && part.standing().lastMove() < home.standing().lastMove();
    }

    private static boolean hasStrayRecords(Part part, Part home) {
        return !isNeeded(home, part.shard())
                && part.epoch() > 0
                && part.epoch() != stateOf(home).sliceEpochs().getOrDefault(part.shard(), 0L);
    }

    /** Gateways may still look for the home there, and must be sent on. */
    private boolean hasLostTrail(Part part, Part home) {
        boolean isListedHome = listed != null && listed.home() == part.shard();
        return part.standing().lastMove() < home.standing().lastMoveFrom(part.shard())
                || (isListedHome && part.standing().successor() == EpochHeader.NO_SHARD);
    }

    /** A slice that is losing its last range is needed until it has heard so. */
    private static OwnershipClaim winner(Part home) {
        OwnershipClaim own = home.standing();
        return new OwnershipClaim(
                own.shard(),
                own.position(),
                own.lastMove(),
                own.successor(),
                List.copyOf(stateOf(home).epochsAccepted().keySet()),
                own.formerHomes());
    }

    private Finding finding(Part home, Verdict verdict) {
        OwnershipClaim at = home.standing();
        return new Finding(
                tenant.id(),
                tenant.seed(),
                at.shard(),
                at.isInOffice() ? at.shard() : at.successor(),
                at.formerHomes().size(),
                at.slices(),
                verdict);
    }

    /** Any shard will do to say that it is set aside. */
    private Finding withoutHome(Verdict verdict) {
        int shard = Stream.concat(
                        Stream.ofNullable(listed).map(TenantEntry::home),
                        Stream.concat(parts.keySet().stream(), reported.stream()))
                .filter(reported::contains)
                .findFirst()
                .orElseThrow();
        return new Finding(
                tenant.id(),
                tenant.seed(),
                shard,
                shard,
                0,
                listed == null ? List.of(shard) : listed.wantedShards(),
                verdict);
    }

    private @Nullable Policy lastPolicy() {
        return parts.values().stream()
                .filter(part -> part.policy() != null)
                .max(LATEST_LAST)
                .map(Part::policy)
                .orElse(null);
    }

    private Stream<Integer> shards() {
        return Stream.concat(
                Stream.ofNullable(listed).map(TenantEntry::home),
                parts.values().stream().flatMap(Part::shards));
    }

    private Stream<Part> homes() {
        return parts.values().stream().filter(part -> part.home() != null);
    }

    private Optional<Part> latestHome() {
        return homes().max(LATEST_LAST);
    }

    private boolean isUnfinished(Part home) {
        return stateOf(home).isUnfinished()
                || setAsideWithSeed.stream().anyMatch(source -> source.showsUnfinished(home));
    }

    private Part partOn(int shard) {
        return parts.getOrDefault(shard, Part.none(shard, tenant));
    }

    private boolean isInQuestion(Part home, int shard) {
        return census.covers(home.shard()) || census.covers(shard);
    }

    private String lostHome() {
        return parts.values().stream()
                .flatMap(part -> Stream.ofNullable(part.whySetAside()))
                .findFirst()
                .orElse("its home was lost when a shard went back");
    }

    private static boolean isNeeded(Part home, int shard) {
        return stateOf(home).epochsAccepted().containsKey(shard);
    }

    private static HomeState stateOf(Part home) {
        return Objects.requireNonNull(home.home());
    }

    private static Optional<String> when(boolean holds, String flaw) {
        return holds ? Optional.of(flaw) : Optional.empty();
    }
}
