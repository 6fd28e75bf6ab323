package io.idgraph.backup.schedule;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.BackupSetting.Former;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.TimeLimit;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Has the control leader mark each former archive once it is back, and forget it once the cluster's folder is deleted. */
final class FormerArchives {
    private static final long REST_MILLIS = 10_000;

    private final BackupContext context;
    private final Set<Former> busy = new HashSet<>();
    private long nextAt = Long.MIN_VALUE;

    FormerArchives(BackupContext context) {
        this.context = context;
    }

    void tick() {
        if (context.loop().millis() < nextAt) {
            return;
        }
        nextAt = context.loop().millis() + REST_MILLIS;
        for (Former one : context.catalog().setting().former()) {
            if (busy.add(one)) {
                Futures.whenDone(Futures.attempt(() -> visit(one)), (_, _) -> busy.remove(one));
            }
        }
    }

    private CompletableFuture<Boolean> visit(Former one) {
        if (one.awaitsMark()) {
            return new Leaving(context, new BackupSetting(one.url(), 0, one.cluster()), BackupSetting.NONE)
                    .markAfterChange()
                    .thenCompose(_ -> replace(one, one.with(false, one.holdsPurges())));
        }
        return context.archives()
                .open(one.url())
                .surelyLacks(one::mayHaveValuesIn)
                .thenCompose(isGone -> isGone ? replace(one, one.with(false, false)) : completedFuture(false));
    }

    private CompletableFuture<Boolean> replace(Former before, Former after) {
        BackupSetting setting = context.catalog().setting();
        List<Former> former = setting.former().stream()
                .map(one -> one.equals(before) ? after : one)
                .toList();
        return context.catalog().replace(setting, setting.withFormer(former), TimeLimit.NONE, context.deadline());
    }
}
