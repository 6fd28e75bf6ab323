package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static java.util.stream.Collectors.toSet;

import io.idgraph.graph.event.Op;
import io.idgraph.graph.profile.ProfileView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/** Ann and Bob share a tablet, and something of Ann's is blocked by mistake and rejoined. */
record Household(List<Step> steps) {
    /** An unblock is one with a rejoin. */
    record Step(Op op, List<String> identifiers) {}

    /** Whether a profile has something personal of both, and whether what is personal of one lies in several. */
    record Fate(boolean merged, boolean split) {}

    private static final Map<String, String> ANN = person("ann", "+14155550123");
    private static final Map<String, String> BOB = person("bob", "+14155550124");
    private static final long NOW = 1_767_268_800_000L;

    /** @param blockedTypes which of Ann's identifiers are blocked, in one event or one after another */
    static Household of(long seed, List<String> blockedTypes) {
        Random random = new Random(new Random(seed).nextLong());
        List<Step> steps = new ArrayList<>();
        visit(2 + random.nextInt(5), random, steps);
        for (Op op : List.of(Op.BLOCK, Op.UNBLOCK)) {
            List<String> blocked =
                    new ArrayList<>(blockedTypes.stream().map(ANN::get).toList());
            Collections.shuffle(blocked, random);
            for (List<String> named : random.nextBoolean()
                    ? List.of(blocked)
                    : blocked.stream().map(List::of).toList()) {
                steps.add(new Step(op, named));
                visit(random.nextInt(4), random, steps);
            }
        }
        return new Household(steps);
    }

    Household withoutBlocks() {
        return new Household(steps.stream().filter(step -> step.op == Op.LINK).toList());
    }

    Fate fate() {
        LocalTenant tenant = new LocalTenant();
        long ts = NOW;
        for (Step step : steps) {
            String[] named = step.identifiers.toArray(String[]::new);
            tenant.apply(event(step.op, step.op == Op.LINK ? null : "e" + ts, ts++, named));
            if (step.op == Op.UNBLOCK) {
                tenant.retryWhatTheLastBlockHeld(named);
            }
            tenant.repair();
        }
        Set<String> ofAnn = profilesOf(ANN, tenant);
        Set<String> ofBob = profilesOf(BOB, tenant);
        tenant.close();
        return new Fate(!Collections.disjoint(ofAnn, ofBob), ofAnn.size() > 1 || ofBob.size() > 1);
    }

    private static Set<String> profilesOf(Map<String, String> person, LocalTenant tenant) {
        return Stream.of("login", "email", "phone")
                .map(type -> tenant.resolve(person.get(type)))
                .filter(Objects::nonNull)
                .map(ProfileView::id)
                .collect(toSet());
    }

    private static void visit(int times, Random random, List<Step> steps) {
        for (int i = 0; i < times; i++) {
            Map<String, String> person = random.nextInt(5) < 3 ? ANN : BOB;
            List<String> named = new ArrayList<>(List.of(person.get(random.nextBoolean() ? "device" : "cookie")));
            while (named.size() == 1) {
                Stream.of("login", "email", "phone")
                        .filter(type -> random.nextInt(type.equals("login") ? 2 : 4) == 0)
                        .forEach(type -> named.add(person.get(type)));
            }
            steps.add(new Step(Op.LINK, named));
        }
    }

    private static Map<String, String> person(String name, String phone) {
        return Map.of(
                "login", "login:" + name,
                "email", "email:" + name + "@example.com",
                "phone", "phone:" + phone,
                "cookie", "cookie:" + name,
                "device", "device:tablet");
    }
}
