# docs/guides/kubernetes.md says how to install this chart.

image:
  repository: "" # required: where you pushed the image that the Dockerfile builds
  tag: "" # by default, the chart's appVersion
  pullPolicy: IfNotPresent
  pullSecrets: []

# How many nodes cluster.json has. The pod RELEASE-1 runs the node n1, and so on.
nodes: 3

# The secret with cluster.json and secrets.json. By default, RELEASE-config.
configSecret: ""

tls:
  # The secret with ca.pem, and each node's node-NAME.pem and node-NAME.key. By default, RELEASE-tls.
  secret: ""
  # Whether it has ca.crt, tls.crt and tls.key instead: one certificate that names every node's host.
  shared: false

# cluster.json says where continuous backups go. These give the nodes access to that place.
backup:
  # For S3: a secret whose keys are AWS_ACCESS_KEY_ID and the other variables in docs/guides/backups.md.
  credentialsSecret: ""
  # For a folder: a ReadWriteMany claim, which is mounted at /var/lib/clippool-backups.
  claim: ""

storage:
  size: 200Gi
  className: "" # it should bind with WaitForFirstConsumer, so that each volume is made in its pod's zone

# These suit four reducers. A node takes no more jobs than fit in its limits.
resources:
  requests:
    cpu: 4
    memory: 12Gi
  limits:
    memory: 12Gi

zones:
  # Pods stay pending unless they can spread evenly over this many zones. 0 turns that off.
  count: 3
  label: topology.kubernetes.io/zone

# Whether each pod needs a machine of its own. Turn it off only to try the chart out.
separateMachines: true

# Whether `helm upgrade` may begin while a pod is not ready. Two nodes are then down at once.
upgradeWhileUnready: false

service:
  type: ClusterIP
  port: 7400
  annotations: {}

serviceAccountName: "" # an existing account, such as one with a role for S3
env: [] # more variables, such as CLIPPOOL_LOG
podAnnotations: {}
nodeSelector: {}
tolerations: []
priorityClassName: ""

# Pools of workers, by name. Each takes any setting of `workerDefaults`, as in
#   workers: {gpu: {image: registry.example/my-eval:7, task: "my_eval:run", has: [gpu]}}
workers: {}

workerDefaults:
  image: "" # required: it has clippool and your task
  task: "" # required: MODULE:FUNCTION
  version: "" # as --task-version
  has: []
  processes: 1
  concurrency: 1
  tokenSecret: "" # whose key `token` has the role `report`. By default, RELEASE-workers
  replicas: 1 # without scaling
  # A pod that is removed finishes its rollouts. Those that still run after this long are lost, and run again.
  drainSeconds: 3600
  scaling:
    prometheus: "" # its URL turns scaling on, which needs KEDA
    series: job="clippool" # the labels of this cluster's series there
    min: 0
    max: 10
    idleSeconds: 300 # for which pods are kept once they are not wanted
  resources: {}
  serviceAccountName: ""
  env: []
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []
