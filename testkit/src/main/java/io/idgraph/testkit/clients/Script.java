package io.idgraph.testkit.clients;

import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Policy;
import java.util.List;
import java.util.Optional;

/** What one tenant's clients send. */
public interface Script {
    /** The tenant is created with it. */
    Policy firstPolicy();

    Part partOf(int client);

    /** One client's share, used by one thread. */
    interface Part {
        /** The next request's events. */
        List<Event> events();

        /** A change of policy to make before the next request, if any. */
        default Optional<Policy> policyChange() {
            return Optional.empty();
        }

        /** An identifier worth looking up. */
        String identifier();
    }
}
