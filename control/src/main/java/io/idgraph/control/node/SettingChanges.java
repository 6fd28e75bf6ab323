package io.idgraph.control.node;

import io.idgraph.control.catalog.Change;
import io.idgraph.rpc.CallOrder;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.TimeLimit;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Commits a client's change of a setting, unless one that was sent later has come first. */
record SettingChanges(CatalogCopy copy, ControlLink link, LongSupplier clusterMillis) {
    /** The caller sees from the catalog whether it has taken effect. */
    CompletableFuture<Void> commit(int subject, Change change, TimeLimit call, long deadline) {
        long age = call.ageMillis();
        long sentAt = clusterMillis.getAsLong() - age;
        long last = copy.catalog().settingDates().of(subject);
        boolean isOvertaken = CallOrder.isOvertaken(sentAt, last);
        if (isOvertaken && !CallOrder.isFresh(age, call)) {
            return overtaken();
        }
        return link.commit(deadline, new Change.Dated(subject, isOvertaken ? last : sentAt, change));
    }

    static <T> CompletableFuture<T> overtaken() {
        return ServiceException.failed(Failure.UNAVAILABLE, "another change of this setting has overtaken this one");
    }
}
