{{- if and .Release.IsInstall (not (kindIs "bool" .Values.founding)) }}
{{- fail "set founding=true for a new cluster, or founding=false for volumes that already hold one" }}
{{- end }}
{{- if and .Release.IsUpgrade .Values.founding }}
{{- fail "only an install can found a cluster: set founding=false" }}
{{- end }}
# Names the pods that may format an empty volume. It is not in the pods' template, since a rollout of that would wait
# for ever for the first founder to be ready alone.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-founding
  labels: {{- include "idgraph.labels" . | nindent 4 }}
{{- if .Values.founding }}
data:
  {{- range include "idgraph.founders" . | splitList " " }}
  {{ . }}: founder
  {{- end }}
{{- end }}
