package io.idgraph.control.node;

import io.idgraph.control.catalog.Change;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The tenants whose names this node does not resolve, since a lost successor may take them back. */
final class HeldNames {
    private final Set<Integer> releasedSuccessors = new HashSet<>();
    private List<Change.TenantRecalled> successions = List.of();
    private volatile Set<Integer> held = Set.of();

    void follow(List<Change> lost) {
        successions = lost.stream()
                .filter(Change.TenantRecalled.class::isInstance)
                .map(Change.TenantRecalled.class::cast)
                .filter(Change.TenantRecalled::isSuccession)
                .toList();
        releasedSuccessors.retainAll(
                successions.stream().map(HeldNames::successorOf).collect(Collectors.toSet()));
        hold();
    }

    List<Change.TenantRecalled> successions() {
        return successions;
    }

    /** May be called from any thread. */
    boolean contains(int tenant) {
        Set<Integer> now = held;
        return !now.isEmpty() && now.contains(tenant);
    }

    void release(int successor) {
        releasedSuccessors.add(successor);
        hold();
    }

    private void hold() {
        held = successions.stream()
                .filter(succession -> !releasedSuccessors.contains(successorOf(succession)))
                .map(Change.TenantRecalled::inPlaceOf)
                .collect(Collectors.toSet());
    }

    static int successorOf(Change.TenantRecalled succession) {
        return succession.tenant().entry().id();
    }
}
