package io.idgraph.platform;

/** Everything a node's protocol code may know of the outside world, so that one seed can replay a cluster. */
public record Platform(Loop loop, Network network, Disk disk, ObjectStore.Opener stores, GroupCommit beat) {
    public Platform(Loop loop, Network network, Disk disk, ObjectStore.Opener stores) {
        this(loop, network, disk, stores, new GroupCommit(loop, network));
    }
}
