package io.idgraph.simulator;

import io.idgraph.testkit.history.History;
import io.idgraph.testkit.history.LogEntry;
import io.idgraph.testkit.history.StandIns;
import io.idgraph.testkit.model.Expiry;
import io.idgraph.testkit.model.Model;
import io.idgraph.testkit.model.Policy;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Holds a tenant's sweeps against the clocks, of which the checker knows nothing. */
record Expiries(History history) {
    /** The first sweep that took a time later than this for the present, if any did. */
    @Nullable
    LogEntry aheadOf(long presentMillis) {
        Policy policy = Policy.DEFAULT;
        for (LogEntry logged : history.log()) {
            if (logged.entry() instanceof Policy changed) {
                policy = changed;
            } else if (logged.entry() instanceof Expiry expiry
                    && expiry.ts() > horizon(policy, expiry.type(), presentMillis)) {
                return logged;
            }
        }
        return null;
    }

    /** The identifiers of a type that were due by this time, and that the log so far has not removed. */
    List<String> overdue(String type, long presentMillis) {
        var model = new Model();
        new StandIns(history).restoredLog().forEach(logged -> model.apply(logged.position(), logged.entry()));
        long horizon = horizon(model.policy(), type, presentMillis);
        return model.profiles().stream()
                .flatMap(profile -> profile.members().stream())
                .filter(member -> member.startsWith(type) && model.seen(member).orElseThrow() < horizon)
                .sorted()
                .toList();
    }

    private static long horizon(Policy policy, String type, long presentMillis) {
        Integer days = policy.expireAfterDays().get(type);
        return days == null ? Long.MIN_VALUE : presentMillis - TimeUnit.DAYS.toMillis(days);
    }
}
