{{- if lt (int .Values.nodes) 3 }}{{ fail "a cluster needs at least 3 nodes" }}{{ end -}}
{{- include "clippool.checkUpgrade" (dict "running" (lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name) "values" .Values) -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "clippool.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-nodes
  replicas: {{ .Values.nodes }}
  ordinals:
    start: 1
  # No node becomes ready alone. Updates still replace one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {{- include "clippool.selector" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "clippool.labels" . | nindent 8 }}
      annotations: {{- toYaml .Values.podAnnotations | nindent 8 }}
    spec:
      {{- with .Values.serviceAccountName }}
      serviceAccountName: {{ . }}
      {{- end }}
      {{- with .Values.priorityClassName }}
      priorityClassName: {{ . }}
      {{- end }}
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      imagePullSecrets: {{- toYaml .Values.image.pullSecrets | nindent 8 }}
      nodeSelector: {{- toYaml .Values.nodeSelector | nindent 8 }}
      tolerations: {{- toYaml .Values.tolerations | nindent 8 }}
      {{- if .Values.zones.count }}
      topologySpreadConstraints:
        - topologyKey: {{ .Values.zones.label }}
          maxSkew: 1
          minDomains: {{ .Values.zones.count }}
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "clippool.selector" . | nindent 14 }}
      {{- end }}
      {{- if .Values.separateMachines }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "clippool.selector" . | nindent 18 }}
      {{- end }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile:
          type: RuntimeDefault
      containers:
        - name: node
          image: "{{ required "set image.repository to where you pushed the image" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
          imagePullPolicy: {{ .Values.image.pullPolicy }}
          workingDir: /var/lib/clippool
          # The volume is the cluster's folder. Its links to the secrets follow their updates.
          command:
            - sh
            - -ec
            - |
              ln -sf /run/clippool/config/cluster.json /run/clippool/config/secrets.json /run/clippool/tls .
              name="n${POD_NAME##*-}"
              {{- if .Values.tls.shared }}
              mkdir -p /run/clippool/tmp/tls
              ln -sfn /run/clippool/tmp/tls tls
              ln -sf /run/clippool/tls/ca.crt tls/ca.pem
              ln -sf /run/clippool/tls/tls.crt "tls/node-$name.pem"
              ln -sf /run/clippool/tls/tls.key "tls/node-$name.key"
              {{- end }}
              exec clippool node . --name "$name"
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef:
                  fieldPath: metadata.name
            - name: TMPDIR
              value: /run/clippool/tmp
            {{- with .Values.env }}
            {{- toYaml . | nindent 12 }}
            {{- end }}
          {{- with .Values.backup.credentialsSecret }}
          envFrom:
            - secretRef:
                name: {{ . }}
          {{- end }}
          ports:
            - name: clients
              containerPort: 7400
          # A pod is not ready until it has caught up, so an update or an eviction waits for that.
          # A restart would not speed it up, so it is given a week.
          startupProbe:
            httpGet: {path: /healthz, port: clients, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 302400
          readinessProbe:
            httpGet: {path: /readyz, port: clients, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 2
          livenessProbe:
            httpGet: {path: /livez, port: clients, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 12
          resources: {{- toYaml .Values.resources | nindent 12 }}
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities:
              drop: [ALL]
          # Nothing is mounted at /dev/shm. The pod's own outlasts its container, and holds the node's witness.
          volumeMounts:
            - {name: data, mountPath: /var/lib/clippool}
            - {name: config, mountPath: /run/clippool/config, readOnly: true}
            - {name: tls, mountPath: /run/clippool/tls, readOnly: true}
            - {name: tmp, mountPath: /run/clippool/tmp}
            {{- if .Values.backup.claim }}
            - {name: backups, mountPath: /var/lib/clippool-backups}
            {{- end }}
      volumes:
        - name: config
          secret:
            secretName: {{ .Values.configSecret | default (print .Release.Name "-config") }}
            defaultMode: 288 # 0440
        - name: tls
          secret:
            secretName: {{ .Values.tls.secret | default (print .Release.Name "-tls") }}
            defaultMode: 288
        - name: tmp
          emptyDir:
            medium: Memory
        {{- with .Values.backup.claim }}
        - name: backups
          persistentVolumeClaim:
            claimName: {{ . }}
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests:
            storage: {{ .Values.storage.size }}
