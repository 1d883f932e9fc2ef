apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: {{ .Release.Name | quote }}}
{{- if .Values.networkPolicy.enabled }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name }}
spec:
  podSelector:
    matchLabels: {app: {{ .Release.Name | quote }}}
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: 7400}]
      from: {{ toJson .Values.networkPolicy.clientsFrom }}
    - ports: [{port: 7402}]
      from:
        - podSelector:
            matchLabels: {app: {{ .Release.Name | quote }}}
    {{- with .Values.networkPolicy.adminFrom }}
    - ports: [{port: 7401}]
      from: {{ toJson . }}
    {{- end }}
{{- end }}
