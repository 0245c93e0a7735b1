# Required: an image built from packaging/Dockerfile.
image: ""
# A Secret whose key worker.properties has bootstrap.servers and any TLS or SASL settings. It is mounted in /etc/attest.
configSecret: payments-config
applicationId: payments
input: payments
output: merchant-totals
# Further options of `attest payments`, such as --snapshot-store=s3://bucket/prefix.
extraArguments: []
extraEnv: []
serviceAccountName: ""

replicas: 3
# Empty: the node's zone label, which Kubernetes 1.35 and later copy to the pod.
# Before 1.35, install one release for each zone, with this value and a nodeSelector.
zone: ""
nodeSelector: {}
# The budget covers all releases of the application. Kubernetes evicts no pod that has two, so only one release may have it.
disruptionBudget: true

# For 1.6 billion IDs per worker, standbys included (docs/sizing.md). The worker sizes itself from the memory limit.
# There is no CPU limit: a throttled worker can miss the failure timeout.
resources:
  requests: { cpu: "1", memory: 4Gi }
  limits: { memory: 4Gi }
storage:
  size: 100Gi
  className: ""

# Follows the traffic, from `replicas` up to maxReplicas workers. Off, because it needs an adapter that serves
# attest_busy as a custom metric; turn it on once there is one (docs/operations.md, journal/deployment.md).
autoscaling:
  enabled: false
  maxReplicas: 12
  # Leaves each worker the capacity for a failed worker's tasks and their backlog.
  targetUtilization: 500m

monitoring:
  # Pods of this namespace may read the metrics, which have no authentication. Empty means the release's own.
  namespace: ""
  # Adds a PodMonitor, the alert rules and the dashboard. Off, because it needs the Prometheus Operator's resource
  # types; turn it on where they are installed (journal/deployment.md).
  prometheusOperator: false
