{{- define "fanlight.image" -}}
image: {{ required "set image to the name that you pushed deploy/Dockerfile's image under" .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- define "fanlight.pod" -}}
# The Service would otherwise add variables that start with the same prefix as the settings.
enableServiceLinks: false
automountServiceAccountToken: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- /* A value of env as a node reads it. An empty one gives nothing, so that the Secret's holds. */}}
{{- define "fanlight.setting" -}}
  {{- if kindIs "slice" . }}
    {{- range $i, $item := . }}{{ if $i }},{{ end }}{{ include "fanlight.setting" $item }}{{ end }}
  {{- else if kindIs "string" . }}
    {{- . }}
  {{- else if not (kindIs "invalid" .) }}
    {{- /* Helm reads numbers as floats, and would print a large one with an exponent. */}}
    {{- toJson . }}
  {{- end }}
{{- end }}
