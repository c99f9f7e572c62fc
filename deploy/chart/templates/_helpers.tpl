{{- define "clippool.selector" -}}
app.kubernetes.io/name: clippool
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "clippool.labels" -}}
{{ include "clippool.selector" . }}
app.kubernetes.io/version: {{ .Chart.AppVersion | quote }}
app.kubernetes.io/managed-by: {{ .Release.Service }}
{{- end }}
