apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
spec:
  serviceName: {{ .Release.Name }}
  {{- if not .Values.autoscaling.enabled }}
  replicas: {{ .Values.replicas }}
  {{- end }}
  podManagementPolicy: Parallel
  # A new worker is ready before it is given copies; this leaves time for them to arrive.
  minReadySeconds: 30
  selector:
    matchLabels: { app: {{ .Release.Name | quote }} }
  template:
    metadata:
      labels:
        app: {{ .Release.Name | quote }}
        application: {{ .Values.applicationId | quote }}
    spec:
      terminationGracePeriodSeconds: 120
      automountServiceAccountToken: false
      {{- with .Values.serviceAccountName }}
      serviceAccountName: {{ . | quote }}
      {{- end }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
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
            matchLabels: { app: {{ .Release.Name | quote }} }
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: {{ .Release.Name | quote }} }
      containers:
        - name: worker
          image: {{ required "image must name an image built from packaging/Dockerfile" .Values.image | quote }}
          args:
            - payments
            - --config=/etc/attest/worker.properties
            - {{ print "--application-id=" .Values.applicationId | quote }}
            - {{ print "--input=" .Values.input | quote }}
            - {{ print "--output=" .Values.output | quote }}
            - --state-directory=/var/lib/attest/state
            - --name=$(POD_NAME)
            - --zone=$(ZONE)
            - --peer-port=7400
            - --http-host=0.0.0.0
            - --http-port=9404
            {{- range .Values.extraArguments }}
            - {{ . | quote }}
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            - name: ZONE
              {{- if .Values.zone }}
              value: {{ .Values.zone | quote }}
              {{- else }}
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
              {{- end }}
            {{- range .Values.extraEnv }}
            - {{ toJson . }}
            {{- end }}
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
          resources: {{ toJson .Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: state, mountPath: /var/lib/attest }
            - { name: config, mountPath: /etc/attest, readOnly: true }
      volumes:
        - name: config
          secret: { secretName: {{ .Values.configSecret | quote }} }
  volumeClaimTemplates:
    - metadata:
        name: state
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: { storage: {{ .Values.storage.size | quote }} }
{{- if .Values.disruptionBudget }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
spec:
  # A task has two copies, so an eviction of two workers at once could take both.
  maxUnavailable: 1
  selector:
    matchLabels: { application: {{ .Values.applicationId | quote }} }
{{- end }}
