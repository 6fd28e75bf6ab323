package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.Routes;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.lookup.LookupHasher;
import io.idgraph.graph.lookup.LookupKey;
import io.idgraph.graph.table.Keys;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client shares no code with the server, and a slot on which they differ would cost a hop in silence. */
class SlotAgreementTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "login:Ada",
                "Email: Ada@Example.COM",
                "email:ZOË@example.com",
                "login:Zoë",
                "device:6BA7B810-9DAD-11D1-80B4-00C04FD430C8",
                "phone:+442079460958",
                "crm_id:a:b",
                "email_sha256:BA7816BF8F01CFEA414140DE5DAE2223B00361A396177A9CB410FF61F20015AD",
                "phone_sha256:ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"
            })
    void theClientPlacesAnIdentifierAsTheServerDoes(String text) {
        LookupKey key = new LookupHasher(new Keys(1)).keyOf(new Normaliser(null).parse(text));

        assertThat(key.key() >>> (Keys.BITS - LookupHasher.SLOT_BITS)).isEqualTo(Routes.slotOf(text));
    }
}
