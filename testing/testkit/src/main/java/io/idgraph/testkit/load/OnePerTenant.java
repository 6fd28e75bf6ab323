package io.idgraph.testkit.load;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;

/** Gives out the earliest batch whose tenant has none in flight, so each tenant's events keep their order. */
public final class OnePerTenant implements BatchOrder {
    private final Queue<Long> ready = new PriorityQueue<>();
    private final Map<Long, Long> successors = new HashMap<>();

    public OnePerTenant(List<String> tenantOfEachBatch) {
        var latest = new HashMap<String, Long>();
        for (long number = 0; number < tenantOfEachBatch.size(); number++) {
            Long previous = latest.put(tenantOfEachBatch.get((int) number), number);
            if (previous == null) {
                ready.add(number);
            } else {
                successors.put(previous, number);
            }
        }
    }

    @Override
    public synchronized long take() {
        return ready.isEmpty() ? NONE : ready.remove();
    }

    @Override
    public synchronized void acknowledged(long number) {
        Long successor = successors.remove(number);
        if (successor != null) {
            ready.add(successor);
        }
    }
}
