# Required at install. With true, the first three pods format their empty volumes as a new cluster's, and wait until an
# upgrade sets false. With false nothing is ever formatted, and a pod with an empty volume copies from its peers.
founding: null

image:
  # Required: where you pushed the image that deploy/Dockerfile builds.
  repository: ""
  # Default: the chart's appVersion.
  tag: ""
  pullSecrets: []

# The Secret with the files of `idgraph credentials`, without ca.key. Default: RELEASE-credentials.
credentialsSecret: ""

# Before lowering it, decommission the last pods' nodes. Delete their volume claims afterwards.
replicas: 3

# Each pod's request and limit. The node's loops and heap follow from them, and it never runs fewer loops than it has had.
cores: 8
memoryGiB: 32

# Kubernetes lets neither change after the install. Allow twice the memory.
storage:
  size: 64Gi
  className: ""

# A directory on each host's tmpfs that user 10001 can write. With it, a pod that is replaced on its host counts as a
# restart and not as a reboot. Set "" where hostPath volumes are forbidden, as under the baseline Pod Security Standard.
noteHostPath: /dev/shm

# The pod's label that names its zone. Kubernetes copies this one from the host since version 1.35.
zoneLabel: topology.kubernetes.io/zone

# Two replicas on one host fail together, so turn this off only for a trial.
onePodPerHost: true

ports:
  https: 7400
  peer: 8400

# How long a stopping pod serves on, while the service's routes drop it.
stopDelaySeconds: 5

service:
  type: ClusterIP
  annotations: {}

# For the Prometheus operator. Name a Secret whose entry `key` is a metrics key to get a PodMonitor.
metricsKeySecret: ""

# Further options of `idgraph node`, such as --rebuild-after=300, and of its JVM.
extraArgs: []
javaOptions: ""
# Such as the archive's S3 credentials.
extraEnv: []

serviceAccountName: ""
priorityClassName: ""
podAnnotations: {}
nodeSelector: {}
tolerations: []
