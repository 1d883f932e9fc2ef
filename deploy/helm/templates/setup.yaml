{{- if .Values.setup.secretName }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-setup
  annotations:
    helm.sh/hook: pre-install,pre-upgrade
    helm.sh/hook-delete-policy: before-hook-creation
spec:
  backoffLimit: 2
  template:
    spec:
      {{- include "fanlight.pod" . | nindent 6 }}
      restartPolicy: Never
      containers:
        - name: setup
          {{- include "fanlight.image" . | nindent 10 }}
          # It prints the nodes' URL, whose password must stay out of the pod's log.
          command: [sh, -c, 'exec fanlight setup "$@" >/dev/null', setup]
          args: {{ toJson .Values.setup.args }}
          env:
            {{- range list "FANLIGHT_SETUP_DB" "FANLIGHT_ENGINE_PASSWORD" }}
            - name: {{ . }}
              valueFrom:
                secretKeyRef: {name: {{ $.Values.setup.secretName | quote }}, key: {{ . }}}
            {{- end }}
{{- end }}
