package io.idgraph.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class WriteBufferTest {
    @Test
    void aFlushHearsOfAFailureThoughAnotherThreadResumesFirst() {
        WriteBuffer buffer = new WriteBuffer(1000, false);
        List<TenantBacklog> backlogs = new ArrayList<>();
        var unused = buffer.add("shop", new byte[1], backlogs::add);
        var flush = new FutureTask<>(buffer::flush, true);
        Thread flusher = new Thread(flush);
        flusher.start();
        while (flusher.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
        }

        synchronized (buffer) {
            buffer.fail(backlogs.get(0), IdgraphException.ofPart("unavailable", "down"));
            buffer.resume("shop");
        }

        assertThatThrownBy(flush::get).hasCauseInstanceOf(IdgraphException.class);
        buffer.flush();
    }
}
