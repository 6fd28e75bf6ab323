package io.idgraph.simulator.traffic;

import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Op;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Somebody who repeats her link in write after write, as most real events do. A tiny world's profiles change too often for
 * any cache of repeats to be used. Now and then her profile changes too, or her mark is put to the test.
 */
final class Visitor {
    private final RandomGenerator random;
    private final Supplier<String> ids;
    private String name = "";
    private long ts;

    Visitor(RandomGenerator random, Supplier<String> ids) {
        this.random = random;
        this.ids = ids;
    }

    List<Event> addTo(List<Event> others) {
        if (name.isEmpty() || random.nextInt(25) == 0) {
            name = ids.get();
            ts = others.stream().mapToLong(Event::ts).reduce(ts, Math::max);
        }
        List<Event> all = new ArrayList<>(others);
        all.add(event(Op.LINK, ++ts, "cookie:tab-"));
        switch (random.nextInt(16)) {
            case 0 -> all.add(all.size() - random.nextInt(2), event(Op.LINK, ts, "device:second-"));
            case 1 -> all.add(event(Op.UNLINK, ts - 10, "cookie:tab-"));
            case 2 -> all.addAll(List.of(event(Op.UNLINK, ts - 10, "cookie:tab-"), event(Op.LINK, ts, "cookie:tab-")));
            default -> {}
        }
        return all;
    }

    private Event event(Op op, long at, String browser) {
        return new Event(op, ids.get(), at, List.of("login:visitor-" + name, browser + name));
    }
}
