package io.idgraph.experiments.rocksdb;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.rules.Rules;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * RocksDB, set up for point reads of random keys. Its own log is off, since the replicated log would make it durable.
 * Direct reads bypass the system's page cache, so that the block cache is all the memory it gets.
 */
final class RocksEngine implements Engine {
    private final Path directory;
    private final Options options;
    private final RocksDB db;
    private final Home home;
    private final RocksSlice slice;

    RocksEngine(Keys keys, Path directory, long cacheMebibytes, boolean direct) throws Exception {
        RocksDB.loadLibrary();
        this.directory = Files.createDirectories(directory);
        options = new Options()
                .setCreateIfMissing(true)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setUseDirectReads(direct)
                .setUseDirectIoForFlushAndCompaction(direct)
                .setMemtablePrefixBloomSizeRatio(0.05)
                .setMemtableWholeKeyFiltering(true)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockCache(new LRUCache(cacheMebibytes << 20))
                        .setFilterPolicy(new BloomFilter(10))
                        .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash));
        RocksDB.destroyDB(directory.toString(), options);
        db = RocksDB.open(options, directory.toString());
        Memory memory = new Memory();
        home = new Home(keys, memory);
        slice = new RocksSlice(keys, memory, db);
    }

    @Override
    public Home home() {
        return home;
    }

    @Override
    public void apply(List<EventBatch> batches) throws RocksDBException {
        batches.forEach(batch -> Rules.decide(home, slice, batch, 0, null, Long.MAX_VALUE));
        slice.flush();
    }

    @Override
    public void settle() throws Exception {
        while (db.getLongProperty("rocksdb.num-running-compactions") + db.getLongProperty("rocksdb.num-running-flushes")
                > 0) {
            Thread.sleep(100);
        }
    }

    @Override
    public void report(long events) throws RocksDBException {
        double identifiers = home.counts().identifiers();
        System.out.printf(
                "  bytes an identifier: %.1f in files, %.1f in the block cache, %.1f in memtables and filters%n",
                db.getLongProperty("rocksdb.live-sst-files-size") / identifiers,
                db.getLongProperty("rocksdb.block-cache-usage") / identifiers,
                (db.getLongProperty("rocksdb.size-all-mem-tables")
                                + db.getLongProperty("rocksdb.estimate-table-readers-mem"))
                        / identifiers);
    }

    @Override
    public void close() {
        db.close();
        try {
            RocksDB.destroyDB(directory.toString(), options);
        } catch (RocksDBException e) {
            throw new IllegalStateException(e);
        }
    }
}
