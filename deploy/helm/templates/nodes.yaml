{{- $app := .Release.Name }}
{{- $zones := .Values.zones | default (list "") }}
{{- $replicas := .Values.replicas | default (div (add 2 (len $zones)) (len $zones)) | int }}
{{- $names := dict }}
{{- $join := list }}
{{- range $zone := $zones }}
  {{- $name := printf "%s-%s" $app $zone | lower | trimSuffix "-" }}
  {{- $_ := set $names $zone $name }}
  {{- range until (min $replicas 3 | int) }}
    {{- $join = append $join (printf "%s-%d.%s-peers:7402" $name . $app) }}
  {{- end }}
{{- end }}
{{- range $zone, $name := $names }}
{{- $labels := dict "app" $app }}
{{- if $zone }}{{ $_ := set $labels "zone" $zone }}{{ end }}
{{- with $ }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
spec:
  serviceName: {{ $app }}-peers
  {{- if not .Values.autoscaling.enabled }}
  replicas: {{ $replicas }}
  {{- end }}
  # After an outage the first node may need another's log before it is ready.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  {{- if gt (len $zones) 1 }}
  # The sets would otherwise each restart a node at the same moment, which may be all of them.
  updateStrategy: {type: OnDelete}
  {{- end }}
  selector:
    matchLabels: {{ toJson $labels }}
  template:
    metadata:
      labels: {{ toJson $labels }}
    spec:
      {{- include "fanlight.pod" . | nindent 6 }}
      terminationGracePeriodSeconds: 30
      {{- if $zone }}
      nodeSelector: {topology.kubernetes.io/zone: {{ $zone | quote }}}
      {{- end }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: {{ $app | quote }}}
      containers:
        - name: fanlight
          {{- include "fanlight.image" . | nindent 10 }}
          envFrom:
            - secretRef: {name: {{ .Values.secretName | quote }}}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - {name: FANLIGHT_ADMIN, value: ":7401"}
            - {name: FANLIGHT_PEER, value: ":7402"}
            - {name: FANLIGHT_ADVERTISE, value: "$(POD_NAME).{{ $app }}-peers:7402"}
            - {name: FANLIGHT_JOIN, value: {{ join "," $join | quote }}}
            {{- if $zone }}
            - {name: FANLIGHT_ZONE, value: {{ $zone | quote }}}
            {{- end }}
            {{- if .Values.tlsSecretName }}
            - {name: FANLIGHT_TLS_CERT, value: /etc/fanlight/tls/tls.crt}
            - {name: FANLIGHT_TLS_KEY, value: /etc/fanlight/tls/tls.key}
            {{- end }}
            {{- range $variable, $value := .Values.env }}
            {{- /* Helm reads numbers as floats, and would print a large one with an exponent. */}}
            - {name: {{ $variable }}, value: {{ kindIs "string" $value | ternary $value (toJson $value) | quote }}}
            {{- end }}
          ports:
            - {name: clients, containerPort: 7400}
            - {name: admin, containerPort: 7401}
            - {name: peers, containerPort: 7402}
          readinessProbe:
            httpGet: {path: /readyz, port: admin}
            periodSeconds: 2
            failureThreshold: 2
          # A node answers once it has read its disk, which takes longer with more rows.
          startupProbe:
            httpGet: {path: /healthz, port: admin}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: admin}
            timeoutSeconds: 5
            failureThreshold: 6
          resources:
            requests: {cpu: {{ .Values.cpu | quote }}, memory: {{ .Values.memory }}}
            limits: {memory: {{ .Values.memory }}}
          {{- $mounts := dict "tls" .Values.tlsSecretName "files" .Values.filesSecretName }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/fanlight}
            {{- range $mount, $secret := $mounts }}{{ if $secret }}
            - {name: {{ $mount }}, mountPath: /etc/fanlight/{{ $mount }}, readOnly: true}
            {{- end }}{{ end }}
      volumes:
        {{- range $mount, $secret := $mounts }}{{ if $secret }}
        - {name: {{ $mount }}, secret: {secretName: {{ $secret | quote }}}}
        {{- end }}{{ end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storageClassName }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.storage }}}
{{- if .Values.autoscaling.enabled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $name }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: {{ $name }}}
  minReplicas: {{ $replicas }}
  maxReplicas: {{ .Values.autoscaling.maxReplicas }}
  metrics:
    - type: Resource
      resource:
        name: cpu
        target: {type: Utilization, averageUtilization: {{ .Values.autoscaling.cpuPercent }}}
  behavior:
    # Fewer than half of the nodes may leave at a time.
    scaleDown:
      stabilizationWindowSeconds: 600
      policies: [{type: Pods, value: 1, periodSeconds: 120}]
{{- end }}
{{- end }}
{{- end }}
