apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "idgraph.labels" . | nindent 4 }}
spec:
  # Any two pods may hold two of a shard's three replicas.
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "idgraph.labels" . | nindent 6 }}
