{{- $app := .Release.Name }}
{{- $zones := .Values.zones | default (list "") | toStrings }}
{{- $usual := div (add 2 (len $zones)) (len $zones) }}
{{- $replicas := kindIs "invalid" .Values.replicas | ternary $usual .Values.replicas | int }}
{{- $names := dict }}
{{- $join := list }}
{{- range $zone := $zones }}
  {{- $name := printf "%s-%s" $app $zone | lower | trimSuffix "-" }}
  {{- $_ := set $names $zone $name }}
  {{- range until (min $replicas 3 | int) }}
    {{- $join = append $join (printf "%s-%d.%s-peers:7402" $name . $app) }}
  {{- end }}
{{- end }}
{{- /* The sets that run now, which only a live release can show. */}}
{{- $running := dict }}
{{- $numbered := dict }}
{{- $leaving := 0 }}
{{- range (lookup "apps/v1" "StatefulSet" .Release.Namespace "").items }}
  {{- if eq (toString .spec.serviceName) (printf "%s-peers" $app) }}
    {{- $_ := set $running .metadata.name .spec.replicas }}
    {{- $scaler := lookup "autoscaling/v2" "HorizontalPodAutoscaler" .metadata.namespace .metadata.name }}
    {{- $_ := set $numbered .metadata.name (or (not $scaler) (dig "annotations" "fanlight/numbered" "" .metadata)) }}
    {{- if not (has .metadata.name (values $names)) }}{{ $leaving = add $leaving .spec.replicas }}{{ end }}
  {{- end }}
{{- end }}
{{- if gt (int $leaving) 1 }}
  {{- fail (printf "these zones would delete %d nodes at once: list the new zones beside the old, where \"\" is the set without one, and scale the old sets down a node at a time first" $leaving) }}
{{- end }}
{{- range $zone, $name := $names }}
{{- $labels := dict "app" $app }}
{{- if $zone }}{{ $_ := set $labels "zone" $zone }}{{ end }}
{{- with $ }}
---
apiVersion: apps/v1
kind: StatefulSet
{{- /* A number is left to the autoscaler, since a rollback would put an old one back. But once it has been given, leaving it out means 1. */}}
{{- $hasNumber := or (not .Values.autoscaling.enabled) (eq $replicas 0) (get $numbered $name) }}
metadata:
  name: {{ $name }}
  {{- if $hasNumber }}
  annotations: {fanlight/numbered: "true"}
  {{- end }}
spec:
  serviceName: {{ $app }}-peers
  {{- /* An autoscaler's set keeps its number, and so does one that the operator is emptying into zones. */}}
  {{- $keeps := or .Values.autoscaling.enabled (and (not $zone) (gt (len $zones) 1)) | and (gt $replicas 0) }}
  {{- if $hasNumber }}
  {{- $runs := get $running $name | default 0 }}
  {{- $wanted := $keeps | ternary (max $replicas $runs) $replicas }}
  {{- $leaving = add $leaving (max 0 (sub $runs $wanted)) }}
  {{- if and (gt $replicas 0) (gt (int $leaving) 1) }}
    {{- fail "these replicas would delete several nodes at once: lower them by one node at a time, with several zones by kubectl scale, or to 0" }}
  {{- end }}
  replicas: {{ $wanted }}
  {{- end }}
  # After an outage the first node may need another's log before it is ready.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  {{- if and $zone (gt (len $zones) 1) }}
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
            {{- with include "fanlight.setting" $value }}
            - {name: {{ $variable }}, value: {{ quote . }}}
            {{- end }}
            {{- end }}
          ports:
            - {name: clients, containerPort: 7400}
            - {name: admin, containerPort: 7401}
            - {name: peers, containerPort: 7402}
          {{- /* On the clients' port, a storm could fail the probes and have the node killed. */}}
          {{- $adminTLS := get (.Values.env | default dict) "FANLIGHT_ADMIN_TLS" | toString | lower }}
          {{- $scheme := has $adminTLS (list "true" "1" "yes") | ternary "HTTPS" "HTTP" }}
          readinessProbe:
            httpGet: {path: /readyz, port: admin, scheme: {{ $scheme }}}
            periodSeconds: 2
            failureThreshold: 2
          # A node answers once it has read its disk, which takes longer with more rows.
          startupProbe:
            httpGet: {path: /healthz, port: admin, scheme: {{ $scheme }}}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: admin, scheme: {{ $scheme }}}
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
{{- if and .Values.autoscaling.enabled (gt $replicas 0) }}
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
