package io.idgraph.backup.census;

import io.idgraph.cluster.state.CounterJump;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.control.api.CensusResult;
import io.idgraph.control.api.OpenCensus;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.Verdict;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One round of reports, sorted by tenant and matched with the directory. It has no effect on anything. */
final class Tally {
    private final List<TenantAudit> judged = new ArrayList<>();
    private final List<TenantAudit> replaced = new ArrayList<>();
    private final List<Integer> givenUp = new ArrayList<>();
    private final boolean hasServed;

    /** @param isReplaced whether the directory has given a tenant's records up */
    Tally(
            OpenCensus census,
            List<ShardReport> reports,
            List<TenantEntry> listed,
            Predicate<TenantRef> isReplaced,
            Predicate<TenantRef> isDeleted) {
        hasServed = census.coversAll() && ShardReport.areAllOpen(reports);
        SortedSet<Integer> reported =
                reports.stream().map(ShardReport::shard).collect(Collectors.toCollection(TreeSet::new));
        Map<TenantRef, SortedMap<Integer, Part>> parts = new LinkedHashMap<>();
        reports.forEach(report -> report.parts()
                .forEach(part -> parts.computeIfAbsent(part.tenant(), _ -> new TreeMap<>())
                        .put(report.shard(), part)));
        Map<Long, List<Part>> setAside = reports.stream()
                .flatMap(report -> report.parts().stream())
                .filter(part -> part.whySetAside() != null)
                .collect(Collectors.groupingBy(part -> part.tenant().seed()));
        Set<Integer> ids = new HashSet<>();
        for (TenantEntry entry : listed) {
            var ref = new TenantRef(entry.id(), entry.seed());
            ids.add(entry.id());
            sortListed(
                    new TenantAudit(
                            ref,
                            entry,
                            Objects.requireNonNullElseGet(parts.remove(ref), TreeMap::new),
                            census,
                            reported,
                            setAside.getOrDefault(ref.seed(), List.of())),
                    entry,
                    census);
        }
        parts.forEach((ref, found) -> {
            var unlisted =
                    new TenantAudit(ref, null, found, census, reported, setAside.getOrDefault(ref.seed(), List.of()));
            if (unlisted.hasRecords() && !isDeleted.test(ref) && ids.add(ref.id())) {
                sortUnlisted(unlisted, isReplaced.test(ref));
            }
        });
    }

    /** The tenants that the archive must be asked about. */
    List<TenantAudit> mayHaveLostEntries() {
        return judged.stream().filter(TenantAudit::mayHaveLostEntries).toList();
    }

    /**
     * @param archived by tenant
     * @param restoredEra from which on the archive may have what the cluster itself put there since its restore
     */
    List<Ruling> rulings(Map<Integer, Reach> archived, IntFunction<@Nullable Verdict> earlier, long restoredEra) {
        List<Ruling> rulings = new ArrayList<>();
        for (TenantAudit tenant : judged) {
            Reach reach = archived.getOrDefault(tenant.tenant().id(), Reach.NONE);
            Verdict atRestore = hasServed ? earlier.apply(tenant.tenant().id()) : null;
            // One that was ahead of the clocks has leapt past its own era.
            boolean mayHaveForked = atRestore != null
                    && CounterJump.eraOf(reach.position())
                            < Math.max(restoredEra, CounterJump.eraOf(atRestore.position()) + 1);
            rulings.add(tenant.rule(reach, mayHaveForked ? atRestore : null));
        }
        Set<Long> unsoundSeeds = rulings.stream()
                .map(Ruling::finding)
                .filter(finding -> !finding.verdict().isSound())
                .map(CensusResult.Finding::seed)
                .collect(Collectors.toSet());
        // What has taken its place is no longer whole, so these may be the best records left.
        replaced.stream()
                .filter(old -> unsoundSeeds.contains(old.tenant().seed()))
                .forEach(old -> rulings.add(old.rule(Reach.NONE, null)));
        return rulings;
    }

    List<Integer> givenUp() {
        return givenUp;
    }

    /** A directory that has gone back may list as a stand-in what has since had the name, and taken writes. */
    private void sortListed(TenantAudit tenant, TenantEntry entry, OpenCensus census) {
        boolean mayHaveHadName = census.coversAll() && tenant.hasRecords() && !tenant.hasUnfinishedHome();
        if (!entry.isStandIn() || mayHaveHadName) {
            if (tenant.isConcerned()) {
                judged.add(tenant);
            }
        } else if (tenant.isConcerned() || entry.wantedShards().stream().anyMatch(census::covers)) {
            givenUp.add(entry.id());
        }
    }

    private void sortUnlisted(TenantAudit tenant, boolean isReplaced) {
        if (isReplaced && tenant.hasFinishedHome()) {
            replaced.add(tenant);
        } else if (!isReplaced && tenant.isConcerned()) {
            judged.add(tenant);
        }
    }
}
