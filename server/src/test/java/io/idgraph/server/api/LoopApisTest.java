package io.idgraph.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.LocalOutcome;
import io.idgraph.cluster.api.LocalReader;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.query.LookupBatch;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.server.http.HttpLimits;
import io.idgraph.server.http.HttpListener;
import io.idgraph.server.http.RawClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The connection belongs to loop 0, and loop 1 leads the tenant's home. Each answers as of its own index. */
class LoopApisTest {
    private List<StandInNode> loops;
    private HttpListener listener;
    private RawClient client;
    private volatile int homeLoop = 1;

    @BeforeEach
    void connectAndLearnTheHomesLoop() throws IOException {
        loops = List.of(loop(0), loop(1));
        listener = new HttpListener(loops.stream().map(node -> node.loop).toList(), HttpLimits.forMemory(0));
        var apis = new LoopApis(loops.stream().map(node -> node.api).toList());
        var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        client = new RawClient(new Socket(), listener.bind(anyPort, () -> null, apis));
        assertAnsweredBy(0, "&at_least=0");
        assertAnsweredBy(0, "");
    }

    @AfterEach
    void stop() throws IOException {
        client.close();
        listener.close();
        loops.forEach(StandInNode::close);
    }

    @Test
    void onlyDefaultLookupsLeaveTheirConnectionsLoop() throws IOException {
        assertAnsweredBy(1, "");
        assertAnsweredBy(0, "&at_least=0");
        assertAnsweredBy(1, "&at_least=");
    }

    @Test
    void theyFollowANewLeader() throws IOException {
        homeLoop = 2;

        assertAnsweredBy(1, "");
        assertAnsweredBy(0, "");
    }

    @Test
    void afterAFailureTheConnectionsLoopIsAskedAgain() throws IOException {
        loops.get(1).answer("resolve", _ -> ServiceException.failed(Failure.UNAVAILABLE, "no leader"));

        assertThat(lookUp("").read().status()).isEqualTo(503);
        assertAnsweredBy(0, "");
    }

    @Test
    void aMalformedQueryIsStillRefused() throws IOException {
        assertThat(lookUp("&at_least=1&at_least=2").read().status()).isEqualTo(400);
        assertThat(lookUp("%z").read().status()).isEqualTo(400);
    }

    private void assertAnsweredBy(int loop, String moreQuery) throws IOException {
        assertThat(lookUp(moreQuery).read().body()).contains("\"as_of\":" + loop + "}");
    }

    private RawClient lookUp(String moreQuery) throws IOException {
        return client.send(
                StandInNode.request("GET", "/v1/tenants/t/resolve?identifier=login:a" + moreQuery, "key", ""));
    }

    private StandInNode loop(int index) throws IOException {
        var node = new StandInNode();
        node.returns.put("resolve", completedFuture(new Resolution(index, List.of())));
        node.returns.put("localReader", new LocalReader() {
            @Override
            public LocalOutcome lookUp(LookupBatch batch, long atLeast) {
                return LocalOutcome.BEHIND;
            }

            @Override
            public int homeLoop() {
                return homeLoop;
            }
        });
        return node;
    }
}
