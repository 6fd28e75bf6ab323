package io.idgraph.control.node;

import io.idgraph.control.api.Successions;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The successions among what this node's copy of the catalog has lost. */
record LocalSuccessions(CatalogCopy copy, ControlLink link) implements Successions {
    @Override
    public List<Succession> undecided() {
        return copy.heldNames().successions().stream()
                .flatMap(lost -> Stream.ofNullable(copy.catalog().tenant(lost.inPlaceOf()))
                        .map(listed ->
                                new Succession(listed.entry(), lost.tenant().entry())))
                .toList();
    }

    @Override
    public boolean holds(int tenant) {
        return copy.heldNames().contains(tenant);
    }

    @Override
    public void release(Succession succession) {
        copy.heldNames().release(succession.successor().id());
    }

    @Override
    public CompletableFuture<Void> recall(
            Succession succession, int home, int homeMoves, List<Integer> slices, long deadline) {
        if (copy.catalog().group(home) == null) {
            return ServiceException.failed(Failure.UNAVAILABLE, "shard " + home + " is not listed again yet");
        }
        return copy.heldNames().successions().stream()
                .filter(lost ->
                        HeldNames.successorOf(lost) == succession.successor().id())
                .findFirst()
                .map(lost -> link.commit(
                        deadline,
                        new Change.TenantRecalled(
                                lost.tenant().foundAt(home, homeMoves, slices),
                                succession.predecessor().id())))
                .orElse(CompletableFuture.completedFuture(null));
    }

    @Override
    public CompletableFuture<Void> giveUp(Succession succession, long deadline) {
        release(succession); // The predecessor need not wait for the control group.
        TenantEntry successor = succession.successor();
        return link.commit(deadline, new Change.TenantGivenUp(successor.id(), successor.seed()));
    }
}
