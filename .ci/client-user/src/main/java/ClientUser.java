import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Request;

/** Compiles only if the client's POM brings Jackson with it. */
final class ClientUser {
    JsonNode held(IdgraphClient client) {
        return client.tenant("shop").call(Request.get("held"));
    }
}
