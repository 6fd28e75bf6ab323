{{- $domain := include "idgraph.podDomain" . }}
{{- $limitMiB := mul .Values.memoryGiB 1024 }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "idgraph.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-nodes
  replicas: {{ .Values.replicas }}
  # A node alone is never ready.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "idgraph.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "idgraph.labels" . | nindent 8 }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      # A node takes up to 35 seconds after the delay.
      terminationGracePeriodSeconds: {{ add .Values.stopDelaySeconds 55 }}
      automountServiceAccountToken: false
      enableServiceLinks: false
      {{- with .Values.serviceAccountName }}
      serviceAccountName: {{ . }}
      {{- end }}
      {{- with .Values.priorityClassName }}
      priorityClassName: {{ . }}
      {{- end }}
      imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        # On a file system without birth times, a chown at each start would make the directory look like a copy.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      {{- if .Values.onePodPerHost }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "idgraph.labels" . | nindent 18 }}
      {{- end }}
      topologySpreadConstraints:
        - topologyKey: {{ .Values.zoneLabel }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "idgraph.labels" . | nindent 14 }}
      initContainers:
        - name: prepare
          {{- include "idgraph.container" . | nindent 10 }}
          args: [prepare]
          env: {{- include "idgraph.env" . | nindent 12 }}
      containers:
        - name: node
          {{- include "idgraph.container" . | nindent 10 }}
          args:
            - node
            - --id=$(POD_NAME)
            - --zone=$(POD_ZONE)
            - --host=0.0.0.0
            - --port={{ .Values.ports.https }}
            - --peer-port={{ .Values.ports.peer }}
            - --advertise=$(POD_NAME).{{ $domain }}:{{ .Values.ports.peer }}
            - --advertise-url=$(IDGRAPH_URL)
            {{- range include "idgraph.founders" . | splitList " " }}
            - --seeds={{ . }}={{ . }}.{{ $domain }}:{{ $.Values.ports.peer }}
            {{- end }}
            # The limit also counts the kernel's buffers, and commands that are run in the pod.
            - --memory={{ sub $limitMiB (max 512 (div $limitMiB 16)) }}m
            - --stop-delay={{ .Values.stopDelaySeconds }}
            {{- range .Values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            {{- include "idgraph.env" . | nindent 12 }}
            - name: POD_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['{{ .Values.zoneLabel }}']"}}
            - {name: IDGRAPH_CREDENTIALS, value: /etc/idgraph/credentials}
            - {name: IDGRAPH_NOTE_DIR, value: "/run/idgraph/$(POD_NAME).{{ $domain }}"}
            - {name: IDGRAPH_URL, value: "https://$(POD_NAME).{{ $domain }}:{{ .Values.ports.https }}"}
            - {name: IDGRAPH_CA_FILE, value: /etc/idgraph/credentials/ca.crt}
            - name: IDGRAPH_JAVA_OPTIONS
              value: {{ printf "-XX:ActiveProcessorCount=%d %s" (int .Values.cores) .Values.javaOptions | trim | quote }}
            {{- range .Values.extraEnv }}
            - {{ toJson . }}
            {{- end }}
          ports:
            - {name: https, containerPort: {{ .Values.ports.https }}}
            - {name: peer, containerPort: {{ .Values.ports.peer }}}
          # Holds rollouts and evictions until the node has caught up. A kill would only begin that again, so it allows
          # a week. There is no liveness probe, since a node exits when it cannot go on.
          startupProbe:
            httpGet: {scheme: HTTPS, port: https, path: "/readyz?caught_up=true"}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 302400
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /readyz}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
      volumes:
        - name: credentials
          secret: {secretName: {{ include "idgraph.credentialsSecret" . }}, defaultMode: 288} # r--r-----
        - name: founding
          configMap: {name: {{ .Release.Name }}-founding}
        - name: notes
          {{- if .Values.noteHostPath }}
          hostPath: {path: {{ .Values.noteHostPath | quote }}, type: Directory}
          {{- else }}
          emptyDir: {medium: Memory}
          {{- end }}
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.storage.size }}}
