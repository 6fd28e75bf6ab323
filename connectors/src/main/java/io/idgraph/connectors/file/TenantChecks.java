package io.idgraph.connectors.file;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Gatherers;

/**
 * Checks each tenant's rows apart, since login 7 is another person in each. The tenants whose checks do not fit in
 * memory wait for another pass.
 */
public final class TenantChecks implements FileCheck {
    /** No check remembers more. */
    private static final int ROWS_KEPT_PER_TENANT = 200_000;

    /** A verdict may wait for hundreds of lookups. */
    private static final int VERDICTS_AT_ONCE = 16;

    private static final class OfTenant {
        final List<FileCheck> checks;
        int rowsKept;

        OfTenant(List<FileCheck> checks) {
            this.checks = checks;
        }
    }

    private final Function<String, List<FileCheck>> checksFor;
    private final long rowsKeptMax;
    private final Map<String, OfTenant> open = new LinkedHashMap<>();
    private final Set<String> waiting = new HashSet<>();
    private final Set<String> done;
    private long rowsKept;

    private TenantChecks(Function<String, List<FileCheck>> checksFor, long rowsKeptMax, Set<String> done) {
        this.checksFor = checksFor;
        this.rowsKeptMax = rowsKeptMax;
        this.done = done;
    }

    /** Gives every tenant's objections, and remembers about {@code rowsKeptMax} rows at a time. */
    public static List<String> run(Function<String, List<FileCheck>> checksFor, Table rows, long rowsKeptMax)
            throws IOException {
        List<String> objections = new ArrayList<>();
        Set<String> done = new HashSet<>();
        TenantChecks pass;
        do {
            pass = new TenantChecks(checksFor, rowsKeptMax, done);
            rows.rewind();
            objections.addAll(FileCheck.run(List.of(pass), rows));
            done.addAll(pass.open.keySet());
        } while (!pass.waiting.isEmpty());
        return objections;
    }

    @Override
    public void look(Row row, Person person) {
        String name = row.tenant();
        if (row instanceof Row.Unusable || done.contains(name) || waiting.contains(name)) {
            return;
        }
        OfTenant tenant = open.computeIfAbsent(name, _ -> new OfTenant(checksFor.apply(name)));
        tenant.checks.forEach(check -> check.look(row, person));
        if (tenant.rowsKept < ROWS_KEPT_PER_TENANT) {
            tenant.rowsKept++;
            if (++rowsKept > rowsKeptMax && open.size() > 1) {
                rowsKept -= tenant.rowsKept;
                open.remove(name);
                waiting.add(name);
            }
        }
    }

    @Override
    public List<String> objections() {
        return open.entrySet().stream()
                .gather(Gatherers.mapConcurrent(
                        VERDICTS_AT_ONCE, entry -> objectionsOf(entry.getKey(), entry.getValue())))
                .flatMap(List::stream)
                .toList();
    }

    private static List<String> objectionsOf(String name, OfTenant tenant) {
        return tenant.checks.stream()
                .flatMap(check -> check.objections().stream())
                .map(objection -> name + ": " + objection)
                .toList();
    }
}
