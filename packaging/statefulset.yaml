# The image needs Java 17 or later, bash, and the distribution unpacked in /opt/attest.
# The Secret "payments-config" holds worker.properties, with bootstrap.servers and any TLS or SASL settings.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: payments
spec:
  serviceName: payments
  replicas: 3
  podManagementPolicy: Parallel
  # A new worker is ready before it is given copies; this leaves time for them to arrive.
  minReadySeconds: 30
  selector:
    matchLabels: { app: payments }
  template:
    metadata:
      labels: { app: payments }
    spec:
      terminationGracePeriodSeconds: 120
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 1000
        fsGroup: 1000
        # Otherwise each start first waits for a change of ownership of every state file.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app: payments }
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: payments }
      containers:
        - name: worker
          image: registry.example.com/attest:0.3.0
          command:
            - /opt/attest/bin/attest
            - payments
            - --config=/etc/attest/worker.properties
            - --state-directory=/var/lib/attest/state
            - --name=$(POD_NAME)
            - --zone=$(ZONE)
            - --peer-port=7400
            - --http-host=0.0.0.0
            - --http-port=9404
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            # Kubernetes 1.35 and later copy this label from the node. Otherwise it is empty:
            # run one StatefulSet per zone, each with a nodeSelector and a fixed value here.
            - name: ZONE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
            - name: ATTEST_CACHE_DIRECTORY
              value: /var/lib/attest/cache
          ports:
            - { name: http, containerPort: 9404 }
            # A service mesh must skip this port.
            - { name: peer, containerPort: 7400 }
          startupProbe:
            httpGet: { path: /live, port: http }
            periodSeconds: 2
            failureThreshold: 60
          livenessProbe:
            httpGet: { path: /live, port: http }
          readinessProbe:
            httpGet: { path: /ready, port: http }
          resources:
            # For 1.6 billion IDs per worker, standbys included (docs/sizing.md). The worker sizes itself from the limit.
            # There is no CPU limit: a throttled worker can miss the failure timeout.
            requests: { cpu: "1", memory: 4Gi }
            limits: { memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: state, mountPath: /var/lib/attest }
            - { name: config, mountPath: /etc/attest, readOnly: true }
      volumes:
        - name: config
          secret: { secretName: payments-config }
  volumeClaimTemplates:
    - metadata:
        name: state
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
---
apiVersion: v1
kind: Service
metadata:
  name: payments
spec:
  clusterIP: None
  selector: { app: payments }
  ports:
    - { name: http, port: 9404 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: payments
spec:
  # A task has two copies, so an eviction of two workers at once could take both.
  maxUnavailable: 1
  selector:
    matchLabels: { app: payments }
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: payments
spec:
  podSelector:
    matchLabels: { app: payments }
  policyTypes: [Ingress]
  ingress:
    - ports: [{ port: peer }]
      from:
        - podSelector:
            matchLabels: { app: payments }
    # Status and metrics have no authentication. Add the namespace of your monitoring here.
    - ports: [{ port: http }]
      from:
        - podSelector: {}
