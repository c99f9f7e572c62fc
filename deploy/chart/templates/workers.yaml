{{- range $name, $given := .Values.workers }}
{{- $pool := mergeOverwrite (deepCopy $.Values.workerDefaults) $given }}
{{- range $key, $_ := $given }}
{{- if not (hasKey $.Values.workerDefaults $key) }}{{ fail (printf "workers.%s has no setting %s" $name $key) }}{{ end }}
{{- end }}
{{- $task := required (printf "set workers.%s.task to MODULE:FUNCTION" $name) $pool.task }}
{{- $selector := dict "app.kubernetes.io/name" "clippool-worker" "app.kubernetes.io/instance" $.Release.Name "app.kubernetes.io/component" $name }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-workers-{{ $name }}
  labels: {{- toYaml $selector | nindent 4 }}
spec:
  {{- if not $pool.scaling.prometheus }}
  replicas: {{ int $pool.replicas }}
  {{- end }}
  selector:
    matchLabels: {{- toYaml $selector | nindent 6 }}
  template:
    metadata:
      labels: {{- toYaml $selector | nindent 8 }}
      annotations: {{- toYaml $pool.podAnnotations | nindent 8 }}
    spec:
      # On SIGTERM a worker starts nothing more, hands in what it runs, and exits.
      terminationGracePeriodSeconds: {{ int $pool.drainSeconds }}
      # As process 1 it would miss a SIGTERM while it starts, and inherit its rollouts' orphans.
      shareProcessNamespace: true
      {{- with $pool.serviceAccountName }}
      serviceAccountName: {{ . }}
      {{- end }}
      automountServiceAccountToken: {{ not (empty $pool.serviceAccountName) }}
      enableServiceLinks: false
      imagePullSecrets: {{- toYaml $.Values.image.pullSecrets | nindent 8 }}
      nodeSelector: {{- toYaml $pool.nodeSelector | nindent 8 }}
      tolerations: {{- toYaml $pool.tolerations | nindent 8 }}
      containers:
        - name: worker
          image: {{ required (printf "set workers.%s.image to one with clippool and your task" $name) $pool.image | quote }}
          command:
            - clippool
            - worker
            - {{ printf "--task=%s" $task | quote }}
            - --name=$(POD_NAME)
            - --zone=$(NODE_NAME)
            - --processes={{ int $pool.processes }}
            - --concurrency={{ int $pool.concurrency }}
            {{- with $pool.version }}
            - {{ print "--task-version=" (include "clippool.text" .) | quote }}
            {{- end }}
            {{- range $pool.has }}
            - {{ print "--has=" . | quote }}
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef:
                  fieldPath: metadata.name
            - name: NODE_NAME
              valueFrom:
                fieldRef:
                  fieldPath: spec.nodeName
            - name: CLIPPOOL_URL
              value: https://{{ $.Release.Name }}.{{ $.Release.Namespace }}.svc:{{ $.Values.service.port }}
            - name: CLIPPOOL_CA
              value: /run/clippool/ca/ca.pem
            - name: CLIPPOOL_TOKEN
              valueFrom:
                secretKeyRef:
                  name: {{ $pool.tokenSecret | default (print $.Release.Name "-workers") }}
                  key: token
            {{- with $pool.env }}
            {{- toYaml . | nindent 12 }}
            {{- end }}
          resources: {{- toYaml $pool.resources | nindent 12 }}
          volumeMounts:
            - {name: ca, mountPath: /run/clippool/ca, readOnly: true}
      volumes:
        # Only the authority's certificate. The rest of this secret is the nodes' keys.
        - name: ca
          secret:
            secretName: {{ $.Values.tls.secret | default (print $.Release.Name "-tls") }}
            items:
              - {key: {{ ternary "ca.crt" "ca.pem" $.Values.tls.shared }}, path: ca.pem}
{{- with $pool.scaling }}
{{- if .prometheus }}
{{- $has := list }}
{{- range $pool.has }}{{ $has = append $has (regexQuoteMeta (toString .)) }}{{ end }}
{{- $need := ternary "" (printf "(%[1]s)(,(%[1]s))*" (join "|" $has)) (empty $has) }}
{{- $version := regexQuoteMeta (include "clippool.text" $pool.version) }}
{{- $wanted := printf "clippool_fleet_slots{%s,task=%q,version=~%q,need=~%q,state=\"wanted\"}" .series $task (print "|" $version) $need }}
---
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: {{ $.Release.Name }}-workers-{{ $name }}
  labels: {{- toYaml $selector | nindent 4 }}
spec:
  scaleTargetRef:
    name: {{ $.Release.Name }}-workers-{{ $name }}
  minReplicaCount: {{ int .min }}
  maxReplicaCount: {{ int .max }}
  pollingInterval: 10
  cooldownPeriod: {{ int .idleSeconds }}
  advanced:
    horizontalPodAutoscalerConfig:
      behavior:
        scaleDown:
          stabilizationWindowSeconds: {{ min (int .idleSeconds) 3600 }}
  triggers:
    - type: prometheus
      metadata:
        serverAddress: {{ .prometheus | quote }}
        # With no node to ask, the query has no value, and the pool keeps its size.
        query: {{ printf "sum(%s) or 0 * max(clippool_fleet_partial{%s})" $wanted .series | quote }}
        ignoreNullValues: "false"
        threshold: {{ mul $pool.processes $pool.concurrency | quote }}
{{- end }}
{{- end }}
{{- end }}
