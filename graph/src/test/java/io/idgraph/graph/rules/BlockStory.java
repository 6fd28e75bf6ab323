package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.answer.HeldPage;
import io.idgraph.graph.event.Op;

/** The cast and the operator's commands of the tests of blocks. */
abstract class BlockStory {
    static final String LOGIN = "login:ida";
    static final String EMAIL = "email:ida@example.com";
    static final String WORK = "email:ida@work.example.com";
    static final String FRIEND = "email:friend@example.com";
    static final String PHONE = "phone:+14155550123";
    static final String CARD = "loyalty:48211";
    static final String TABLET = "device:tablet";

    LocalTenant tenant = new LocalTenant();
    private int events;

    void rejoin(String... identifiers) {
        send(Op.UNBLOCK, identifiers);
        HeldPage page = tenant.read(reads -> reads.held(LocalTenant.identifier(identifiers[0]), null, 1));
        assertThat(page.asOf()).isEqualTo(tenant.home.position());
        tenant.retryWhatTheLastBlockHeld(identifiers);
    }

    void send(Op op, String... identifiers) {
        tenant.apply(event(op, "e" + ++events, events, identifiers));
    }
}
