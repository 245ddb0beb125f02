# docs/kubernetes.md explains the chart. These four have no default.
cell: ""
image: ""
# The API's URLs.
registry: []
# A Secret whose key "token" holds a join token for this cell.
joinTokenSecret: ""

# How many servers to run while the autoscaler is off.
replicas: 3

autoscaling:
  # It needs an adapter that serves stagecast_cell_joined_servers_wanted as an external metric.
  enabled: false
  minReplicas: 1
  maxReplicas: 40

# What each server asks of its machine. It gets no CPU limit, since a server that is throttled stalls its audio.
cores: 4
memory: 4Gi
# 0 is 4,000 for each core, up to 50,000.
seats: 0
# The most that a machine's network lets it send. The server bundles frames to stay below it. 0 if it is not known.
packetsPerSecond: 0

# The first of the server's eight ports on its machine.
port: 7400
# A shell command that prints the IP address or DNS name at which listeners reach the machine. It has $HOST_IP and $NODE_NAME.
addressCommand: echo "$HOST_IP"
# Whether the other nodes call it at $HOST_IP instead. All of them must be able to reach that.
privateNetwork: false

# For browsers: a Secret of the type kubernetes.io/tls with a PKCS#8 key, and the server's URL, which may use $ADDRESS and $NODE_NAME.
tlsSecret: ""
publicUrl: ""

# Serves /metrics one port above the first, with no login. Turn it on only if listeners cannot reach that port.
metrics: false

nodeSelector: {}
tolerations: []
imagePullSecrets: []
