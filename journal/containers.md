# Containers and the Helm chart

Until 0.5.0 the only thing shipped for operators was a systemd unit. Kubernetes differs from a set of machines in three
ways that matter here. All pods run one command, at the first start and at every later one. A controller, not a person,
decides when the next node may stop. And addresses change all the time.

No container runtime or Kubernetes was at hand. The image was never built, and the chart never installed. What is said
below of Kubernetes is therefore not observed, and the rejected options were reasoned about, not built.

## Who runs `init`

A founder's directory is formatted once. An empty volume looks the same on the first day as after a lost disk.

| Option | Why not |
|---|---|
| Format if the volume is empty and the ordinal is under 3 | Every lost disk of a founder is formatted again |
| The same, if no peer answers | Peers may be down or cut off, and that is when disks get lost |
| Put "this is an install" in the pods' template | It stays there until somebody upgrades the release, perhaps months later |
| The same with a deadline | It rests on clocks, and a disk can be lost before the deadline |
| Install hooks that create the claims and format them | By default Helm deletes a hook's old resource before it makes it again, and that would be the data. Jobs also choose the volumes' hosts without the pods' anti-affinity |
| `kubectl exec` into each founder | The other two, being empty, would join the first before their turn. Making them wait for a ready peer blocks recoveries in which an empty node is what the others wait for |
| **Two steps: pods format and do not run, then run and never format** | Chosen. It costs one more command |

With `founding=true` a ConfigMap names the three founders. Their init containers format, and the entry script then
waits until the name is gone. So a cluster cannot begin to serve with the permission left on. The chart refuses
`founding=true` in an upgrade.

The first idea had the switch in the pods' template. Turning it off would start a rollout, which waits for its first pod
to be ready, and a node alone never is. A mounted ConfigMap changes under all three pods at once.

A `helm rollback` to the first revision turns the permission on again. Pods with data ignore it. One that loses its
volume then formats it and waits. When it is let go, it has drawn a new mark for the cluster's ID, and the others refuse
it as `other_cluster` until it is emptied again. The test covers this.

A new cluster on the same hosts finds the old nodes' notes under the same paths, and would take its fresh disks for
replaced ones. So a founder's first start deletes its notes.

## When the next pod may stop

The plan was that ready should mean caught up. But `/readyz` gives up on lagging replicas after 10 seconds, on purpose,
since such a node serves well by forwarding. A rollout would then stop a second node while the first still copies. In
`NodeHealthTest` an empty node that is sent no data is ready within 30 seconds.

A strict readiness probe was rejected: under overload all followers lag at once, and the service would have no pods.
`minReadySeconds` is a guess at the time, and older versions of Kubernetes ignore it for parallel pods. So the strict
check, `/readyz?caught_up=true`, is the startup probe. It adds what `status` means by `up`. A pod is not ready until it
has passed once, which holds rollouts and the disruption budget. A shard with no leader does not hold a replica that it
has, or one stalled shard would keep every restarted pod out of the service.

## Names and addresses

Nodes advertise names, and already resolved them at each dial. The handshake checks the node's ID, so an address that
has passed to another pod does no harm. But the JVM keeps an answer for 30 seconds, and a failure for 10. A node now
keeps each for one second.

## Smaller choices

- **The note.** A directory that the kubelet creates under `/run` belongs to root, and would need a root container to
  hand it over. The host's `/dev/shm` is a tmpfs that any user can write, so the chart mounts that, and each pod makes
  its own directory. A pod that comes back to an earlier host finds a note that its log has passed, which proves nothing.
- **Memory.** `--memory` is the limit less a sixteenth, and at least 512 MiB less, for socket buffers, dirty pages and
  commands run in the pod. The margin is a guess. The heap follows from `--memory` as everywhere.
- **Loops.** The chart states the cores with `ActiveProcessorCount`, so that the node's own rule stays the only one.
- **Zones.** Kubernetes 1.35 copies the host's zone to a label of the pod. Reading it from the API would need a
  cluster-wide role.
- **Secrets.** The chart makes none. Its random values would change whenever it is rendered without a cluster, and
  `ca.key` should not be in the cluster at all.
- **The AOT caches** suit one build of the JDK, so the image trains its own.

## The test

`testing/node-tests/src/chart` renders the archive's chart and plays the kubelet. It expands each container's arguments
and environment, maps mounts to directories, and calls the chart's probes. Each new pod gets a new loopback address, and
DNS is a hosts file. A node that listens on loopback uses no TLS, so nodes listen on every interface, as in a pod, and
the pod's address forwards to ports of their own.

It does not cover the Dockerfile's `RUN` line, the user and the read-only root, cgroup limits, scheduling, the disruption
budget or the PodMonitor. Neither Debian nor the conda-forge mirror had hadolint, and the mirror had no kubeconform. So
the Dockerfile is not linted, and the manifests are not checked against the API's schema.

It passed all of 13 runs on 16 cores that other builds shared, at load averages of up to 97. A run took 2 to 5 minutes.
