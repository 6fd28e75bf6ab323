{{- define "idgraph.labels" -}}
app.kubernetes.io/name: idgraph
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* A pod's name in DNS is its own name and this. */}}
{{- define "idgraph.podDomain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "idgraph.founders" -}}
{{ .Release.Name }}-0 {{ .Release.Name }}-1 {{ .Release.Name }}-2
{{- end }}

{{- define "idgraph.credentialsSecret" -}}
{{ .Values.credentialsSecret | default (printf "%s-credentials" .Release.Name) }}
{{- end }}

{{/* What both of a pod's containers have. */}}
{{- define "idgraph.container" -}}
image: {{ required "set image.repository to where you pushed the image" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
resources:
  {{- range list "requests" "limits" }}
  {{ . }}: {cpu: {{ $.Values.cores }}, memory: {{ $.Values.memoryGiB }}Gi}
  {{- end }}
volumeMounts:
  - {name: data, mountPath: /var/lib/idgraph}
  - {name: notes, mountPath: /run/idgraph}
  - {name: tmp, mountPath: /tmp}
  {{- /* Kubernetes updates these files in a running pod, unless they are mounted with a subPath. */}}
  - {name: credentials, mountPath: /etc/idgraph/credentials, readOnly: true}
  - {name: founding, mountPath: /etc/idgraph/founding, readOnly: true}
{{- end }}

{{- define "idgraph.env" -}}
- name: POD_NAME
  valueFrom: {fieldRef: {fieldPath: metadata.name}}
- {name: IDGRAPH_VOLUME, value: /var/lib/idgraph}
- {name: IDGRAPH_FOUNDING_FILE, value: /etc/idgraph/founding/$(POD_NAME)}
{{- end }}
