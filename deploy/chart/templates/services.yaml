apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "idgraph.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- include "idgraph.labels" . | nindent 4 }}
  ports:
    - {name: https, port: {{ .Values.ports.https }}, targetPort: https}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "idgraph.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # Nodes must find one another before any is ready.
  publishNotReadyAddresses: true
  selector: {{- include "idgraph.labels" . | nindent 4 }}
  ports:
    - {name: https, port: {{ .Values.ports.https }}}
    - {name: peer, port: {{ .Values.ports.peer }}}
