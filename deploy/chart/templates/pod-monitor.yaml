{{- if .Values.metricsKeySecret }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "idgraph.labels" . | nindent 4 }}
spec:
  # The rules in alerts.yml expect the job "idgraph".
  jobLabel: app.kubernetes.io/name
  selector:
    matchLabels: {{- include "idgraph.labels" . | nindent 6 }}
  podMetricsEndpoints:
    - port: https
      scheme: https
      authorization:
        credentials: {name: {{ .Values.metricsKeySecret }}, key: key}
      tlsConfig:
        serverName: {{ .Release.Name }}.{{ .Release.Namespace }}.svc
        ca:
          secret: {name: {{ include "idgraph.credentialsSecret" . }}, key: ca.crt}
{{- end }}
