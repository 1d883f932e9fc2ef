# Three nodes. They take FANLIGHT_DB, FANLIGHT_CLUSTER_SECRET, FANLIGHT_ADMIN_PASSWORD and FANLIGHT_JWT_SECRET
# or FANLIGHT_JWKS_URL with FANLIGHT_JWT_ISSUER and FANLIGHT_JWT_AUDIENCE from a Secret named fanlight.
apiVersion: v1
kind: Service
metadata:
  name: fanlight
spec:
  selector: {app: fanlight}
  ports:
    - {name: clients, port: 7400}
---
apiVersion: v1
kind: Service
metadata:
  name: fanlight-peers
spec:
  clusterIP: None
  # A node becomes ready only by reaching its peers, and they must reach it.
  publishNotReadyAddresses: true
  selector: {app: fanlight}
  ports:
    - {name: admin, port: 7401}
    - {name: peers, port: 7402}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: fanlight
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: fanlight}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: fanlight
spec:
  serviceName: fanlight-peers
  replicas: 3
  # After an outage the first node may need another's log before it is ready.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app: fanlight}
  template:
    metadata:
      labels: {app: fanlight}
    spec:
      # The Service would otherwise add variables that start with FANLIGHT_.
      enableServiceLinks: false
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: fanlight}
      containers:
        - name: fanlight
          image: fanlight:latest # Use the name that you pushed deploy/Dockerfile's image under.
          envFrom:
            - secretRef: {name: fanlight}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - {name: FANLIGHT_ADMIN, value: ":7401"}
            - {name: FANLIGHT_PEER, value: ":7402"}
            - {name: FANLIGHT_ADVERTISE, value: "$(POD_NAME).fanlight-peers:7402"}
            - {name: FANLIGHT_JOIN, value: "fanlight-0.fanlight-peers:7402,fanlight-1.fanlight-peers:7402,fanlight-2.fanlight-peers:7402"}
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
          # There is no limit on CPU, because throttling would show as delay.
          resources:
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/fanlight}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 10Gi}
