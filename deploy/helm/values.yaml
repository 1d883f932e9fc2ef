# The name that you pushed deploy/Dockerfile's image under. It is required.
image: ""
imagePullSecrets: []

# A Secret with FANLIGHT_DB, FANLIGHT_CLUSTER_SECRET, FANLIGHT_ADMIN_PASSWORD and the settings for tokens, such as FANLIGHT_JWT_SECRET.
secretName: fanlight
# More of a node's settings, as in {FANLIGHT_HISTORY: 2m, FANLIGHT_ROLES: [anon, staff]}. An empty one leaves the Secret's value.
env: {}
# A Secret whose files appear in /etc/fanlight/files, as for FANLIGHT_ISSUERS.
filesSecretName: ""
# A Secret of the type kubernetes.io/tls. With it, clients must use wss://. A renewal needs no restart.
# For TLS on the admin port too, put FANLIGHT_ADMIN_TLS in env, where the probes can see it.
tlsSecretName: ""

# Values of the label topology.kubernetes.io/zone. Each gets a StatefulSet whose nodes know their zone.
# To give zones to a running release, list "" among them, which keeps its nodes. Take "" out once you have scaled that set down.
zones: []
# The nodes in each zone, or in all if there are no zones. The default makes three or more in all. It can fall by one node at a time, or to 0.
replicas: null
# Adds nodes while the cores that they request are over half busy, so that the rest can carry one node's clients.
autoscaling:
  enabled: false
  maxReplicas: 12
  cpuPercent: 50

# There is no limit on CPU, because throttling would show as delay. A node sizes itself by the limit on memory.
cpu: "2"
memory: 8Gi
storage: 10Gi
storageClassName: ""

service:
  type: ClusterIP
  annotations: {}

# Runs fanlight setup before each install and upgrade.
setup:
  # A Secret with FANLIGHT_SETUP_DB, the owner's URL, and FANLIGHT_ENGINE_PASSWORD, the password in FANLIGHT_DB. Without one, run it yourself.
  secretName: ""
  # As in ["--leave-out", "public.sessions"].
  args: []

# Only nodes reach the peer port. Each list has items of a NetworkPolicy's "from".
networkPolicy:
  enabled: true
  # Empty means everyone.
  clientsFrom: []
  # Empty means nobody. Name your Prometheus here.
  adminFrom: []
