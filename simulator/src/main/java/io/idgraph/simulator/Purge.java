package io.idgraph.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.simulated.Drive;
import io.idgraph.simulator.run.SimulatedNode;
import io.idgraph.simulator.traffic.Tenant;
import io.idgraph.simulator.traffic.TenantPlan;
import io.idgraph.testkit.history.LogEntry;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Op;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** Has a tenant's secret erased and purged, and searches the disks for it. It comes last, since it drops the log. */
final class Purge {
    private final Recovery recovery;
    private final Tenant tenant;
    private final TenantPlan plan;
    private long erasure;
    private long beganAt;
    private boolean wasFound;

    Purge(Recovery recovery, Tenant tenant) {
        this.recovery = recovery;
        this.tenant = tenant;
        this.plan = tenant.plan();
    }

    void begin() {
        var erase = List.of(Event.of(Op.ERASE, "last", plan.secret()));
        recovery.answered("an erasure", () -> tenant.write(recovery.anyNode(), erase));
        recovery.readToEnd(tenant, tenant.history());
        recovery.readAllChanges(tenant);
        erasure = tenant.history().log().reversed().stream()
                .filter(logged -> logged.entry() instanceof Event event && "last".equals(event.id()))
                .findFirst()
                .orElseThrow()
                .position();
        beganAt = recovery.world().millis();
        wasFound = !filesWithSecret(_ -> true).isEmpty();
        recovery.answered("a purge", () -> tenant.purgeAtOnce(recovery.anyNode()));
    }

    void demandEnd() {
        recovery.eventually(() -> {
            recovery.answered("the tenant", () -> tenant.describe(recovery.anyNode()));
            TenantInfo info = Objects.requireNonNull(tenant.lastInfo());
            return info.purgedTo() >= erasure ? null : "the erasure at " + erasure + " is not purged: " + info;
        });
        // The purge does not wait for a disk that is put back, nor for a replica that has been removed.
        List<String> files = filesWithSecret(node -> !recovery.cluster().gotLeftoversSince(node, beganAt));
        recovery.answered("an export", () -> tenant.export(recovery.anyNode()));
        recovery.readToEnd(tenant, tenant.history());
        // A write that was given up on long ago may have brought the secret again.
        if (tenant.history().log().stream().noneMatch(this::isLateWrite)) {
            recovery.observer().count(wasFound ? "purges checked" : "purges with nothing to find", 1);
            if (!files.isEmpty()) {
                throw new AssertionError("a promise was broken: " + plan.secret() + " is still in " + files);
            }
            recovery.eventually(() -> filesWithSecret(_ -> true).isEmpty()
                    ? null
                    : plan.secret() + " is still in the leftovers " + filesWithSecret(_ -> true));
        }
    }

    private boolean isLateWrite(LogEntry logged) {
        return logged.position() > erasure && logged.entry() instanceof Event event && !event.isAutomatic();
    }

    private List<String> filesWithSecret(Predicate<SimulatedNode> searched) {
        return recovery.cluster().members().stream()
                .filter(searched)
                .filter(node -> node.tenantsHeld().anyMatch(tenant::hasId))
                .flatMap(node -> node.machine().drive().fileNames().stream()
                        .filter(file -> hasSecret(node.machine().drive(), file))
                        .map(file -> node.name() + "/" + file))
                .toList();
    }

    private boolean hasSecret(Drive drive, String file) {
        return new String(drive.contentOf(file), ISO_8859_1)
                .contains(plan.secret().substring(plan.secret().indexOf(':') + 1));
    }
}
