{{- define "clippool.selector" -}}
app.kubernetes.io/name: clippool
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "clippool.labels" -}}
{{ include "clippool.selector" . }}
app.kubernetes.io/version: {{ .Chart.AppVersion | quote }}
app.kubernetes.io/managed-by: {{ .Release.Service }}
{{- end }}

{{/* An update begins with the last pod, and does not wait for an earlier one that is down. */}}
{{- define "clippool.checkUpgrade" -}}
{{- with .running }}
{{- if and (lt (int .status.readyReplicas) (int .spec.replicas)) (not $.values.upgradeWhileUnready) }}
{{- fail "a pod is not ready, and replacing another could stop jobs: wait for it, or set upgradeWhileUnready=true" }}
{{- end }}
{{- end }}
{{- end }}

{{/* A value as it was written. Helm reads 20270110 as a float, and would print 2.027011e+07. */}}
{{- define "clippool.text" -}}
{{ if kindIs "float64" . }}{{ toJson . }}{{ else }}{{ . }}{{ end }}
{{- end }}
