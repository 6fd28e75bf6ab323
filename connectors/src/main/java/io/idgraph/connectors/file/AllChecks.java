package io.idgraph.connectors.file;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The checks of one tenant's rows, which are the same for every format. */
public final class AllChecks implements FileCheck {
    private final List<FileCheck> checks = new ArrayList<>();
    private final BooleanSupplier confirmsEmails;
    private final Runnable ifPartial;

    /** @param known null if the file's IDs are not to be compared with the tenant's */
    public AllChecks(
            String tenant,
            Fields fields,
            Sightings sightings,
            @Nullable Known known,
            BooleanSupplier confirmsEmails,
            Predicate<String> joinsPeople,
            boolean areIdsWhole,
            Runnable ifPartial) {
        this.confirmsEmails = confirmsEmails;
        this.ifPartial = ifPartial;
        checks.addAll(List.of(
                new SharedValues(fields, sightings, joinsPeople),
                new StaffLogins(fields),
                new Brands(tenant, fields, sightings),
                new PersonalNames(fields, sightings)));
        if (known != null) {
            checks.add(new LoginSample(fields, known));
        }
        if (!areIdsWhole) {
            checks.add(new ZeroedIds(fields));
        }
    }

    @Override
    public void look(Row row, Person person) {
        Row judged = row instanceof Row.Json json && !json.claimsContacts() && !confirmsEmails.getAsBoolean()
                ? json.takenAsConfirmed()
                : row;
        for (FileCheck check : checks) {
            check.look(judged, person);
        }
    }

    @Override
    public List<String> objections() {
        if (checks.stream().anyMatch(FileCheck::isPartial)) {
            ifPartial.run();
        }
        return checks.stream().flatMap(check -> check.objections().stream()).toList();
    }
}
