# For clients. It passes TCP on to the pods that are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "clippool.labels" . | nindent 4 }}
  annotations: {{- toYaml .Values.service.annotations | nindent 4 }}
spec:
  type: {{ .Values.service.type }}
  ipFamilyPolicy: PreferDualStack
  selector: {{- include "clippool.selector" . | nindent 4 }}
  ports:
    - name: clients
      port: {{ .Values.service.port }}
      targetPort: clients
---
# Gives each pod a name that follows its address. Nodes must find each other before any of them is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "clippool.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "clippool.selector" . | nindent 4 }}
  ports:
    - name: clients
      port: 7400
