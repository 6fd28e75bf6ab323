package io.idgraph.testkit.clients;

import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Policy;
import java.util.List;

/** What one tenant's clients send. */
public interface Script {
    /** The tenant is created with the first. If there are more, clients switch among them now and then. */
    List<Policy> policies();

    Part partOf(int client);

    /** One client's share, used by one thread. */
    interface Part {
        /** The next request's events. {@code position} is the newest that this client has seen. */
        List<Event> events(long position);

        /** An identifier worth looking up. */
        String identifier();
    }
}
